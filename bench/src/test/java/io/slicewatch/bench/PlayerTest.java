package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.bench.RecordingSource.Sent;
import io.slicewatch.emitter.EventType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class PlayerTest {
  private final List<Sent> sent = new ArrayList<>();
  private final Expectations expectations = new Expectations(0, Stalls.NONE, List.of());
  private double clockNs = 1;

  /** When the load's process stops for 20 s. */
  private long stopAtNs = Long.MAX_VALUE;

  @ParameterizedTest
  @CsvSource({
    "200, 1, 30",
    "200, 2, 60",
    "200, 4, 30",
    "200, 4.8, 30",
    "200, 6, 30",
    "200, 20, 5",
    "200, 20, 60",
    "200, 300, 8",
    "2000, 0.1, 60"
  })
  void holdsAreSettledWellBeforeTheirDeadlineAroundAnyOverload(
      int rate, double factor, int seconds) {
    Workload workload =
        new Workload(
            rate,
            3,
            seconds + 200,
            0,
            1,
            Set.of(Profile.OVERLOAD),
            1,
            new Workload.Overload(factor, seconds),
            null);

    play(workload);

    Map<String, Long> heldAtNs = new HashMap<>();
    long longestNs = 0;
    for (Sent event : sent) {
      String hold = event.keys().getOrDefault("hold", "");
      if (event.type().equals("hold")) {
        heldAtNs.put(hold, event.tag());
      } else if (heldAtNs.containsKey(hold)) {
        longestNs = Math.max(longestNs, event.tag() - heldAtNs.remove(hold));
      }
    }
    assertThat(longestNs / 1e9).isBetween(19.0, 26.0);
    assertThat(sent.size() / (rate * (200 + factor * seconds))).isBetween(0.99, 1.01);
  }

  @ParameterizedTest
  @CsvSource({"LONG_LIVED, 0.01", "MANY_OLD, 0.1"})
  void shareOfTheEventsNamesOldHoldsOfEveryAge(Profile profile, double share) {
    play(new Workload(2000, 3, 120, 0, 1, Set.of(profile), 1));

    Map<String, Long> heldAtNs = new HashMap<>();
    List<Double> agesInSeconds = new ArrayList<>();
    for (Sent event : sent) {
      String hold = event.keys().getOrDefault("hold", "");
      if (event.type().equals("hold")) {
        heldAtNs.put(hold, event.tag());
      } else if (Set.of("review", "imported").contains(event.type())) {
        assertThat(heldAtNs).containsKey(hold);
        if (event.tag() > 90 * SECOND_NS && event.tag() < 110 * SECOND_NS) {
          agesInSeconds.add((event.tag() - heldAtNs.getOrDefault(hold, 0L)) / 1e9);
        }
      }
    }
    assertThat(agesInSeconds.size() / (20 * 2000 * share)).isBetween(0.85, 1.15);
    assertThat(agesInSeconds).allMatch(age -> age > 29.9).anyMatch(age -> age < 35);
    assertThat(agesInSeconds).anyMatch(age -> age > 90);
  }

  @Test
  void deadlineThatAStoppedLoadMissedIsNoFalseAlert() {
    stopAtNs = 25 * SECOND_NS;
    play(new Workload(200, 3, 60, 0, 1, Set.of(), 1));

    Map<String, Long> heldAtNs = new HashMap<>();
    List<String> late = new ArrayList<>();
    List<String> settledBeforeTheStop = new ArrayList<>();
    for (Sent event : sent) {
      String hold = event.keys().getOrDefault("hold", "");
      if (event.type().equals("hold")) {
        heldAtNs.put(hold, event.tag());
      } else if (heldAtNs.containsKey(hold)) {
        if (event.tag() - heldAtNs.remove(hold) > Team.HOLD_NS) {
          late.add(hold);
        } else if (event.tag() < 25 * SECOND_NS) {
          settledBeforeTheStop.add(hold);
        }
      }
    }
    assertThat(late).isNotEmpty();
    assertThat(falseAlertsAfterDeadlinesOf(late)).isZero();
    assertThat(falseAlertsAfterDeadlinesOf(settledBeforeTheStop))
        .isPositive()
        .isEqualTo(settledBeforeTheStop.size());
  }

  private long falseAlertsAfterDeadlinesOf(List<String> holds) {
    String rule = "hold_settled_once" + Workload.SUFFIX;
    for (String hold : holds) {
      var identity = new Expectations.Identity(rule, "hold=" + hold, Team.NOT_SETTLED);
      expectations.violation(hold, identity, 0, 0);
    }
    PartTally tally = new PartTally();
    expectations.addTo(tally, 0);
    return tally.get(PartTally.Count.FALSE_ALERTS);
  }

  /** Plays a run that is long overdue, so with no waits, on a clock that each event moves on. */
  private void play(Workload workload) {
    Target target =
        new OnlySources(
            new RecordingSource(
                () -> (long) clockNs,
                event -> {
                  sent.add(event);
                  clockNs += workload.periodNs((long) clockNs);
                  if (clockNs > stopAtNs) {
                    clockNs += 20 * SECOND_NS;
                    stopAtNs = Long.MAX_VALUE;
                  }
                }));
    List<Team> teams = Team.all(workload);
    Fleet fleet = new Fleet(workload, teams, 0, target::source);
    new Player(workload, 0, fleet, teams, new Ids(1, 0, 1), expectations, target, _ -> {})
        .play(System.nanoTime() - 3600 * SECOND_NS, 0);
  }

  private record OnlySources(LoadSource only) implements Target {
    @Override
    public LoadSource source(String name, List<EventType> types) {
      return only;
    }

    @Override
    public void applyRules(String text) {
      throw new UnsupportedOperationException();
    }

    @Override
    public JsonNode status() {
      throw new UnsupportedOperationException();
    }

    @Override
    public long verdictsEnd() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Page verdicts(long from) {
      throw new UnsupportedOperationException();
    }
  }
}
