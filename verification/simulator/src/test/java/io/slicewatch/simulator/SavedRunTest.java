package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.slicewatch.simulator.faults.Fault;
import java.util.EnumSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A run that is saved as text has the same faults when it is replayed. */
class SavedRunTest {
  /** These are the faults that draw after they have begun, or that need an earlier step. */
  @ParameterizedTest
  @CsvSource({"LOST_MESSAGES,OLD_DISK,MOVE_SOURCES", "STOP_WITH_NOTICE,SOURCE_VANISHES,KILL"})
  void onTheSameCodeEveryMessageIsTheSame(Fault first, Fault second, Fault third) {
    Simulation original =
        new Simulation(new Recipe(1, EnumSet.of(first, second, third), 3), _ -> {});
    Outcome outcome = original.run();

    Simulation replay = new Simulation(SavedRun.parse(original.asText()), _ -> {});

    assertThat(outcome.faults()).containsKeys(first, second, third);
    assertThat(replay.run().fingerprint()).isEqualTo(outcome.fingerprint());
    assertThat(replay.asText()).isEqualTo(original.asText());
  }

  /** A short loss may meet no message, so it goes on until a seed's history has changed. */
  @Test
  void aFaultKeepsItsTimeVictimAndLengthWhenTheHistoryBeforeItChanges() {
    boolean hasChanged = false;
    for (long seed = 1; !hasChanged && seed <= 10; seed++) {
      Recipe recipe = new Recipe(seed, EnumSet.of(Fault.PAUSE, Fault.LOST_MESSAGES), 3);
      Simulation original = new Simulation(recipe, _ -> {});
      Outcome outcome = original.run();
      List<String> pauses =
          original.asText().lines().filter(line -> line.contains("PAUSE")).toList();

      Simulation replay = new Simulation(SavedRun.parse(String.join("\r\n", pauses)), _ -> {});

      hasChanged = replay.run().fingerprint() != outcome.fingerprint();
      assertThat(replay.asText().lines()).hasSizeGreaterThan(2).containsExactlyElementsOf(pauses);
    }
    assertThat(hasChanged).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "soon KILL,expected SECONDS",
    "1 KILL,needs a node",
    "1 JOIN node 2,takes no node",
    "1 POSTS,has no time",
    "1 KIL,KIL"
  })
  void aWrongLineIsNamed(String line, String complaint) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SavedRun.parse("verification/simulator/run --seed 1\n" + line))
        .withMessageContaining(complaint);
  }
}
