package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.program.Timer;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The stored cases of one rule, as bytes, by binding and by the time that each is next due. */
final class CaseTable {
  /** About what the maps and objects around one case take. */
  private static final int OVERHEAD_BYTES = 220;

  private record Slot(long dueNs, Binding binding, byte[] bytes) {}

  private final BindingMap<Slot> slots;
  private final TreeSet<Slot> queue =
      new TreeSet<>(Comparator.comparingLong(Slot::dueNs).thenComparing(Slot::binding));
  private long bytes;

  CaseTable(int[] eventMasks) {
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
    put(new Slot(dueNs, doubt.binding, DoubtCodec.encode(doubt)));
  }

  private void put(Slot slot) {
    unlist(slots.put(slot.binding, slot));
    queue.add(slot);
    bytes += OVERHEAD_BYTES + slot.bytes.length;
  }

  void remove(Binding binding) {
    unlist(slots.remove(binding));
  }

  private void unlist(@Nullable Slot slot) {
    if (slot != null) {
      queue.remove(slot);
      bytes -= OVERHEAD_BYTES + slot.bytes.length;
    }
  }

  List<Binding> containing(Binding event) {
    return slots.containing(event);
  }

  List<Binding> bindings() {
    return slots.bindings();
  }

  long firstDueNs() {
    return queue.isEmpty() ? Timer.NEVER : queue.first().dueNs;
  }

  /** Returns the binding that is due first. Among equals, it has none of the others inside it. */
  Binding firstDue() {
    return queue.first().binding;
  }

  int size() {
    return slots.size();
  }

  long bytes() {
    return bytes;
  }

  void write(ByteWriter out, Predicate<Binding> isWanted) {
    DoubtCodec.writeAll(
        out,
        queue.stream().filter(slot -> isWanted.test(slot.binding)).toList(),
        (_, slot) -> {
          out.writeLong(slot.dueNs);
          DoubtCodec.writeBinding(out, slot.binding);
          out.writeBytes(slot.bytes);
        });
  }

  void read(ByteReader in, Predicate<Binding> isWanted) {
    DoubtCodec.readAll(in, _ -> new Slot(in.readLong(), DoubtCodec.readBinding(in), in.readBytes()))
        .stream()
        .filter(slot -> isWanted.test(slot.binding))
        .forEach(this::put);
  }
}
