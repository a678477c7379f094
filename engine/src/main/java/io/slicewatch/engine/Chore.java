package io.slicewatch.engine;

import java.util.Iterator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Work on any number of bindings, which can stop between two of them and go on later. */
public interface Chore {
  Chore DONE = _ -> true;

  /** Asks before each binding whether it may go on. Returns false if it has been told to stop. */
  boolean goOn(BooleanSupplier mayGoOn);

  default void finish() {
    goOn(() -> true);
  }

  /** Visits what an iterator gives. */
  static <T> Chore over(Iterator<T> items, Consumer<? super T> visitor) {
    return mayGoOn -> {
      while (items.hasNext() && mayGoOn.getAsBoolean()) {
        visitor.accept(items.next());
      }
      return !items.hasNext();
    };
  }

  /** A stage for {@link #inOrder} that cannot stop. */
  static Supplier<Chore> atOnce(Runnable work) {
    return () -> {
      work.run();
      return DONE;
    };
  }

  /** Does one stage after another. Each is made only once the last is done. */
  static Chore inOrder(Iterator<? extends Supplier<Chore>> stages) {
    return new Chore() {
      private Chore current = DONE;

      @Override
      public boolean goOn(BooleanSupplier mayGoOn) {
        while (current.goOn(mayGoOn)) {
          if (!stages.hasNext()) {
            current = DONE;
            return true;
          }
          current = stages.next().get();
        }
        return false;
      }
    };
  }

  /** Does this, and then makes and does another. */
  default Chore then(Supplier<Chore> next) {
    return equals(DONE)
        ? next.get()
        : inOrder(List.<Supplier<Chore>>of(() -> this, next).iterator());
  }
}
