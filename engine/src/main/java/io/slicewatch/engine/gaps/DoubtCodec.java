package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.List;
import java.util.function.Predicate;

/** Cases and their parts as bytes, which is how both memory and snapshots hold them. */
final class DoubtCodec {
  private static final int EXACT_NUMBER = 0;
  private static final int RANGE = 1;
  private static final int TEXT = 2;
  private static final int NO_DEADLINE = 3;

  private static final int REPORTED = 1;
  private static final int INEXACT_TIMES = 2;
  private static final int FLAG_BITS = 2;

  /** Stands where a notice's length would, which is never 0. */
  private static final int PARTS_FOLLOW = 0;

  private DoubtCodec() {}

  static byte[] encode(Case doubt) {
    ByteWriter out = new ByteWriter(96);
    out.writeLong(doubt.nextNs);
    out.writeSigned(doubt.nextNs - doubt.touchedNs);
    out.writeSigned(doubt.reviewNs - doubt.nextNs);
    out.writeVarint(
        ((long) doubt.stepsWithLostTotal << FLAG_BITS)
            | (doubt.reported ? REPORTED : 0)
            | (doubt.hasInexactTimes ? INEXACT_TIMES : 0));
    for (int level = 0; level < doubt.base.length; level++) {
      writeWorld(doubt.base[level].only(), out);
      out.writeAll(doubt.possible[level].worlds(), DoubtCodec::writeWorld);
    }
    out.writeAll(doubt.drops, DoubtCodec::writeNotice);
    if (!doubt.dropDivergence.equals(DropDivergence.NONE)
        || !doubt.stepErrors.equals(StepErrors.NONE)) {
      doubt.dropDivergence.write(out, doubt.nextNs);
      doubt.stepErrors.write(out, doubt.nextNs);
    }
    return out.toArray();
  }

  static Case decode(RuleShape shape, Binding binding, byte[] bytes) {
    ByteReader in = new ByteReader(bytes, 0, bytes.length);
    int levels = shape.levels.length;
    Case doubt = new Case(shape, binding, new Belief[levels], new Belief[levels], in.readLong());
    doubt.touchedNs = doubt.nextNs - in.readSigned();
    doubt.reviewNs = doubt.nextNs + in.readSigned();
    int stepsAndFlags = in.readCount();
    doubt.reported = (stepsAndFlags & REPORTED) != 0;
    doubt.hasInexactTimes = (stepsAndFlags & INEXACT_TIMES) != 0;
    doubt.stepsWithLostTotal = stepsAndFlags >>> FLAG_BITS;
    for (int level = 0; level < levels; level++) {
      doubt.base[level] = Belief.of(readWorld(in));
      doubt.possible[level] = new Belief(in.readAll(DoubtCodec::readWorld));
    }
    doubt.drops = in.readAll(DoubtCodec::readStretch);
    doubt.dropDivergence =
        in.hasMore() ? DropDivergence.read(in, doubt.nextNs) : DropDivergence.NONE;
    doubt.stepErrors = in.hasMore() ? StepErrors.read(in, doubt.nextNs) : StepErrors.NONE;
    return doubt;
  }

  static void readMap(ByteReader in, BindingMap map, Predicate<Binding> isWanted) {
    for (int left = in.readCount(); left > 0; left--) {
      readEntry(in, map::put, isWanted);
    }
  }

  static void readEntry(ByteReader in, BindingMap.Visitor taker, Predicate<Binding> isWanted) {
    Binding binding = readBinding(in);
    byte[] value = in.readBytes();
    long dueNs = in.readLong();
    if (isWanted.test(binding)) {
      taker.visit(binding, value, dueNs);
    }
  }

  static void writeNotice(GapNotice notice, ByteWriter out) {
    if (notice instanceof Stretch joined && !joined.parts().isEmpty()) {
      out.writeVarint(PARTS_FOLLOW);
      out.writeAll(joined.parts(), (each, to) -> to.writeLong(each));
    }
    out.writeBytes(notice.encode());
  }

  static GapNotice readNotice(ByteReader in) {
    int length = in.readCount();
    if (length == PARTS_FOLLOW) {
      List<Long> parts = in.readAll(ByteReader::readLong);
      return readStretch(in).withParts(parts);
    }
    return GapNotice.decode(in.array(), in.skip(length), length);
  }

  static Stretch readStretch(ByteReader in) {
    return (Stretch) readNotice(in);
  }

  static void writeBinding(ByteWriter out, Binding binding) {
    out.writeVarint(binding.mask());
    out.writeBytes(binding.keys());
  }

  static Binding readBinding(ByteReader in) {
    return new Binding(in.readCount(), in.readBytes());
  }

  static void writeCause(Cause cause, ByteWriter out) {
    out.writeSigned(cause.types());
    out.writeLong(cause.fromNs());
    out.writeSigned(cause.untilNs() - cause.fromNs());
  }

  static Cause readCause(ByteReader in) {
    long types = in.readSigned();
    long fromNs = in.readLong();
    return new Cause(types, fromNs, fromNs + in.readSigned());
  }

  private static void writeWorld(World world, ByteWriter out) {
    Cause cause = world.cause();
    out.writeSigned(
        ((long) world.owed() << Integer.SIZE) + world.state() * 2L + (cause == null ? 0 : 1));
    if (cause != null) {
      writeCause(cause, out);
    }
    writeValue(world.deadlineNs(), out);
    out.writeAll(List.of(world.variables()), DoubtCodec::writeValue);
  }

  private static World readWorld(ByteReader in) {
    long owedAndHead = in.readSigned();
    int head = (int) owedAndHead;
    Cause cause = (head & 1) == 0 ? null : readCause(in);
    Value deadlineNs = readValue(in);
    Value[] variables = in.readAll(DoubtCodec::readValue).toArray(new Value[0]);
    return new World(
        head >> 1, variables, deadlineNs, cause, (int) ((owedAndHead - head) >> Integer.SIZE));
  }

  private static void writeValue(Value value, ByteWriter out) {
    if (value.equals(World.NO_DEADLINE)) {
      out.writeByte(NO_DEADLINE);
    } else if (!value.text().isEmpty()) {
      out.writeByte(TEXT);
      out.writeString(value.text());
    } else {
      out.writeByte(value.isExact() ? EXACT_NUMBER : RANGE);
      out.writeSigned(value.low());
      if (!value.isExact()) {
        out.writeVarint(value.high() - value.low());
      }
    }
  }

  private static Value readValue(ByteReader in) {
    return switch (in.readByte()) {
      case NO_DEADLINE -> World.NO_DEADLINE;
      case TEXT -> Value.of(in.readString());
      case EXACT_NUMBER -> Value.of(in.readSigned());
      default -> {
        long low = in.readSigned();
        yield Value.between(low, low + in.readVarint());
      }
    };
  }
}
