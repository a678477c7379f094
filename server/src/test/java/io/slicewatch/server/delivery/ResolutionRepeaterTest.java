package io.slicewatch.server.delivery;

import static io.slicewatch.server.delivery.Steps.resolution;
import static io.slicewatch.server.delivery.Steps.violation;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ResolutionRepeaterTest {
  private static final Set<String> RULES = Set.of("r");

  private final MemoryLog log = new MemoryLog();
  private final ResolutionRepeater repeater = new ResolutionRepeater(log, () -> RULES, () -> 0);
  private final Verdict resolution = resolution("r", "k", 5, 2);
  private final Verdict heldBack = violation("r", "k", 3, 1);

  ResolutionRepeaterTest() {
    repeater.step(RULES);
  }

  @Test
  void onlyAViolationThatIsStoredAfterItsResolutionGetsARepeat() {
    log.store(violation("r", "in order", 1, 0));
    log.store(resolution, resolution("r", "in order", 6, 4));
    log.store(heldBack, violation("r", "k", 5, 3), violation("r", "other", 3, 0));
    repeater.step(RULES);

    assertThat(storedFrom(3)).containsExactly(Verdicts.repeatAfter(resolution, heldBack.id()));
    assertThat(storedFrom(3).getFirst().ends(heldBack)).isTrue();
  }

  @Test
  void theNextPrimaryGoesOnFromTheSavedCursor() {
    log.store(resolution);
    repeater.step(RULES);
    log.store(heldBack);

    new ResolutionRepeater(log, () -> RULES, () -> 9).step(RULES);

    assertThat(storedFrom(2)).containsExactly(Verdicts.repeatAfter(resolution, heldBack.id()));
  }

  private List<Verdict> storedFrom(long cursor) {
    List<Verdict> found = new ArrayList<>();
    log.scanSince(0, log.end(), (batch, offset) -> offset < cursor || found.add(batch.verdict()));
    return found;
  }
}
