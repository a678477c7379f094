package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Bindings whose every failure is inconclusive until an operator dismisses the drops that made it
 * so. They are looked up only when their row fails.
 */
final class Abandoned {
  private static final int OVERHEAD_BYTES = 240;

  private final Map<Binding, List<Stretch>> dropsByBinding = new HashMap<>();
  private final Room.Account account;

  Abandoned(Room.Account account) {
    this.account = account;
  }

  boolean isEmpty() {
    return dropsByBinding.isEmpty();
  }

  boolean has(Binding binding) {
    return dropsByBinding.containsKey(binding);
  }

  List<Stretch> drops(Binding binding) {
    return dropsByBinding.getOrDefault(binding, List.of());
  }

  void add(Binding binding, List<Stretch> drops) {
    List<Stretch> all = drops(binding);
    account.add(all.isEmpty() ? OVERHEAD_BYTES : 0);
    for (Stretch drop : drops) {
      all = Drops.with(all, drop);
    }
    dropsByBinding.put(binding, all);
  }

  void dismiss(long gapId) {
    int before = dropsByBinding.size();
    dropsByBinding.replaceAll((_, drops) -> Drops.without(drops, gapId));
    dropsByBinding.values().removeIf(List::isEmpty);
    account.add((long) OVERHEAD_BYTES * (dropsByBinding.size() - before));
  }

  void write(ByteWriter out, Predicate<Binding> isWanted) {
    DoubtCodec.writeAll(
        out,
        dropsByBinding.keySet().stream().filter(isWanted).toList(),
        (_, binding) -> {
          DoubtCodec.writeBinding(out, binding);
          DoubtCodec.writeAll(out, drops(binding), DoubtCodec::writeNotice);
        });
  }

  void read(ByteReader in, Predicate<Binding> isWanted) {
    for (int left = in.readCount(); left > 0; left--) {
      Binding binding = DoubtCodec.readBinding(in);
      List<Stretch> drops = DoubtCodec.readAll(in, DoubtCodec::readStretch);
      if (isWanted.test(binding)) {
        add(binding, drops);
      }
    }
  }
}
