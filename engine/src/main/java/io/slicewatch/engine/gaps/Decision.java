package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * As much of a {@link Ruling} as its verdict needs.
 *
 * @param isSuspect whether the step fails, if only in some world
 * @param drops the dropped events behind it
 * @param isOwed whether every world has failed by now, more often than has been reported
 */
record Decision(
    Ruling.Kind kind,
    boolean isSuspect,
    String message,
    @Nullable Cause cause,
    List<Stretch> drops,
    boolean isOwed) {

  /** The same, where more hidden events may have spared the step. */
  Decision alsoHeldBy(Cause more) {
    Ruling.Kind weaker = kind == Ruling.Kind.VIOLATION || isOwed ? Ruling.Kind.HELD_BACK : kind;
    return new Decision(
        weaker, isSuspect, message, cause == null ? more : cause.join(more), drops, false);
  }

  void write(ByteWriter out) {
    out.writeByte(kind.ordinal());
    out.writeByte(isSuspect ? 1 : 0);
    out.writeString(message);
    out.writeByte(cause == null ? 0 : 1);
    if (cause != null) {
      DoubtCodec.writeCause(cause, out);
    }
    out.writeAll(drops, DoubtCodec::writeNotice);
    out.writeByte(isOwed ? 1 : 0);
  }

  static Decision read(ByteReader in) {
    return new Decision(
        Ruling.Kind.values()[in.readByte()],
        in.readByte() != 0,
        in.readString(),
        in.readByte() == 0 ? null : DoubtCodec.readCause(in),
        in.readAll(DoubtCodec::readStretch),
        in.readByte() != 0);
  }
}
