package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import io.slicewatch.wire.SourceInfo;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Numbered posts that come again, after the lane has had many other sources. */
class RetriesTest {
  private static final RuleSet RULES = RuleSet.compile("event tick(id: key)");

  private static final DeclaredTypes NO_TYPES = new DeclaredTypes(List.of());

  private final LaneRig rig = new LaneRig();

  @Test
  void aRetryAfterManyOtherSourcesIsStillARepeat() {
    rig.post(tick("old", "once", 0));
    crowd(10_100);
    rig.failOver(100);

    assertThat(answerTo(tick("old", "once", 0)))
        .isInstanceOfSatisfying(Post.Taken.class, taken -> assertThat(taken.repeated()).isOne());
    assertThat(answerTo(tick("old", "next", 1))).isInstanceOf(Post.Taken.class);
    assertThat(rig.transcript).containsOnlyOnce("once", "next");
  }

  @Test
  void receiptsGiveNumbersThenOnlyRefuseAndThenAdmitToHavingDropped() {
    Receipts receipts = new Receipts();
    Source old = source("old");
    old.nextSequence = 5;
    receipts.add(List.of(old), 0);

    fill(receipts, 0, 100_000);
    assertThat(receipts.find(old.info, 0)).isEqualTo(new Receipts.Receipt(0, 5, false, 0));

    fill(receipts, 100_000, 500_000);
    assertThat(receipts.find(old.info, 0)).isNull();
    assertThat(receipts.hasForgotten(old.info)).isTrue();
    assertThat(receipts.hasForgotten(source("new").info)).isFalse();
    assertThat(receipts.hasDropped()).isFalse();

    fill(receipts, 500_000, 550_000);
    assertThat(receipts.hasForgotten(old.info)).isTrue();
    receipts.age(Receipts.KEPT_FOR.toNanos() + 1);
    assertThat(receipts.hasDropped()).isTrue();
  }

  @Test
  void receiptsThatAreTooYoungToDropFillUpUntilTheyAreOld() {
    Receipts receipts = new Receipts();
    fill(receipts, 0, 1_050_000);

    assertThat(receipts.isFull()).isTrue();
    assertThat(receipts.hasForgotten(source("s0").info)).isTrue();
    receipts.age(Receipts.KEPT_FOR.toNanos() + 1);
    assertThat(receipts.isFull()).isFalse();
  }

  @Test
  void sourcesThatComeAndGoCountOnce() {
    Receipts receipts = new Receipts();
    receipts.add(List.of(source("old")), 0);
    for (int round = 0; round < 10; round++) {
      fill(receipts, 0, 20_000);
    }

    assertThat(receipts.find(source("old").info, 0)).isNotNull();
    assertThat(receipts.stored().batches()).hasSizeLessThan(5);
  }

  @Test
  void aFirstPostThatIsOvertakenIsNeitherSkippedNorTakenForARepeat() {
    assertThat(answerTo(tick("shop", "second", 1)))
        .isEqualTo(new Post.Conflict(Post.Conflict.Cause.OUT_OF_SEQUENCE, 0));
    assertThat(answerTo(tick("shop", "first", 0)))
        .isInstanceOfSatisfying(Post.Taken.class, taken -> assertThat(taken.repeated()).isZero());
    rig.run(1500);
    assertThat(rig.transcript).containsExactly("first", "refused second");
  }

  @Test
  void aPostThatOvertakesAnotherLeavesNoGapIfBothFollowAtOnce() {
    rig.post(tick("shop", "a", 0));
    assertThat(answerTo(tick("shop", "c", 2))).isInstanceOf(Post.Conflict.class);
    rig.post(tick("shop", "b", 1));
    rig.post(tick("shop", "c", 2));
    rig.run(1500);

    assertThat(rig.transcript).containsExactly("a", "b", "c");
  }

  /** An earlier release let a source's first post start at any number. */
  @Test
  void eventsFromBeforeAnOldSourcesFirstNumberAreRefusedEvenFromItsReceipt() {
    LaneState old = LaneState.fromHead(rig.head());
    byte[] info = new SourceInfo("shop", 1, PostIntake.HOST, 0, true, List.of()).encode();
    old.note(new Note.Opened(0, info, 0, 1, 2, 0));
    old.note(new Note.Standing(0, Note.Phase.RETIRED, 0, 0));
    rig.fallBackTo(old.toHead());
    rig.run(500);
    rig.trim();
    assertThat(LaneState.fromHead(rig.head()).sources()).isEmpty();

    assertThat(answerTo(tick("shop", "first", 0)))
        .isEqualTo(new Post.Conflict(Post.Conflict.Cause.FORGOTTEN, 2));
    rig.run(1500);
    assertThat(rig.transcript).containsExactly("refused first");
  }

  @Test
  void aKeyIsGoodForOneBody() {
    rig.post(new Posted(RULES).event("", "tick", "a").as(Post.Numbering.KEY, 7, 500, null));

    assertThat(
            answerTo(new Posted(RULES).event("", "tick", "b").as(Post.Numbering.KEY, 7, 9, null)))
        .isEqualTo(new Post.Conflict(Post.Conflict.Cause.KEY_REUSED, 501));
  }

  @Test
  void sourcesThatChoseTheSameIncarnationSignDifferently() {
    rig.post(tick("one", "a", 0));
    Post.Taken taken = (Post.Taken) answerTo(tick("two", "b", 0));

    assertThat(rig.incarnations).hasSize(2).doesNotHaveDuplicates();
    assertThat(taken.tag().giver()).isEqualTo(rig.incarnations.getLast());
  }

  @ParameterizedTest
  @EnumSource(names = {"CLIENT", "KEY", "NODE"})
  void aRetryAfterAFailoverListsTheSameRefusedEvents(Post.Numbering numbering) {
    Post post = ticks("a", "wild", "wild", "b", "wild").as(numbering, 1, 0, null);
    assertThat(refusedOf(post)).containsExactly(1, 2, 4);

    rig.failOver(100);

    assertThat(refusedOf(post)).containsExactly(1, 2, 4);
  }

  @Test
  void aRetryThatIsCutDifferentlyListsThemByItsOwnNumbers() {
    rig.post(ticks("a", "wild", "wild").numbered(0));

    assertThat(refusedOf(ticks("a", "wild").numbered(0))).containsExactly(1);
    assertThat(refusedOf(ticks("wild", "b", "wild").numbered(2))).containsExactly(0, 2);
    assertThat(refusedOf(ticks("wild", "b", "wild").numbered(2))).containsExactly(0, 2);
  }

  @Test
  void anEarlierRefusalIsNotHeldAgainstARetryOfAGoodPost() {
    rig.post(ticks("wild").numbered(0));
    rig.post(ticks("a").numbered(1));

    assertThat(refusedOf(ticks("a").numbered(1))).isEmpty();
  }

  @Test
  void refusalsThatAreForgottenAreNotCalledAccepted() {
    rig.post(ticks("wild").numbered(0));
    rig.post(ticks("wild").numbered(1));

    assertThat(((Post.Taken) answerTo(ticks("wild").numbered(0))).repeatsMayBeRefused()).isTrue();
  }

  private Set<Integer> refusedOf(Post post) {
    Post.Taken taken = (Post.Taken) answerTo(post);
    assertThat(taken.repeatsMayBeRefused()).isFalse();
    return taken.refused().keySet();
  }

  /** An event whose key is "wild" has a tag from the future. */
  private Posted ticks(String... keys) {
    Posted events = new Posted(RULES);
    for (String key : keys) {
      long tagNs = key.equals("wild") ? rig.nowNs() + Duration.ofHours(1).toNanos() : Post.ABSENT;
      events.line("shop", "tick", key, Post.ABSENT, tagNs, false);
    }
    return events;
  }

  private void crowd(int sources) {
    for (int i = 0; i < sources; i++) {
      rig.post(tick("other-" + i, "x", 0));
    }
    rig.run(500);
    rig.trim();
    rig.run(500);
  }

  private LaneMessage answerTo(Post post) {
    rig.post(post);
    rig.run(150);
    return rig.answers().getLast();
  }

  private static Post tick(String source, String key, long sequence) {
    return new Posted(RULES).event(source, "tick", key).numbered(sequence);
  }

  private static void fill(Receipts receipts, int from, int to) {
    receipts.add(IntStream.range(from, to).mapToObj(i -> source("s" + i)).toList(), 0);
  }

  private static Source source(String name) {
    return new Source(0, new SourceInfo(name, 1, "", 0, true, List.of()), 0, NO_TYPES);
  }
}
