package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Violations that only a gap stands in the way of.
 *
 * <p>One that an open gap holds back waits as long as that takes. Behind a closed gap only a
 * dismissal can release it, so it waits for a day from the gap's end, or from its own time if that
 * is later. Each is kept under its binding, with its ID as one more key.
 */
final class HeldBack {
  private static final long WAIT_FOR_DISMISSAL_NS = 86_400_000_000_000L;
  private static final int ID_PARAMETER = 1 << Rule.MAX_PARAMETERS;

  private record Held(Binding key, long timeNs, Cause cause) {
    /** No later event can have prevented it. Its cause reaches as far as its error bounds do. */
    long latestNs() {
      return Math.clamp(cause.untilNs(), timeNs, Value.later(timeNs, Edges.MOST_OVERHANG_NS));
    }
  }

  private final BindingMap map;
  private final Timeline timeline;

  /**
   * Makes an empty list, given the masks of all the rule's events.
   *
   * @param isUncut whether all of a binding is in this shard. The others stay out of the digest: a
   *     split copies their violations to both sides, though each would have been made on one
   */
  HeldBack(Room room, Program program, int[] masks, Timeline timeline, Predicate<Binding> isUncut) {
    this.map =
        new BindingMap(
            room,
            program,
            masks,
            (key, value, dueNs) -> isUncut.test(bindingIn(key)) ? fingerprint(value, dueNs) : 0);
    this.timeline = timeline;
  }

  void hold(Binding binding, Verdict violation, Cause cause) {
    ByteWriter keys = new ByteWriter(64);
    byte[] id = Keys.pack(violation.id().toString());
    keys.writeRaw(binding.keys(), 0, binding.keys().length);
    keys.writeRaw(id, 0, id.length);
    Binding key = new Binding(binding.mask() | ID_PARAMETER, keys.toArray());
    put(new Held(key, violation.timeNs(), cause), violation.toBytes(), violation.timeNs());
  }

  /** Drops the violations that a late event may have prevented. */
  void forget(Binding event, long eventNs) {
    for (Binding key : map.containing(event)) {
      if (head(key, value(key)).latestNs() >= eventNs) {
        map.remove(key);
      }
    }
  }

  /** Lets a gap that was announced after its time hold back the violations from then on, too. */
  void alsoHoldFor(Cause lateNews) {
    for (Held held : select(each -> each.latestNs() >= lateNews.fromNs())) {
      Held wider = new Held(held.key, held.timeNs, held.cause.join(lateNews));
      put(wider, verdictBytes(value(held.key)), held.timeNs);
    }
  }

  /** Call this before a dismissal, so that it releases only those that are still waiting. */
  void expire(long nowNs) {
    select(held -> hasExpired(held, nowNs)).forEach(held -> map.remove(held.key));
  }

  /** Frees some of those that have expired. */
  void tidy(long nowNs) {
    for (Binding key = map.firstDueBy(nowNs); key != null; key = map.firstDueBy(nowNs)) {
      Held held = head(key, value(key));
      if (hasExpired(held, nowNs)) {
        map.remove(key);
      } else {
        put(held, verdictBytes(value(key)), nowNs);
      }
    }
    map.trim();
  }

  /** Takes out the violations that no gap could have prevented after all, oldest first. */
  void release(RuleShape shape, Predicate<Cause> isStillHeld, VerdictSink sink) {
    for (Held held :
        select(each ->
            (!timeline.allows(each.cause) || timeline.spares(each.timeNs, each.cause, shape))
                && !isStillHeld.test(each.cause))) {
      Verdict violation = Verdict.fromBytes(verdictBytes(value(held.key)));
      map.remove(held.key);
      sink.accept(violation);
    }
    map.trim();
  }

  /**
   * The key has the violation's ID. One that has waited its day is left out, since twins free those
   * at different times.
   */
  private static int fingerprint(byte[] value, long dueNs) {
    long timeNs = new ByteReader(value, 0, value.length).readLong();
    return dueNs == Value.later(timeNs, WAIT_FOR_DISMISSAL_NS + 1) ? 1 : 0;
  }

  boolean isEmpty() {
    return map.size() == 0;
  }

  /** Returns the binding in a key of this map or of any other. */
  static Binding bindingIn(Binding key) {
    return key.project(~ID_PARAMETER);
  }

  private boolean hasExpired(Held held, long nowNs) {
    long closedNs = timeline.lastClosedNs(held.cause);
    return closedNs != Long.MIN_VALUE
        && nowNs - Math.max(held.timeNs, closedNs) > WAIT_FOR_DISMISSAL_NS;
  }

  /** Those that pass a test, oldest first. The caller must take them all, once. */
  private Iterable<Held> select(Predicate<Held> test) {
    Stream<Binding> keys =
        map.choose((key, value) -> {
          Held held = head(key, value);
          return test.test(held) ? held.timeNs : BindingMap.UNCHOSEN;
        });
    Iterator<Held> each = keys.map(key -> head(key, value(key))).iterator();
    return () -> each;
  }

  private void put(Held held, byte[] verdict, long waitFromNs) {
    ByteWriter out = new ByteWriter(verdict.length + 48);
    out.writeLong(held.timeNs);
    DoubtCodec.writeCause(out, held.cause);
    out.writeBytes(verdict);
    map.put(held.key, out.toArray(), Value.later(waitFromNs, WAIT_FOR_DISMISSAL_NS + 1));
  }

  private byte[] value(Binding key) {
    return Objects.requireNonNull(map.get(key));
  }

  private static Held head(Binding key, byte[] value) {
    ByteReader in = new ByteReader(value, 0, value.length);
    return new Held(key, in.readLong(), DoubtCodec.readCause(in));
  }

  private static byte[] verdictBytes(byte[] value) {
    ByteReader in = new ByteReader(value, Long.BYTES, value.length - Long.BYTES);
    DoubtCodec.readCause(in);
    return in.readBytes();
  }

  BindingMap map() {
    return map;
  }

  /** Reads a snapshot of format 1 or 2. */
  void read(ByteReader in, Predicate<Binding> isWanted) {
    for (int left = in.readCount(); left > 0; left--) {
      Binding binding = DoubtCodec.readBinding(in);
      Cause cause = DoubtCodec.readCause(in);
      byte[] encoded = in.readBytes();
      if (isWanted.test(binding)) {
        hold(binding, Verdict.fromBytes(encoded), cause);
      }
    }
  }
}
