package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Where an engine pauses, and how far it could see then, must change no verdict. */
class StretchEndsTest {
  private static final int MS = 1_000_000;

  private final List<Stamped> events = new ArrayList<>();

  private void emit(
      long atMs, int earlyMs, int lateMs, String source, String type, Map<String, Object> fields) {
    TraceEvent event = TraceEvent.of(type, source, RandomCase.START_NS + atMs * MS, fields);
    events.add(new Stamped(event, earlyMs * MS, lateMs * MS, Tags.NONE));
  }

  private void assertOneSuspectWhereverTheLogIsCut(String rules) {
    Program program = Program.of(RuleSet.compile(rules));
    long endNs = RandomCase.START_NS + 60_000L * MS;
    for (int entryEvents = events.size(); entryEvents > 0; entryEvents--) {
      assertThat(new RacingShards(program, events, endNs, entryEvents).whole().verdicts)
          .as("with %d events in an entry", entryEvents)
          .extracting(Verdict::reason)
          .containsExactly(Races.REASON);
    }
  }

  @Test
  void aChildInheritsADoubtThatItsParentsTimerEndsAfterThePause() {
    // If the first toggle was early enough to expire, the second has switched the lamp on again.
    emit(1000, 300, 1, "panel", "toggle", Map.of("room", "r"));
    emit(1040, 1, 1, "panel", "toggle", Map.of("room", "r"));
    emit(1200, 1, 1, "door", "enter", Map.of("room", "r", "guest", "g"));
    // These make the engine pause before the guest, while it sees past the lamp's deadline.
    emit(1100, 1, 500, "other", "toggle", Map.of("room", "x"));
    emit(1600, 1, 1, "third", "toggle", Map.of("room", "y"));

    assertOneSuspectWhereverTheLogIsCut(
        """
        event toggle(room: key)
        event enter(room: key, guest: key)
        rule lit per room, guest {
          state dark { on toggle -> lit
                       on enter fail "in the dark" -> inside }
          state lit { on toggle -> done
                      on enter -> inside
                      after 250ms -> done }
          state inside { on toggle -> done }
        }
        """);
  }

  @Test
  void anOrderThatFailedEarlierIsNotMergedWithOneWhoseTimerIsYetToFire() {
    // The job may have timed out before the last start, and is then not due with the trace's.
    emit(1919, 585, 0, "worker", "start", Map.of("job", "j"));
    emit(1920, 324, 0, "boss", "stop", Map.of("job", "j"));
    emit(1921, 113, 0, "worker", "start", Map.of("job", "j"));
    emit(2217, 4, 2, "worker", "start", Map.of("job", "j"));
    emit(3566, 1, 1, "other", "stop", Map.of("job", "x"));

    assertOneSuspectWhereverTheLogIsCut(
        """
        event start(job: key)
        event stop(job: key)
        rule finishes per job {
          state idle { on start -> running }
          state running { on stop -> done
                          after 750ms fail "too slow" -> idle }
        }
        """);
  }
}
