package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.program.Timer;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The stored cases of one rule, as bytes, by binding and by the time that each is next due.
 *
 * <p>A case that is put off or removed keeps its old ticket in the queue, and is sorted out when
 * that comes up. A sorted set that moved it at once took a quarter of all the time spent on doubt.
 */
final class CaseTable {
  /** About what a slot, its ticket and its array's header take. */
  private static final int OVERHEAD_BYTES = 90;

  private static final class Slot {
    final Binding binding;
    byte[] bytes = {};
    long dueNs;

    /** The time of the slot's one valid ticket, which is never after {@link #dueNs}. */
    long ticketNs = Timer.NEVER;

    Slot(Binding binding) {
      this.binding = binding;
    }
  }

  private record Ticket(long timeNs, Slot slot) implements Comparable<Ticket> {
    @Override
    public int compareTo(Ticket other) {
      int byTime = Long.compare(timeNs, other.timeNs);
      return byTime != 0 ? byTime : slot.binding.compareTo(other.slot.binding);
    }

    boolean isVoid() {
      return slot.ticketNs != timeNs;
    }
  }

  private final BindingMap<Slot> slots;
  private final PriorityQueue<Ticket> queue = new PriorityQueue<>();
  private final Room.Account account;

  CaseTable(int[] eventMasks, Room.Account account) {
    this.account = account;
    this.slots = new BindingMap<>(eventMasks);
  }

  boolean has(Binding binding) {
    return slots.get(binding) != null;
  }

  /** Returns a copy of a case. Changes to it count once it is {@linkplain #put put} back. */
  @Nullable Case find(RuleShape shape, Binding binding) {
    Slot slot = slots.get(binding);
    return slot == null ? null : DoubtCodec.decode(shape, slot.binding, slot.bytes);
  }

  Case get(RuleShape shape, Binding binding) {
    return Objects.requireNonNull(find(shape, binding));
  }

  void put(Case doubt, long dueNs) {
    put(doubt.binding, DoubtCodec.encode(doubt), dueNs);
  }

  private void put(Binding binding, byte[] encoded, long dueNs) {
    Slot slot = slots.get(binding);
    if (slot == null) {
      slot = new Slot(binding);
      slots.put(binding, slot);
      account.add(OVERHEAD_BYTES + slots.overheadBytes(binding));
    }
    account.add(encoded.length - slot.bytes.length);
    slot.bytes = encoded;
    slot.dueNs = dueNs;
    if (dueNs < slot.ticketNs) {
      issueTicket(slot);
    }
  }

  private void issueTicket(Slot slot) {
    if (queue.size() > 2 * slots.size() + 64) {
      queue.removeIf(Ticket::isVoid);
    }
    slot.ticketNs = slot.dueNs;
    if (slot.dueNs != Timer.NEVER) {
      queue.add(new Ticket(slot.dueNs, slot));
    }
  }

  void remove(Binding binding) {
    Slot slot = slots.remove(binding);
    if (slot != null) {
      slot.ticketNs = Timer.NEVER;
      account.add(-OVERHEAD_BYTES - slots.overheadBytes(binding) - slot.bytes.length);
    }
  }

  /** Whether a case is stored for the part of a binding in a smaller mask. */
  boolean hasPart(Binding binding, int mask) {
    return slots.hasPart(binding, mask);
  }

  boolean hasContaining(Binding event) {
    return slots.hasContaining(event);
  }

  List<Binding> containing(Binding event) {
    return slots.containing(event);
  }

  List<Binding> bindings() {
    return slots.bindings();
  }

  /**
   * Returns the case that is due first, if that is by this time. Among equals, it has none of the
   * others inside it. It stays due until it is put back or removed.
   */
  @Nullable Binding firstDueBy(long timeNs) {
    while (!queue.isEmpty() && queue.element().timeNs <= timeNs) {
      Ticket first = queue.element();
      if (!first.isVoid() && first.slot.dueNs == first.timeNs) {
        return first.slot.binding;
      }
      if (!queue.remove().isVoid()) {
        issueTicket(first.slot);
      }
    }
    return null;
  }

  /** The time at which the case from {@link #firstDueBy} is due. */
  long firstDueNs() {
    return queue.element().timeNs;
  }

  int size() {
    return slots.size();
  }

  void write(ByteWriter out, Predicate<Binding> isWanted) {
    DoubtCodec.writeAll(
        out,
        slots.values().stream().filter(slot -> isWanted.test(slot.binding)).toList(),
        (_, slot) -> {
          DoubtCodec.writeBinding(out, slot.binding);
          out.writeBytes(slot.bytes);
          out.writeLong(slot.dueNs);
        });
  }

  void read(ByteReader in, Predicate<Binding> isWanted) {
    for (int left = in.readCount(); left > 0; left--) {
      Binding binding = DoubtCodec.readBinding(in);
      byte[] encoded = in.readBytes();
      long dueNs = in.readLong();
      if (isWanted.test(binding)) {
        put(binding, encoded, dueNs);
      }
    }
  }
}
