package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Violations that only a gap stands in the way of.
 *
 * <p>One that an open gap holds back waits as long as that takes. Behind a closed gap only a
 * dismissal can release it, so it waits for a day.
 */
final class HeldBack {
  private static final long WAIT_FOR_DISMISSAL_NS = 86_400_000_000_000L;
  private static final int OVERHEAD_BYTES = 450;

  private record Held(Binding binding, VerdictId id, long timeNs, Cause cause, byte[] verdict) {}

  private final BindingMap<Map<VerdictId, Held>> byBinding;
  private final Map<VerdictId, Held> oldestFirst = new LinkedHashMap<>();
  private final Timeline timeline;
  private final Room.Account account;

  HeldBack(int[] eventMasks, Timeline timeline, Room.Account account) {
    this.byBinding = new BindingMap<>(eventMasks);
    this.timeline = timeline;
    this.account = account;
  }

  /** Returns false if there is no room. */
  boolean hold(Binding binding, Verdict violation, Cause cause) {
    while (!oldestFirst.isEmpty()) {
      Held oldest = oldestFirst.values().iterator().next();
      if (!hasExpired(oldest, violation.timeNs())) {
        break;
      }
      remove(oldest);
    }
    if (account.is(Room.Pressure.FULL)) {
      return false;
    }
    add(new Held(binding, violation.id(), violation.timeNs(), cause, violation.toBytes()));
    return true;
  }

  /** Drops the violations that a late event may have prevented. */
  void forget(Binding event, long eventNs) {
    for (Binding binding : byBinding.containing(event)) {
      Map<VerdictId, Held> all = byBinding.get(binding);
      if (all != null) {
        all.values().stream().filter(held -> held.timeNs >= eventNs).toList().forEach(this::remove);
      }
    }
  }

  /** Lets a gap that was announced after its time hold back the violations from then on, too. */
  void alsoHoldFor(Cause lateNews) {
    for (Held held : take(each -> each.timeNs >= lateNews.fromNs())) {
      add(new Held(held.binding, held.id, held.timeNs, held.cause.join(lateNews), held.verdict));
    }
  }

  /** Call this before a dismissal, so that it releases only those that are still waiting. */
  void expire(long nowNs) {
    take(held -> hasExpired(held, nowNs));
  }

  /** Takes out the violations that no gap could have prevented after all. */
  List<Verdict> release() {
    return take(held -> !timeline.allows(held.cause)).stream()
        .map(held -> Verdict.fromBytes(held.verdict))
        .toList();
  }

  boolean isEmpty() {
    return oldestFirst.isEmpty();
  }

  private boolean hasExpired(Held held, long nowNs) {
    return nowNs - held.timeNs > WAIT_FOR_DISMISSAL_NS && timeline.closedAllows(held.cause);
  }

  private List<Held> take(Predicate<Held> test) {
    List<Held> taken = new ArrayList<>(oldestFirst.values());
    taken.removeIf(test.negate());
    taken.forEach(this::remove);
    return taken;
  }

  private void add(Held held) {
    if (oldestFirst.putIfAbsent(held.id, held) != null) {
      return;
    }
    Map<VerdictId, Held> all = byBinding.get(held.binding);
    if (all == null) {
      all = LinkedHashMap.newLinkedHashMap(1);
      byBinding.put(held.binding, all);
    }
    all.put(held.id, held);
    account.add(OVERHEAD_BYTES + held.verdict.length);
  }

  private void remove(Held held) {
    oldestFirst.remove(held.id);
    Map<VerdictId, Held> all = byBinding.get(held.binding);
    if (all != null && all.remove(held.id) != null && all.isEmpty()) {
      byBinding.remove(held.binding);
    }
    account.add(-OVERHEAD_BYTES - held.verdict.length);
  }

  void write(ByteWriter out, Predicate<Binding> isWanted) {
    DoubtCodec.writeAll(
        out,
        oldestFirst.values().stream().filter(held -> isWanted.test(held.binding)).toList(),
        (_, held) -> {
          DoubtCodec.writeBinding(out, held.binding);
          DoubtCodec.writeCause(out, held.cause);
          out.writeBytes(held.verdict);
        });
  }

  void read(ByteReader in, Predicate<Binding> isWanted) {
    for (int left = in.readCount(); left > 0; left--) {
      Binding binding = DoubtCodec.readBinding(in);
      Cause cause = DoubtCodec.readCause(in);
      byte[] encoded = in.readBytes();
      if (isWanted.test(binding)) {
        Verdict verdict = Verdict.fromBytes(encoded);
        add(new Held(binding, verdict.id(), verdict.timeNs(), cause, encoded));
      }
    }
  }
}
