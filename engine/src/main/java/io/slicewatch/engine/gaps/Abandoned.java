package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Chore;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.Timer;
import java.util.List;
import java.util.function.Predicate;

/**
 * Bindings whose every failure is inconclusive until an operator dismisses the drops that made it
 * so. They are looked up only when their row fails, and at further drops.
 */
final class Abandoned {
  private final SpillingMap dropsByBinding;

  Abandoned(SpillingMap dropsByBinding) {
    this.dropsByBinding = dropsByBinding;
  }

  boolean isEmpty() {
    return dropsByBinding.size() == 0;
  }

  boolean has(Binding binding) {
    return dropsByBinding.has(binding);
  }

  List<Stretch> drops(Binding binding) {
    byte[] bytes = dropsByBinding.get(binding);
    return bytes == null ? List.of() : decode(bytes);
  }

  void add(Binding binding, Stretch drop) {
    add(binding, drops(binding), drop);
  }

  /** Adds a drop to a binding only if that is here already, and tells whether it is. */
  boolean addIfListed(Binding binding, Stretch drop) {
    List<Stretch> before = drops(binding);
    if (!before.isEmpty()) {
      add(binding, before, drop);
    }
    return !before.isEmpty();
  }

  private void add(Binding binding, List<Stretch> before, Stretch drop) {
    List<Stretch> after = Drops.with(before, drop);
    if (!after.equals(before)) {
      put(binding, after);
    }
  }

  Chore dismiss(Predicate<Stretch> covered) {
    return dropsByBinding
        .walkChosen((_, _) -> true, binding -> put(binding, Drops.without(drops(binding), covered)))
        .then(Chore.atOnce(dropsByBinding::trim));
  }

  void clear() {
    dropsByBinding.clear();
  }

  private void put(Binding binding, List<Stretch> drops) {
    if (drops.isEmpty()) {
      dropsByBinding.remove(binding);
    } else {
      ByteWriter out = new ByteWriter(256);
      out.writeAll(drops, DoubtCodec::writeNotice);
      dropsByBinding.put(binding, out.toArray(), Timer.NEVER);
    }
  }

  private static List<Stretch> decode(byte[] bytes) {
    return new ByteReader(bytes, 0, bytes.length).readAll(DoubtCodec::readStretch);
  }

  SpillingMap map() {
    return dropsByBinding;
  }

  /** Reads a snapshot of format 1 or 2. */
  void read(ByteReader in, Predicate<Binding> isWanted) {
    for (int left = in.readCount(); left > 0; left--) {
      Binding binding = DoubtCodec.readBinding(in);
      List<Stretch> drops = in.readAll(DoubtCodec::readStretch);
      if (isWanted.test(binding)) {
        put(binding, drops);
      }
    }
  }
}
