package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Chore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes the part of a parent's event, or of a notice, that visits many bindings. That is done at
 * once, unless the engine has asked to {@link #collect} it and do it in turns.
 *
 * <p>So whatever follows a call of {@link #add}, and depends on that work, must be added too.
 */
final class Chores {
  private @Nullable List<Supplier<Chore>> collected;

  void add(Supplier<Chore> work) {
    if (collected == null) {
      work.get().finish();
    } else {
      collected.add(work);
    }
  }

  /** Makes a call, and returns what it has left to do. */
  Chore collect(Runnable call) {
    List<Supplier<Chore>> work = new ArrayList<>();
    collected = work;
    try {
      call.run();
    } finally {
      collected = null;
    }
    return work.isEmpty() ? Chore.DONE : Chore.inOrder(work.iterator());
  }
}
