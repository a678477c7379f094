package io.slicewatch.server.delivery;

import io.slicewatch.cluster.verdicts.BatchBuilder;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.engine.Verdict;
import io.slicewatch.server.api.VerdictLog;
import io.slicewatch.server.http.HttpFailure;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A verdict log in memory, whose cursors count batches. */
public final class MemoryLog implements VerdictLog {
  private static final int BATCHES_IN_A_PAGE = 100;

  public final List<byte[]> batches = Collections.synchronizedList(new ArrayList<>());

  /** So many reads will throw an error. */
  final AtomicInteger crashesLeft = new AtomicInteger();

  /** Stores wait until this is complete. */
  volatile CompletableFuture<Boolean> away = CompletableFuture.completedFuture(true);

  /** Stands for a node that is no longer the primary. */
  volatile boolean refusesValues;

  volatile long firstKept;
  volatile long lostEnd;
  private final Map<String, byte[]> values = new ConcurrentHashMap<>();

  public void store(Verdict... verdicts) {
    BatchBuilder batch = new BatchBuilder();
    List.of(verdicts).forEach(batch::add);
    batches.add(batch.take());
  }

  @Override
  public Page read(Read read) {
    if (crashesLeft.getAndDecrement() > 0) {
      throw new StackOverflowError();
    }
    long from = Math.max(read.cursor(), firstKept);
    long end = end();
    List<Long> offsets = LongStream.range(from, end).limit(BATCHES_IN_A_PAGE).boxed().toList();
    LockSupport.parkNanos(offsets.isEmpty() ? read.waitNs() : 0);
    List<byte[]> page = offsets.stream().map(offset -> batches.get(offset.intValue())).toList();
    long next = from + offsets.size();
    return new Page(from, next, end, page, offsets, next, firstKept, Map.of(), lostEnd);
  }

  @Override
  public void publish(byte[] batch) {
    batches.add(batch);
  }

  @Override
  public long firstSince(long timeNs) {
    for (int cursor = 0; cursor < batches.size(); cursor++) {
      for (VerdictBatch batch = VerdictBatch.withEndings(batches.get(cursor)); batch.next(); ) {
        if (batch.timeNs() >= timeNs) {
          return cursor;
        }
      }
    }
    return end();
  }

  @Override
  public long end() {
    return batches.size();
  }

  @Override
  public byte @Nullable [] get(String key) {
    return values.get(key);
  }

  @Override
  public void put(String key, byte @Nullable [] value) {
    away.join();
    if (refusesValues) {
      throw HttpFailure.unavailable("the log has moved");
    }
    values.compute(key, (_, _) -> value);
  }
}
