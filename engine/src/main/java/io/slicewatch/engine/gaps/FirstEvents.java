package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.Protocol;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Prolongs the past of a rule that is applied before its applications begin to emit.
 *
 * <p>A shard sees only some keys, and a lane only some sources, so neither knows which event is a
 * rule's first. Each lane logs a notice with its own first event of a type, and every shard takes
 * the earliest of those. See journal/past-of-new-rules.md.
 */
public final class FirstEvents {
  private static final String SOURCE = "first event";

  /** The versions that have had such a notice. */
  private final BitSet begun = new BitSet();

  FirstEvents() {}

  /** Makes a lane's notice. It is no gap itself. */
  public static GapNotice notice(String type, long atNs) {
    long id = (type.hashCode() + atNs * 0x9E37_79B9_7F4A_7C15L) | 1;
    return new Stretch(atNs, new Gap(id, SOURCE, List.of(type), atNs, Gap.Reason.PAST), atNs);
  }

  public static boolean isNotice(GapNotice notice) {
    return notice instanceof Stretch stretch && isOfOne(stretch.gap());
  }

  static boolean isOfOne(Gap gap) {
    return gap.reason() == Gap.Reason.PAST && gap.source().equals(SOURCE);
  }

  /** Takes a notice at its place, and gives the rest of a rule's past if that ends here. */
  @Nullable Stretch restOfPast(RuleVersion rule, Stretch notice) {
    if (!rule.awaitsFirstEvent()
        || begun.get(rule.index())
        || !rule.eventNames().containsAll(notice.gap().types())) {
      return null;
    }
    begun.set(rule.index());
    // An event that was not emitted came before the first that was, whatever that one's bound.
    long untilNs = notice.atNs() - 1 - Protocol.MAX_ERROR_NS;
    long id = (rule.key() + notice.atNs() * 0x9E37_79B9_7F4A_7C15L) | 1;
    Gap past = new Gap(id, SOURCE, rule.eventNames(), Presumption.BEGINNING_NS, Gap.Reason.PAST);
    return untilNs < rule.fromNs() ? null : new Stretch(notice.atNs(), past, untilNs);
  }

  void write(ByteWriter out) {
    out.writeBytes(begun.toByteArray());
  }

  void read(ByteReader in) {
    begun.or(BitSet.valueOf(in.readBytes()));
  }
}
