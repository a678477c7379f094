package io.slicewatch.engine.races;

import static io.slicewatch.engine.races.StampedScenarios.MS;
import static io.slicewatch.engine.races.StampedScenarios.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Races that break no rule must not take memory or time without bound. */
final class CostOfRacesTest {
  private static final int HAND_OFFS = 100_000;
  private static final long HOUR_MS = 3_600_000;
  private static final String FREEZES =
      """
      event open(k: key, j: key) event freeze(k: key) event thaw(k: key)
      rule r per k, j {
        state start  { on open -> live }
        state live   { on freeze -> frozen }
        state frozen { on thaw -> live  after 1h fail "frozen" -> done }
      }
      """;

  private final List<Stamped> events = new ArrayList<>();

  @Test
  void usualBoundsLeaveNothingOfTheTimesThatEndedInstancesStored() {
    for (int i = 0; i < 3000; i++) {
      emit(10L * i, "shop", List.of("order", "send", "pay").get(i % 3), "k" + i / 3, "");
    }
    AtomicLong lastBytes = new AtomicLong();

    shards(
            """
            event order(k: key) event send(k: key) event pay(k: key)
            rule paid per k {
              state start   { on order -> ordered }
              state ordered { on send -> sent }
              state sent    { on pay -> done  after 48h since ordered fail "unpaid" -> done }
            }
            """,
            40_000)
        .inTurns(1 << 16, engine -> lastBytes.set(engine.races().bytes()))
        .whole();

    assertThat(lastBytes).hasValue(0);
  }

  @Test
  void handOffsThatLeaveNoInstanceGoToDiskAndAreStillKnown() {
    for (int i = 0; i < HAND_OFFS; i++) {
      emit(i, "shop", "ask", "k" + i % 1000, "j" + i);
      emit(i + 1, "store", "answer", "", "j" + i);
    }
    emit(HAND_OFFS + 1000, "shop", "ask", "k7", "j7");
    emit(HAND_OFFS + 2000, "shop", "ask", "k7", "new");
    emit(HAND_OFFS + 3000, "shop", "ask", "k8", "j1008");
    emit(HAND_OFFS + 4000, "bank", "close", "k8", "");
    MemoryBudget budget = new MemoryBudget(1 << 20);
    LongAccumulator mostBytes = new LongAccumulator(Math::max, 0);

    RacingShards run =
        shards(
                """
                event ask(k: key, j: key) event answer(j: key) event close(k: key)
                rule answered per k, j {
                  state start { on ask -> open }
                  state open  { on answer -> done
                                on close fail "closed" -> done
                                after 1h fail "unanswered" -> done }
                }
                """,
                2 * HOUR_MS)
            .within(budget)
            .inTurns(1 << 16, _ -> mostBytes.accumulate(budget.residentBytes()))
            .shaken(new SplittableRandom(1), Long.MAX_VALUE);

    assertThat(mostBytes.get()).isLessThan(HAND_OFFS * 50L);
    assertThat(run.keptBindings).isZero();
    assertThat(run.verdicts)
        .extracting(each -> each.binding().get("j") + " " + each.message() + " " + each.suspect())
        .containsExactlyInAnyOrder(
            "j7 unanswered true", "new unanswered false", "j1008 closed false");
  }

  /** The alarm is in the log's first entry, in which this parent has yet to become busy. */
  @Test
  void aRuleWithManyRacesHoldsUpNoOther() {
    for (int i = 0; i < 2000; i++) {
      emit(i / 2, "shop", "open", "parent", "j" + i % 300);
    }
    for (int i = 0; i < 400; i++) {
      emit(5L * i, "bank", "freeze", "parent", "");
      emit(5L * i + 1, "desk", "thaw", "parent", "");
    }

    assertAlarmComesManyTurnsEarlier(400, 1000);
  }

  @Test
  void norDoesOneWhoseParentsNeverBecomeBusy() {
    raceOverChildren();

    assertAlarmComesManyTurnsEarlier(1500, 200);
  }

  private void assertAlarmComesManyTurnsEarlier(long alarmMs, int stepsPerTurn) {
    emit(alarmMs, "desk", "alarm", "other", "");
    List<Long> cutsNs = new ArrayList<>();

    RacingShards run =
        shards(
            FREEZES + "event alarm(k: key) rule quiet per k { state s { on alarm fail \"loud\" } }",
            60_000);
    run.inTurns(
            stepsPerTurn,
            engine -> cutsNs.add(run.verdicts.isEmpty() ? Long.MAX_VALUE : engine.cutNs(0)))
        .whole();

    assertThat(cutsNs).filteredOn(cutNs -> cutNs < at(alarmMs)).hasSizeGreaterThan(10);
    assertThat(cutsNs.getLast()).isGreaterThan(at(50_000));
  }

  /**
   * After a race too large to try, the timer may fire at any moment, and so any number of times.
   */
  @Test
  void aTimerThatStartsItselfDoesNotUseUpTheSearch() {
    for (int i = 0; i < 70; i++) {
      emit(0, "source" + i, i % 2 == 0 ? "begin" : "end", "k", "");
    }
    emit(100, "shop", "probe", "k", "");

    RacingShards run =
        shards(
                """
                event begin(k: key) event end(k: key) event probe(k: key)
                rule r per k {
                  state start   { on begin -> ticking  on probe fail "probed" }
                  state ticking { on end -> done  on probe fail "probed"  after 1s -> ticking }
                }
                """,
                5000)
            .whole();

    assertThat(run.verdicts).singleElement().matches(Verdict::isViolation);
  }

  /** Nor if each event may be the one that starts it again, so that every deadline is possible. */
  @Test
  void aBusyKeyWhoseTimerIsNotKnownTakesAFewStepsForEachEvent() {
    int credits = 3000;
    for (int i = 0; i < 70; i++) {
      emit(0, "source" + i, i % 2 == 0 ? "credit" : "close", "k", "");
    }
    for (int i = 1; i <= credits; i++) {
      emit(5L * i, "shop" + i % 4, "credit", "k", "");
    }
    emit(5L * credits + 100, "shop0", "debit", "k", "");
    AtomicLong steps = new AtomicLong();
    RacingShards run =
        shards(
                """
                event credit(k: key) event debit(k: key) event close(k: key)
                rule r per k {
                  var last: int = 0
                  state start { on credit set last = time -> seen  on debit fail "debited" }
                  state seen  { on credit if time - last > 5s set last = time fail "a silence"
                                on credit set last = time
                                on debit fail "debited"  on close -> done  after 1m -> done }
                }
                """,
                20_000)
            .inTurns(1 << 20, engine -> steps.set(engine.stats().getFirst().steps()))
            .whole();

    assertThat(run.verdicts).singleElement().matches(Verdict::isViolation);
    assertThat(steps.get()).isLessThan(40L * credits);
  }

  /** Its timer may fire before each event, which would leave every length of history possible. */
  @ParameterizedTest
  @ValueSource(strings = {"ask", "ask or probe"})
  void aSlidingCountIsJudgedByItsMarginAlone(String counted) {
    for (int i = 0; i < 1200; i++) {
      emit(
          i / 2,
          "shop" + i % 3,
          counted.equals("ask") || i % 2 == 0 ? "ask" : "probe",
          "quick",
          "");
    }
    AtomicLong steps = new AtomicLong();
    RacingShards run =
        shards(
                """
                event ask(k: key) event probe(k: key)
                rule brief per k { expect %s at most 200 times in any 2ms }
                rule long_ per k { expect %s at most 200 times in any 1s }
                """
                    .formatted(counted, counted),
                5000)
            .inTurns(
                1 << 20,
                engine ->
                    steps.set(
                        engine.stats().stream()
                            .filter(each -> each.rule() == 0)
                            .mapToLong(each -> each.steps())
                            .sum()))
            .whole();

    assertThat(run.verdicts).hasSize(1000).allMatch(Verdict::isViolation);
    assertThat(steps.get()).isLessThan(1200);
  }

  /** Each of those calls was once paired with each of those tenants' events. */
  @Test
  void eventsThatShareNoKeyRaceOnlyInAnInstanceThatHasBoth() {
    for (int i = 0; i < 20_000; i++) {
      emit(1000, "phone", "speak", "", "call" + i);
      emit(1000, "desk", "mute", "tenant" + i, "");
    }
    emit(0, "desk", "join", "tenant7", "call9");
    emit(0, "desk", "join", "tenant8", "late");
    emit(2000, "phone", "speak", "", "late");

    RacingShards run =
        shards(
                """
                event join(k: key, j: key) event speak(j: key) event mute(k: key)
                rule r per k, j {
                  state start { on join -> live }
                  state live  { on mute -> quiet }
                  state quiet { on speak fail "spoke" -> done }
                }
                """,
                5000)
            .whole();

    assertThat(run.verdicts)
        .extracting(each -> each.binding().get("j") + " " + each.isViolation())
        .containsExactlyInAnyOrder("call9 false", "late true");
  }

  /** Each sum once looked at every other on its way to the audit, which all of them race with. */
  @ParameterizedTest
  @ValueSource(ints = {7, 3000})
  void oneEventThatReadsABusyTotalTakesWorkInProportionToItsRacers(int sources) {
    assertThat(stepsToAudit(20_000, sources)).isLessThan(stepsToAudit(10_000, sources) * 21 / 10);
  }

  private long stepsToAudit(int sums, int sources) {
    events.clear();
    for (int i = 0; i <= sums; i++) {
      String source = i < sums ? "shop" + i % sources : "auditor";
      TraceEvent event =
          TraceEvent.of(i < sums ? "pay" : "audit", source, at(0) + 1000L * i, Map.of("k", "k"));
      events.add(new Stamped(event, 50 * MS, 50 * MS, Tags.NONE));
    }
    AtomicLong steps = new AtomicLong();

    RacingShards run =
        new RacingShards(
                Program.of(
                    RuleSet.compile(
                        """
                        event pay(k: key) event audit(k: key)
                        rule r per k {
                          var total: int = 0
                          state start { on pay set total = total + 1
                                        on audit if total > 5 fail "paid" -> done }
                        }
                        """)),
                events,
                at(5000),
                sums + 1)
            .inTurns(1 << 20, engine -> steps.set(engine.stats().getFirst().steps()))
            .whole();

    assertThat(run.verdicts).hasSize(1);
    return steps.get();
  }

  /** No one of these parents has enough races to be busy. */
  private void raceOverChildren() {
    for (int i = 0; i < 20_000; i++) {
      emit(0, "shop", "open", "parent" + i % 100, "j" + i);
    }
    for (int i = 0; i < 400; i++) {
      emit(5L * i + 10, "bank", "freeze", "parent" + i % 100, "");
      emit(5L * i + 11, "desk", "thaw", "parent" + i % 100, "");
    }
  }

  private void emit(long ms, String source, String type, String k, String j) {
    events.add(
        new Stamped(
            TraceEvent.of(type, source, at(ms), Map.of("k", k, "j", j)), MS, MS, Tags.NONE));
  }

  private RacingShards shards(String rules, long endMs) {
    return new RacingShards(Program.of(RuleSet.compile(rules)), events, at(endMs), 1000);
  }
}
