package io.slicewatch.server.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeliveryBacklogTest {
  private final List<Notification.Loss> losses = new ArrayList<>();
  private final DeliveryBacklog backlog =
      new DeliveryBacklog(Subject.VIOLATIONS, 0, 1 << 20, losses::add);
  private final List<Integer> spelt = new ArrayList<>();
  private final List<Notification.Loss> noticed = new ArrayList<>();
  private long counted;

  @Test
  void aReceiverThatRefusesEverythingForLongLosesNothing() {
    for (int number = 0; number < 150; number++) {
      add(number, number + 1);
      offer(20, _ -> false);
    }
    assertThat(backlog.waitingBefore(backlog.cursor())).hasSize(150);

    offer(20, _ -> true);

    assertThat(spelt).containsExactlyInAnyOrderElementsOf(range(0, 150));
    assertThat(losses).isEmpty();
    assertNothingWaits();
  }

  @Test
  void oneBadReplicaOfTwoLosesNothing() {
    int[] calls = {0};
    add(0, 100);

    offer(400, _ -> calls[0]++ % 2 == 1);

    assertThat(spelt).containsExactlyInAnyOrderElementsOf(range(0, 100));
    assertThat(losses).isEmpty();
  }

  @Test
  void aLaterVerdictPassesAHundredThatAreRefusedAndThoseAreTriedUntilTheyPass() {
    Predicate<List<Integer>> takes = numbers -> numbers.stream().allMatch(number -> number >= 100);
    add(0, 100);
    offer(10, takes);
    add(100, 101);

    offer(2, takes);
    assertThat(spelt).containsExactly(100);

    offer(1000, takes);
    assertThat(noticed).hasSize(100).doesNotHaveDuplicates();
    assertThat(backlog.triedUpTo()).isEqualTo(backlog.cursor());

    offer(100, _ -> true);
    assertThat(spelt).containsExactlyInAnyOrderElementsOf(range(0, 101));
    assertThat(losses).isEmpty();
    assertNothingWaits();
  }

  @Test
  void aRefusedVerdictIsGivenUpOnlyOnceItHasLeftTheLog() {
    add(0, 1);
    add(1, 2);
    offer(50, _ -> false);

    backlog.dropExpired(_ -> 1);
    offer(5, _ -> true);

    assertThat(spelt).containsExactly(1);
    assertThat(losses).extracting(Notification.Loss::cause).containsExactly("expired");
    assertNothingWaits();
  }

  /** The last verdict that is spelt out is the one that stands for all the rest. */
  @ParameterizedTest
  @ValueSource(ints = {0, 50, 99})
  void aStormIsCountedOnceThoughItGoesInPartsAndOneVerdictIsRefused(int refused) {
    add(0, 20_000);

    offer(200, numbers -> numbers.size() <= 7 && !numbers.contains(refused));

    assertThat(counted).isEqualTo(19_999);
    assertThat(spelt).hasSize(99).doesNotHaveDuplicates();
    assertThat(noticed).hasSize(1);

    offer(1, _ -> true);
    assertThat(counted).isEqualTo(20_000);
  }

  @Test
  void aBusyReceiverLosesNothingThoughItTakesOneNowAndThen() {
    for (int number = 0; number < 20; number++) {
      add(number, number + 1);
      offer(number % 2, _ -> true);
      for (int call = 0; call < 20 && backlog.next(0) != null; call++) {
        backlog.refused("answered 429", false);
      }
    }

    offer(100, _ -> true);

    assertThat(spelt).containsExactlyInAnyOrderElementsOf(range(0, 20));
    assertThat(losses).isEmpty();
  }

  @Test
  void aReceiverThatTakesOnlyNoticesAndOtherSubjectsLosesNothing() {
    add(0, 3);
    offer(50, List::isEmpty);
    backlog.add(Subject.SUSPECTS, "rule", () -> CourierTest.violation(9));
    offer(200, numbers -> numbers.isEmpty() || numbers.contains(9));

    offer(20, _ -> true);

    assertThat(spelt).containsExactlyInAnyOrder(0, 1, 2, 9);
    assertThat(losses).isEmpty();
  }

  @Test
  void twoOutagesWithOneSuccessBetweenThemLoseNothing() {
    add(0, 10);
    offer(50, _ -> false);
    offer(1, _ -> true);
    offer(200, _ -> false);

    offer(20, _ -> true);

    assertThat(spelt).containsExactlyInAnyOrderElementsOf(range(0, 10));
  }

  @Test
  void aNoticeOfLossesWaitsForAReceiverThatIsDown() {
    backlog.lose(new Notification.Loss("expired", 0, 5, null, "gone"));
    for (int call = 0; call < 20; call++) {
      assertThat(backlog.next(0)).extracting(Notification::subject).isEqualTo(Subject.UNDELIVERED);
      backlog.refused("answered 503", false);
    }

    offer(1, _ -> true);

    assertThat(backlog.next(0)).isNull();
  }

  @Test
  void whatIsSetAsideRestsWhileNewVerdictsGoOn() {
    add(0, 1);
    offer(1, _ -> false);
    backlog.restUntil(1);
    add(1, 2);

    offer(5, _ -> true);

    assertThat(spelt).containsExactly(1);
    assertThat(backlog.isDue(1)).isTrue();
  }

  @Test
  void aWithdrawalNeverOvertakesItsViolation() {
    add(0, 1);
    offer(1, _ -> true);
    add(1, 2);
    offer(1, _ -> false);
    backlog.restUntil(1);
    backlog.addAfterViolation(
        Subject.WITHDRAWALS, Verdicts.withdrawal(CourierTest.violation(1), "late", List.of()));
    assertThat(backlog.next(0)).isNull();

    assertThat(backlog.next(1)).extracting(Notification::subject).isEqualTo(Subject.VIOLATIONS);
    backlog.accepted();
    assertThat(backlog.next(1)).extracting(Notification::subject).isEqualTo(Subject.WITHDRAWALS);
  }

  @Test
  void norDoesAnEnding() {
    add(0, 1);
    offer(1, _ -> true);
    add(1, 2);
    Verdict violation = CourierTest.violation(1);
    backlog.addAfterViolation(Subject.ENDINGS, Verdicts.acknowledgement(violation, 9, "", "seen"));
    backlog.addAfterViolation(Subject.ENDINGS, CourierTest.resolutionOf(violation));

    assertThat(backlog.next(0)).extracting(Notification::subject).isEqualTo(Subject.VIOLATIONS);
    backlog.accepted();
    assertThat(Objects.requireNonNull(backlog.next(0)).groups().getFirst().verdicts())
        .extracting(Verdict::kind)
        .containsExactly(Verdict.Kind.ACKNOWLEDGEMENT, Verdict.Kind.RESOLUTION);
  }

  @Test
  void endingsWaitForViolationsThatAreOnlyCountedAndAStormDoesNotStarveThem() {
    add(0, 1);
    offer(1, _ -> true);
    long violations = 0;
    long endings = 0;
    for (int from = 1000; from < 5000; from += 1000) {
      add(from, from + 150);
      for (int number : range(from, from + 150)) {
        backlog.addAfterViolation(
            Subject.ENDINGS, CourierTest.resolutionOf(CourierTest.violation(number)));
      }
      Notification next = Objects.requireNonNull(backlog.next(0));
      long count = next.groups().getFirst().count();
      violations += next.subject() == Subject.VIOLATIONS ? count : 0;
      endings += next.subject() == Subject.ENDINGS ? count : 0;
      backlog.accepted();
      assertThat(endings).isLessThanOrEqualTo(violations);
    }
    assertThat(endings).isPositive();

    offer(20, _ -> true);
    assertThat(counted + violations + endings).isEqualTo(1 + 2 * 4 * 150);
    assertNothingWaits();
  }

  @Test
  void aResolutionWaitsForEveryViolationThatItEnds() {
    Verdict second = CourierTest.again(CourierTest.violation(1), 2, 5);
    add(1, 2);
    offer(3, _ -> false);
    backlog.add(Subject.VIOLATIONS, "rule", () -> second);
    backlog.addAfterViolation(Subject.ENDINGS, CourierTest.resolutionOf(second));

    offer(20, numbers -> !numbers.contains(1));
    assertThat(spelt).containsExactly(2);

    offer(20, _ -> true);
    assertThat(spelt).hasSize(3).startsWith(2, 1);
  }

  @Test
  void noNumberOfNotesLetsAnEndingOrAWithdrawalPass() {
    Verdict violation = CourierTest.violation(1);
    Verdict withdrawal = Verdicts.withdrawal(violation, "late", List.of());
    add(1, 2);
    for (int note = 0; note < 9; note++) {
      backlog.addAfterViolation(
          Subject.ENDINGS, Verdicts.acknowledgement(violation, 9, "", "note " + note));
    }
    backlog.addAfterViolation(Subject.WITHDRAWALS, withdrawal);

    offer(20, numbers -> !numbers.contains(1));
    assertThat(spelt).isEmpty();

    offer(20, _ -> true);
    assertThat(spelt).startsWith(1).contains((int) withdrawal.id().low());
    assertThat(counted).isEqualTo(11);
  }

  @Test
  void verdictsThatFailForEverDoNotHoldUpThoseThatWereSetAsideWithThem() {
    for (int from = 0; from < 90; from += 3) {
      add(from, from + 3);
      for (int call = 0; call < 12; call++) {
        Notification next = Objects.requireNonNull(backlog.next(0));
        List<Integer> numbers =
            next.groups().getFirst().verdicts().stream().map(one -> (int) one.id().low()).toList();
        if (numbers.stream().noneMatch(number -> number % 3 == 0)) {
          backlog.accepted();
          spelt.addAll(numbers);
        } else {
          backlog.refused("answered 403", false);
        }
      }
    }

    assertThat(spelt).hasSize(60);
    assertThat(losses).isEmpty();
  }

  @Test
  void stormsThatFillTheRoomGiveSomeUpForAnotherRuleAndAreStillCounted() {
    for (int number : range(100, 5_100)) {
      backlog.add(Subject.VIOLATIONS, "storm" + number % 10, () -> CourierTest.violation(number));
    }
    add(0, 5);

    offer(1, _ -> true);

    assertThat(spelt).hasSize(1000).containsAll(range(0, 5));
    assertThat(counted).isEqualTo(5_005);
  }

  private void assertNothingWaits() {
    assertThat(backlog.triedUpTo()).isEqualTo(backlog.cursor());
    assertThat(backlog.waitingBefore(backlog.cursor())).isEmpty();
  }

  private void add(int from, int to) {
    range(from, to)
        .forEach(
            number -> backlog.add(Subject.VIOLATIONS, "rule", () -> CourierTest.violation(number)));
    backlog.reach(backlog.cursor() + 1);
  }

  private void offer(int calls, Predicate<List<Integer>> takes) {
    for (int call = 0; call < calls; call++) {
      Notification next = backlog.next(0);
      if (next == null) {
        return;
      }
      List<Integer> numbers =
          next.groups().stream()
              .flatMap(group -> group.verdicts().stream())
              .map(Verdict::id)
              .map(id -> (int) id.low())
              .toList();
      if (takes.test(numbers)) {
        backlog.accepted();
        noticed.addAll(next.losses());
        spelt.addAll(numbers);
        counted += next.groups().stream().mapToLong(Notification.Group::count).sum();
      } else {
        backlog.refused("answered 400", true);
      }
    }
  }

  private static List<Integer> range(int from, int to) {
    return IntStream.range(from, to).boxed().toList();
  }
}
