package io.slicewatch.server.api;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.server.http.HttpFailure;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The verdict log, wherever its primary is. Each call blocks, and may fail with a 503. */
public interface VerdictLog {
  static VerdictLog of(ClusterAccess cluster) {
    return of(cluster, _ -> true);
  }

  /**
   * For work that moves with the primary. It stores a value only while this node is that, so one
   * that was paused or cut off cannot overwrite its successor's.
   */
  static VerdictLog forItsPrimary(ClusterAccess cluster) {
    return of(cluster, node -> node == cluster.node());
  }

  private static VerdictLog of(ClusterAccess cluster, IntPredicate mayStoreValues) {
    return new VerdictLog() {
      @Override
      public VerdictMessage.Page read(VerdictMessage.Read read) {
        return ask(read, read.waitNs(), VerdictMessage.Page.class);
      }

      @Override
      public long end() {
        return ask(new VerdictMessage.FindEnd(), 0, VerdictMessage.End.class).end();
      }

      @Override
      public long firstSince(long timeNs) {
        return ask(new VerdictMessage.PeekSince(timeNs), 0, VerdictMessage.Span.class).first();
      }

      @Override
      public byte @Nullable [] get(String key) {
        return ask(new VerdictMessage.Get(key), 0, VerdictMessage.Value.class).value();
      }

      @Override
      public void put(String key, byte @Nullable [] value) {
        Message put = new VerdictMessage.Put(key, value);
        cluster.askPrimary(LogChain.VERDICTS, mayStoreValues, put, 0, VerdictMessage.Value.class);
      }

      @Override
      public void publish(byte[] batch) {
        long number = ThreadLocalRandom.current().nextLong() >>> 1;
        ask(new VerdictMessage.Publish(number, batch), 0, VerdictMessage.Published.class);
      }

      private <T extends Message> T ask(Message message, long holdNs, Class<T> replyType) {
        return cluster.askPrimary(LogChain.VERDICTS, message, holdNs, replyType);
      }
    };
  }

  VerdictMessage.Page read(VerdictMessage.Read read);

  /** A cursor past every verdict that was stored before the call. */
  long end();

  /** A cursor before which every verdict is earlier than a time. */
  long firstSince(long timeNs);

  /** Reads one of the small values that are kept beside the verdicts. */
  byte @Nullable [] get(String key);

  /** Stores such a value on two disks, or removes it. */
  void put(String key, byte @Nullable [] value);

  /** Stores those of a batch's verdicts that it does not have. */
  void publish(byte[] batch);

  /** Sees a batch's present verdict, with the batch's cursor, and tells whether to go on. */
  interface Visitor {
    boolean visit(VerdictBatch batch, long cursor);
  }

  /** Shows a visitor the verdicts and endings from a time on that lie before a cursor, in order. */
  default void scanSince(long timeNs, long end, Visitor visitor) {
    for (long cursor = firstSince(timeNs); cursor < end; ) {
      VerdictMessage.Page page = read(VerdictMessage.Read.inOrder(cursor, 1 << 20, 0));
      for (int i = 0; i < page.batches().size() && page.offsets().get(i) < end; i++) {
        for (VerdictBatch batch = VerdictBatch.withEndings(page.batches().get(i)); batch.next(); ) {
          if (batch.timeNs() >= timeNs && !visitor.visit(batch, page.offsets().get(i))) {
            return;
          }
        }
      }
      if (page.next() <= cursor) {
        throw HttpFailure.unavailable("the verdict log was read from a deposed primary");
      }
      cursor = page.next();
    }
  }
}
