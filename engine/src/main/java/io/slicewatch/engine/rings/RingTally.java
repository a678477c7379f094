package io.slicewatch.engine.rings;

import io.slicewatch.engine.EngineCore;
import io.slicewatch.rules.program.RuleVersion;

/**
 * Adds up the digests of the live instances that one {@link RingSnapshot} wrote, and keeps none.
 */
public final class RingTally extends RingPieces {
  private final long[] digestByRule;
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
  void take(SavedShape saved, byte[] bytes, int first, int count) {
    int mask = saved.keyMask();
    for (int i = 0; i < count; i++) {
      readWords(saved, bytes, first + i);
      long ofAllKeys =
          mask == saved.ownMask()
              ? hashes[i]
              : RowKey.hash(program, bytes, keyStarts[i], mask, mask);
      for (int part = 0; part < cutsNs.length; part++) {
        SavedShape.Part each = saved.parts().get(part);
        if (image.deadlineNs(each.part()) > cutsNs[part]) {
          RuleVersion rule = program.rule(each.rule());
          int keysHash = (int) (rule.fullMask() == mask ? ofAllKeys : hashes[i]);
          digestByRule[each.rule()] += saved.digest(rule, each.part(), image, keysHash);
        }
      }
    }
  }
}
