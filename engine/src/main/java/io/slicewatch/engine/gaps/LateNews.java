package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.HashMap;
import java.util.Map;

/**
 * Word of events in a stretch that a rule had already judged without allowing for them: a late
 * event, or a gap that was announced after its time. {@link Withdrawer} finds the violations that
 * this takes back.
 *
 * @param rule the rule's name
 * @param keys what a late event binds, by parameter; empty if the keys are not known
 * @param stretch the events' types, and where they may lie among the stamps of others. Its place is
 *     where the rule learned of them
 * @param own the same, with the times at which they may truly have happened
 * @param fromNs no violation with an earlier time can have come after them
 * @param astrayNs from then on, a drop, a gap or a race may have made their instances other than
 *     evidence shows
 * @param errorNs how far the times in that evidence may be off
 */
public record LateNews(
    String rule,
    Map<String, String> keys,
    Stretch stretch,
    Stretch own,
    long fromNs,
    long astrayNs,
    long errorNs) {
  /**
   * Stands for the error bounds of the events that a late one may race with, which no verdict
   * keeps. It is the largest that a source has by default.
   */
  public static final long OTHERS_ERROR_NS = 50_000_000;

  /** Returns a stretch as long as all the times at which it may come among other events. */
  static Stretch widened(Stretch stretch, long earlyNs, long lateNs) {
    Gap gap = stretch.gap();
    Gap earlier =
        new Gap(
            gap.id(),
            gap.source(),
            gap.types(),
            gap.fromNs() - earlyNs - OTHERS_ERROR_NS,
            gap.reason());
    return new Stretch(
        stretch.atNs(),
        earlier,
        Value.later(stretch.untilNs(), lateNs + OTHERS_ERROR_NS),
        stretch.lostEvents());
  }

  /** Writes it as the format of this number has it, which is 2 or 3. */
  public void write(ByteWriter out, int format) {
    out.writeString(rule);
    out.writeVarint(keys.size());
    keys.forEach((parameter, key) -> {
      out.writeString(parameter);
      out.writeString(key);
    });
    DoubtCodec.writeNotice(stretch, out);
    out.writeLong(fromNs);
    out.writeLong(astrayNs);
    out.writeVarint(errorNs);
    if (format >= 3) {
      DoubtCodec.writeNotice(own, out);
    }
  }

  /** Reads what {@link #write} wrote, which in format 1 ended with the stretch. */
  public static LateNews read(ByteReader in, int format) {
    String rule = in.readString();
    Map<String, String> keys = new HashMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      keys.put(in.readString(), in.readString());
    }
    Stretch stretch = DoubtCodec.readStretch(in);
    long fromNs = format >= 2 ? in.readLong() : stretch.gap().fromNs();
    long astrayNs = format >= 2 ? in.readLong() : Presumption.BEGINNING_NS;
    long errorNs = format >= 2 ? in.readVarint() : OTHERS_ERROR_NS;
    Stretch own = format >= 3 ? DoubtCodec.readStretch(in) : stretch;
    return new LateNews(rule, keys, stretch, own, fromNs, astrayNs, errorNs);
  }
}
