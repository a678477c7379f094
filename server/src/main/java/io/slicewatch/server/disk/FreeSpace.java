package io.slicewatch.server.disk;

import io.slicewatch.cluster.clock.ClockMemory;
import io.slicewatch.cluster.control.consensus.Consensus;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * The free space of a disk, whose end is kept for the controller. Only its decisions free room, by
 * trimming logs and dropping copies, so to every other file the disk is full that much earlier.
 */
final class FreeSpace {
  static final long CONTROLLERS_BYTES = 32L << 20;

  private static final long READING_AGE_NS = 500_000_000;

  private final LongSupplier system;
  private final AtomicLong readNs = new AtomicLong(System.nanoTime());

  /** The last reading, less all that has been written since. */
  private final AtomicLong bytes = new AtomicLong();

  /** {@code system} asks the file system, and may block. */
  FreeSpace(LongSupplier system) {
    this.system = system;
    read();
  }

  /** Answers at once, and has one of some threads take a new reading if it is time for that. */
  long bytes(Executor threads) {
    long lastNs = readNs.get();
    long nowNs = System.nanoTime();
    if (nowNs - lastNs > READING_AGE_NS && readNs.compareAndSet(lastNs, nowNs)) {
      threads.execute(this::read);
    }
    return Math.max(0, bytes.get());
  }

  /** Counts bytes that are about to be written to a file, or says that they do not fit. */
  boolean take(String path, long length) {
    if (bytes.get() - length < 2 * CONTROLLERS_BYTES) {
      read();
    }
    boolean fits =
        bytes.get() - length >= CONTROLLERS_BYTES
            || path.startsWith(Consensus.FOLDER + "/")
            || path.equals(ClockMemory.PATH);
    bytes.addAndGet(fits ? -length : 0);
    return fits;
  }

  private void read() {
    bytes.set(system.getAsLong());
  }
}
