package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Chore;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Instances;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The little that a {@link Replay} needs and that rows forget, for one rule. A {@link Marker}
 * decides what to note here.
 *
 * <p>A mark counts for a binding until it expires, and after that for as long as a row that opened
 * before then lives. Engines remove it at different times after that, which no verdict can tell.
 */
final class Marks {
  static final long NO_TIME = Long.MIN_VALUE;
  private static final long LEAST_RESPITE_NS = 60_000_000_000L;

  /**
   * The last step of a whole binding that its row does not remember.
   *
   * @param expiryNs by when the instance has timed out, unless a gap has come by then
   * @param limitNs by when it has in any case
   * @param fromNs when the binding's doubt began
   * @param rowState the state that the step left the row in
   * @param states what the true instance was in just after, unless it was just like the row
   * @param errorNs the worst error bound of the steps that it stands for
   */
  record Mark(
      long timeNs,
      long expiryNs,
      long limitNs,
      long fromNs,
      int rowState,
      long states,
      long errorNs) {
    /** One whose expiry is yet to be worked out. */
    static Mark at(long timeNs, long fromNs, int rowState, long states, long errorNs) {
      return new Mark(timeNs, timeNs, timeNs, Math.min(fromNs, timeNs), rowState, states, errorNs);
    }
  }

  /**
   * The last event that had this partial binding. No row is visited for it.
   *
   * @param trigger {@link Step#TIMER} if all that is known is that something happened
   * @param earlierNs the time of the one before, or {@link #NO_TIME}
   * @param errorNs the error bound of the last
   */
  record PartMark(long timeNs, int trigger, long earlierNs, long errorNs, long earlierErrorNs) {}

  private final SpillingMap map;
  private final Timeline timeline;
  private final Instances rows;

  private final int rule;
  private final int fullMask;
  private long extensionNs;

  Marks(RuleShape shape, Timeline timeline, Instances rows, Room room) {
    this.map = new SpillingMap(room, rows, shape.partMasks, this::fingerprint);
    this.timeline = timeline;
    this.rows = rows;
    this.rule = shape.version.index();
    this.fullMask = shape.version.fullMask();
    setShape(shape);
  }

  void setShape(RuleShape shape) {
    extensionNs = Math.max(LEAST_RESPITE_NS, shape.quietLifetimeNs());
  }

  boolean isEmpty() {
    return map.size() == 0;
  }

  /**
   * A mark that has expired is left out, since twins remove those at different times. So is a
   * part's, which is made only while the shard has other marks.
   */
  private int fingerprint(Binding binding, byte[] bytes, long dueNs) {
    long timeNs = new ByteReader(bytes, 0, bytes.length).readLong();
    return binding.mask() == fullMask && dueNs == expiryNs(bytes) ? Long.hashCode(timeNs) : 0;
  }

  /** Whether any whole binding has a mark, expired or not. */
  boolean hasAny() {
    return map.hasWhole();
  }

  /** Returns a binding's mark, if it is whole and that had not expired at a time. */
  @Nullable Mark find(Binding binding, long timeNs) {
    byte[] bytes = binding.mask() == fullMask ? map.get(binding) : null;
    Mark mark = bytes == null ? null : extended(decode(bytes), timeNs);
    return mark != null && mark.expiryNs >= timeNs ? mark : null;
  }

  /** Puts off a mark's expiry, up to a time, while hidden events may keep its instance alive. */
  private Mark extended(Mark mark, long timeNs) {
    long expiryNs = mark.expiryNs;
    while (expiryNs < Math.min(timeNs, mark.limitNs) && isInGap(mark.timeNs, expiryNs)) {
      expiryNs = Math.min(mark.limitNs, Value.later(expiryNs, extensionNs));
    }
    // Once it has lapsed, no window that is widened later may bring it back.
    long limitNs = expiryNs < timeNs ? expiryNs : mark.limitNs;
    return new Mark(
        mark.timeNs, expiryNs, limitNs, mark.fromNs, mark.rowState, mark.states, mark.errorNs);
  }

  private boolean isInGap(long markedNs, long expiryNs) {
    long fromNs = expiryNs - markedNs > extensionNs ? expiryNs - extensionNs : markedNs;
    return timeline.hiddenBetween(fromNs, expiryNs) != 0;
  }

  /** Visits the whole bindings that contain an event's, and whose marks count at a time. */
  Chore walkContaining(Binding event, long timeNs, Consumer<Binding> visitor) {
    return map.walkContaining(
        event,
        binding -> {
          if (find(binding, timeNs) != null) {
            visitor.accept(binding);
          }
        });
  }

  void put(Binding binding, Mark mark) {
    map.put(binding, encode(mark), mark.expiryNs);
  }

  static byte[] encode(Mark mark) {
    ByteWriter out = start(mark.timeNs, mark.expiryNs);
    writeLater(out, mark.expiryNs, mark.limitNs);
    out.writeVarint(mark.timeNs - mark.fromNs);
    out.writeSigned(mark.rowState);
    out.writeVarint(mark.states);
    out.writeVarint(mark.errorNs);
    return out.toArray();
  }

  void remove(Binding binding) {
    map.remove(binding);
  }

  @Nullable PartMark findPart(Binding part) {
    byte[] bytes = map.get(part);
    if (bytes == null) {
      return null;
    }
    ByteReader in = new ByteReader(bytes, 0, bytes.length);
    long timeNs = in.readLong();
    in.readVarint();
    return new PartMark(timeNs, (int) in.readSigned(), in.readLong(), readError(in), readError(in));
  }

  void putPart(Binding part, int trigger, long timeNs, long errorNs, long expiryNs) {
    PartMark before = findPart(part);
    ByteWriter out = start(timeNs, expiryNs);
    out.writeSigned(trigger);
    out.writeLong(before == null ? NO_TIME : before.timeNs);
    out.writeVarint(errorNs);
    out.writeVarint(before == null ? 0 : before.errorNs);
    map.put(part, out.toArray(), expiryNs);
  }

  /**
   * Removes marks that can count no more, as no event is still to come before this time. Call it
   * before the windows change, since it settles which marks have expired.
   */
  void tidy(long nowNs) {
    for (Binding due = map.firstDueBy(nowNs - 1); due != null; due = map.firstDueBy(nowNs - 1)) {
      byte[] bytes = Objects.requireNonNull(map.get(due));
      bytes = due.mask() == fullMask ? encode(extended(decode(bytes), nowNs)) : bytes;
      long expiryNs = expiryNs(bytes);
      if (expiryNs >= nowNs) {
        map.put(due, bytes, expiryNs);
      } else if (hasRowOpenedBy(due, expiryNs)) {
        map.put(due, bytes, Value.later(nowNs, Math.max(LEAST_RESPITE_NS, nowNs - expiryNs)));
      } else {
        map.remove(due);
      }
    }
    map.trim();
  }

  /** Puts off the expiry, and so the limit, of each mark that is live when timers get longer. */
  void prolong(long nowNs, long byNs) {
    map.walkChosen((_, bytes) -> expiryNs(bytes) >= nowNs, binding -> prolong(binding, byNs))
        .finish();
  }

  private void prolong(Binding binding, long byNs) {
    byte[] bytes = Objects.requireNonNull(map.get(binding));
    ByteReader in = new ByteReader(bytes, 0, bytes.length);
    long timeNs = in.readLong();
    long expiryNs = Value.later(readLater(timeNs, in), byNs);
    ByteWriter out = start(timeNs, expiryNs);
    out.writeRaw(bytes, in.skip(0), bytes.length - in.skip(0));
    map.put(binding, out.toArray(), expiryNs);
  }

  /** Removes some of the marks of whole bindings. */
  Chore removeIf(Predicate<Mark> goes) {
    return map.walkChosen(
        (key, bytes) -> key.mask() == fullMask && goes.test(decode(bytes)), map::remove);
  }

  private boolean hasRowOpenedBy(Binding binding, long timeNs) {
    List<Instance> old = new ArrayList<>(1);
    rows.forEachContaining(
        rule,
        binding,
        row -> {
          if (old.isEmpty() && row.story().openedNs() <= timeNs) {
            old.add(row);
          }
        });
    return !old.isEmpty();
  }

  private static ByteWriter start(long timeNs, long expiryNs) {
    ByteWriter out = new ByteWriter(48);
    out.writeLong(timeNs);
    writeLater(out, timeNs, expiryNs);
    return out;
  }

  private static void writeLater(ByteWriter out, long timeNs, long laterNs) {
    out.writeVarint(laterNs == Timer.NEVER ? 0 : laterNs - timeNs + 1);
  }

  private static long expiryNs(byte[] bytes) {
    ByteReader in = new ByteReader(bytes, 0, bytes.length);
    return readLater(in.readLong(), in);
  }

  private static long readLater(long timeNs, ByteReader in) {
    long lifeNs = in.readVarint();
    return lifeNs == 0 ? Timer.NEVER : timeNs + lifeNs - 1;
  }

  static Mark decode(byte[] bytes) {
    ByteReader in = new ByteReader(bytes, 0, bytes.length);
    long timeNs = in.readLong();
    long expiryNs = readLater(timeNs, in);
    long limitNs = readLater(expiryNs, in);
    return new Mark(
        timeNs,
        expiryNs,
        limitNs,
        timeNs - in.readVarint(),
        (int) in.readSigned(),
        in.readVarint(),
        readError(in));
  }

  /** Earlier releases stored none, so it is the largest that a source has by default. */
  private static long readError(ByteReader in) {
    return in.hasMore() ? in.readVarint() : LateNews.OTHERS_ERROR_NS;
  }

  SpillingMap map() {
    return map;
  }
}
