package io.slicewatch.server.api;

import static io.slicewatch.server.delivery.Steps.resolution;
import static io.slicewatch.server.delivery.Steps.violation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.Verdict;
import io.slicewatch.server.delivery.MemoryLog;
import io.slicewatch.server.http.HttpFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OpenViolationsTest {
  private final MemoryLog log = new MemoryLog();

  /** It has room for about 150 endings. */
  private final OpenViolations open = new OpenViolations(log, 20_000);

  @Test
  void aResolutionEndsTheEarlierStepsOfItsInstant() {
    Verdict later = violation("r", "k", 5, 3);
    log.store(violation("r", "k", 5, 1), later);
    log.store(resolution("r", "k", 5, 2));

    assertThat(openOf("r")).containsExactly(later);
  }

  @Test
  void resolutionsThatEndNothingTakeNoRoom() {
    Verdict unresolved = violation("web", "open", 1, 1);
    log.store(violation("web", "k7", 1, 0), unresolved);
    IntStream.range(0, 1000).forEach(key -> log.store(resolution("web", "k" + key, 2, key)));

    assertThat(openOf("web")).containsExactly(unresolved);
  }

  @Test
  void aRuleWithTooManyEndingsLeavesTheOthersTheirList() {
    Verdict unresolved = violation("pay", "open", 1, 1);
    log.store(violation("pay", "k", 1, 0), unresolved);
    log.store(resolution("pay", "k", 2, 2));
    for (int key = 0; key < 1000; key++) {
      log.store(violation("web", "k" + key, 1, key));
      log.store(resolution("web", "k" + key, 2, key));
    }

    assertThat(openOf("pay")).containsExactly(unresolved);
    assertThatThrownBy(() -> openOf("web")).hasMessageContaining("violations of web");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void theListIsRightInWhateverOrderVerdictsAreStoredAndAskedFor(int seed) {
    Random random = new Random(seed);
    List<Verdict> stored = new ArrayList<>();
    for (int step = 0; step < 400; step++) {
      String rule = "r" + random.nextInt(1 + step / 150);
      String key = "k" + random.nextInt(40);
      long timeNs = step / 4L - random.nextInt(30);
      stored.add(
          random.nextInt(3) == 0
              ? violation(rule, key, timeNs, step)
              : resolution(rule, key, timeNs, step));
      log.store(stored.getLast());
      if (random.nextInt(10) == 0) {
        assertThat(openOf(rule))
            .isEqualTo(
                stored.stream()
                    .filter(each -> each.isViolation() && each.rule().name().equals(rule))
                    .filter(each -> stored.stream().noneMatch(other -> other.ends(each)))
                    .toList());
      }
    }
  }

  private List<Verdict> openOf(String rule) {
    catchUp();
    List<Verdict> found = new ArrayList<>();
    for (byte[] bytes : log.batches) {
      for (VerdictBatch batch = new VerdictBatch(bytes); batch.next(); ) {
        if (batch.model().rule().name().equals(rule) && open.test(batch)) {
          found.add(batch.verdict());
        }
      }
    }
    return found;
  }

  private void catchUp() {
    while (true) {
      try {
        open.catchUp();
        return;
      } catch (HttpFailure stillReading) {
        assertThat(stillReading).hasMessageContaining("Ask again");
      }
    }
  }
}
