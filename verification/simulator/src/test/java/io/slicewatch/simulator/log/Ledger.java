package io.slicewatch.simulator.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.log.LogOwner;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The one true history of a log, which every owner that it makes is held to. */
final class Ledger {
  private final List<byte[]> entries = new ArrayList<>();
  private final List<Long> hashes = new ArrayList<>(List.of(0L));
  private @Nullable Log leading;
  private int terms;
  private int headBytes = Long.BYTES;

  /** Large heads are saved less often. */
  void growHeads(int bytes) {
    headBytes = bytes;
  }

  /** How many owners have led. */
  int terms() {
    return terms;
  }

  int size() {
    return entries.size();
  }

  LogOwner newOwner(Context context) {
    return new Writer(context);
  }

  /**
   * Reads the log through the primary that committed last, and tells whether all of it came back.
   */
  boolean readsBack(SimulatedWorld world, long from) {
    long end = size();
    AtomicLong next = new AtomicLong(from);
    for (int attempt = 0; attempt < 200 && next.get() < end; attempt++) {
      long offset = next.get();
      Objects.requireNonNull(leading)
          .read(
              offset,
              1 << 20,
              read -> {
                for (int i = 0; i < read.size(); i++) {
                  assertThat(read.get(i)).isEqualTo(entries.get((int) offset + i));
                }
                next.accumulateAndGet(offset + read.size(), Math::max);
              });
      world.runUntil(() -> next.get() > offset, Duration.ofMillis(200));
    }
    return next.get() >= end;
  }

  private final class Writer implements LogOwner {
    private final Context context;
    private long hash;
    private @Nullable Log own;
    private Context.@Nullable Timer ticker;

    Writer(Context context) {
      this.context = context;
    }

    @Override
    public void restore(byte[] head) {
      hash = ByteBuffer.wrap(head).getLong();
    }

    @Override
    public void apply(long offset, byte[] entry) {
      hash = 31 * hash + Arrays.hashCode(entry);
      if (offset == entries.size()) {
        leading = own;
        entries.add(entry);
        hashes.add(hash);
      }
      assertThat(hash)
          .as("the state after offset %d", offset)
          .isEqualTo(hashes.get((int) offset + 1));
    }

    @Override
    public byte[] head() {
      return ByteBuffer.allocate(headBytes).putLong(hash).array();
    }

    @Override
    public void lead(Log log) {
      own = log;
      terms++;
      ticker =
          context.every(
              MILLISECONDS.toNanos(20),
              () -> {
                boolean large = context.random().nextInt(200) == 0;
                byte[] entry = new byte[large ? 20_000 : context.random().nextInt(1, 100)];
                context.random().nextBytes(entry);
                log.append(entry);
              });
    }

    @Override
    public void receive(Address from, Message message) {}

    @Override
    public void resign() {
      Optional.ofNullable(ticker).ifPresent(Context.Timer::cancel);
    }
  }
}
