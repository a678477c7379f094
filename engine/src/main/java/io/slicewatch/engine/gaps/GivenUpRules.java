package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.RuleVersion;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The endless gap of each rule that an engine has abandoned. Nothing here looks at a rule's lines,
 * since analysing them may be what threw.
 */
final class GivenUpRules {
  private final Map<Integer, Stretch> gapByRule = new TreeMap<>();

  /** Makes and keeps the gap of a rule that has given its verdicts up to a time. */
  Stretch add(RuleVersion rule, long checkedNs) {
    long fromNs = Math.max(Math.max(checkedNs + 1, rule.fromNs()), Presumption.BEGINNING_NS);
    long id = (rule.key() - fromNs * 0x9E37_79B9_7F4A_7C15L) | 1;
    Gap gap = new Gap(id, Gap.SEVERAL_SOURCES, rule.eventNames(), fromNs, Gap.Reason.ABANDONED);
    Stretch endless = new Stretch(fromNs, gap, Timeline.OPEN);
    keep(rule.index(), endless);
    return endless;
  }

  /** Of the gaps of shards that merge, the longest stays. */
  void keep(int rule, Stretch gap) {
    gapByRule.merge(rule, gap, (one, other) -> one.atNs() <= other.atNs() ? one : other);
  }

  /** A rule that has been removed is in no doubt. */
  List<Stretch> gapsOf(RuleVersion rule) {
    Stretch gap = gapByRule.get(rule.index());
    return gap == null || rule.untilNs() != Long.MAX_VALUE ? List.of() : List.of(gap);
  }

  void write(ByteWriter out) {
    out.writeVarint(gapByRule.size());
    gapByRule.forEach((rule, gap) -> {
      out.writeVarint(rule);
      DoubtCodec.writeNotice(gap, out);
    });
  }

  void read(ByteReader in) {
    for (int left = in.readCount(); left > 0; left--) {
      keep(in.readCount(), DoubtCodec.readStretch(in));
    }
  }
}
