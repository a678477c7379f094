package io.slicewatch.engine.gaps;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.gaps.RandomGaps.Fate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random rules under losses so large that their bindings leave no marks of their own. */
class SharedMarkPropertyTest {
  static IntStream seeds() {
    return RandomCase.seeds(120);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aViolationHoldsWhateverTheGapsHeld(int seed) {
    for (int variant = 0; variant < 4; variant++) {
      RandomCase given = new RandomCase(4 * seed + variant, 40, BriefRules::ending);
      RandomGaps gaps = new RandomGaps(given);
      for (int i = given.random.nextInt(1, 3); i > 0; i--) {
        gaps.addLossOfMillions();
      }
      if (variant == 2) {
        gaps.addOverflow(given.random.nextBoolean());
      } else if (variant == 3) {
        gaps.add(Fate.values()[given.random.nextInt(Fate.values().length)]);
      }
      GapsPropertyTest.assertSoundForEachBinding(given, gaps);
    }
  }
}
