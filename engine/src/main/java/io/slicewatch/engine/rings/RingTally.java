package io.slicewatch.engine.rings;

import io.slicewatch.engine.DigestTerms;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.Arrays;

/**
 * Adds up the digests of the live instances that one {@link RingSnapshot} wrote, and keeps none.
 */
public final class RingTally extends RingPieces {
  private final long[] digestByRule;
  private final long[] wideHashes = new long[RingFetcher.MOST];
  private final long[] variableHashes = new long[RingFetcher.MOST];
  private long[] cutsNs = {};

  public RingTally(EngineCore engine, long[] digestByRule) {
    super(engine);
    this.digestByRule = digestByRule;
  }

  @Override
  void start(SavedShape saved) {
    cutsNs = saved.parts().stream().mapToLong(each -> RingCuts.of(engine, each.rule())).toArray();
  }

  @Override
  void take(SavedShape saved, byte[] bytes, int count) {
    int mask = saved.keyMask();
    boolean isWide = mask != saved.ownMask();
    for (int i = 0; isWide && i < count; i++) {
      wideHashes[i] = RowKey.hash(program, bytes, keyStarts[i], mask, mask);
    }
    for (int index = 0; index < cutsNs.length; index++) {
      SavedShape.Part each = saved.parts().get(index);
      RuleVersion rule = program.rule(each.rule());
      hashVariables(saved, rule, each.part(), count);
      long[] keyHashes = isWide && rule.fullMask() == mask ? wideHashes : hashes;
      digestByRule[each.rule()] += sumOfLive(each.part(), keyHashes, cutsNs[index], count);
    }
  }

  private void hashVariables(SavedShape saved, RuleVersion rule, ShapePart part, int count) {
    Arrays.fill(variableHashes, 0, count, 0);
    for (int variable = 0; variable < part.numberByVariable().length; variable++) {
      int number = part.numberByVariable()[variable];
      long initial = number < 0 ? rule.variables().initialNumber(variable) : 0;
      for (int i = 0; i < count; i++) {
        long value = number < 0 ? initial : words[2 * saved.stamps() + number][i];
        variableHashes[i] = (variableHashes[i] + value) * DigestTerms.MIX;
      }
    }
  }

  private long sumOfLive(ShapePart part, long[] keyHashes, long cutNs, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      long deadlineNs =
          part.durationNs() == 0
              ? Timer.NEVER
              : Timer.fixedDeadlineNs(words[2 * part.entered()][i], part.durationNs());
      if (deadlineNs > cutNs) {
        sum +=
            DigestTerms.weight((int) keyHashes[i], variableHashes[i])
                * DigestTerms.factor(part.state(), deadlineNs);
      }
    }
    return sum;
  }
}
