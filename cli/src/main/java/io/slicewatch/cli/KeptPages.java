package io.slicewatch.cli;

import io.slicewatch.cluster.kept.EventKeeper;
import io.slicewatch.cluster.kept.KeptFile;
import io.slicewatch.cluster.kept.Playback;
import io.slicewatch.server.http.Answer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Fetches kept events from a cluster at a limited rate, one page ahead in each lane. */
final class KeptPages implements Playback.Pages {
  static final int TIMEOUT_MS = 15_000;

  private record Ahead(EventKeeper.Read read, CompletableFuture<byte[]> page) {}

  private final ClusterClient client;
  private final long bytesPerSecond;
  private final Map<Integer, Ahead> aheadByLane = new HashMap<>();
  private final Set<Integer> lostNodes = new HashSet<>();
  private long dueNs = System.nanoTime();

  KeptPages(ClusterClient client, long bytesPerSecond) {
    this.client = client;
    this.bytesPerSecond = bytesPerSecond;
  }

  static void noteSilent(int node) {
    TraceFileOptions.note(
        "node " + node + " is not answering, so only the others' copies are read");
  }

  @Override
  public byte[] read(KeptFile file, long position) {
    if (lostNodes.contains(file.node())) {
      return new byte[0];
    }
    EventKeeper.Read read = new EventKeeper.Read(file, position);
    Ahead ahead = aheadByLane.remove(file.lane());
    byte[] page = await(ahead != null && ahead.read.equals(read) ? ahead : fetch(read));
    long nowNs = System.nanoTime();
    dueNs =
        Math.max(dueNs, nowNs - TimeUnit.MILLISECONDS.toNanos(100))
            + TimeUnit.SECONDS.toNanos(page.length) / bytesPerSecond;
    LockSupport.parkNanos(dueNs - nowNs);
    if (page.length == EventKeeper.PAGE_BYTES) {
      aheadByLane.put(file.lane(), fetch(new EventKeeper.Read(file, position + page.length)));
    }
    return page;
  }

  private Ahead fetch(EventKeeper.Read read) {
    byte[] body = Answer.JSON.writeValueAsBytes(read);
    ClusterClient caller = client.forAnotherCaller(0);
    return new Ahead(
        read,
        CompletableFuture.supplyAsync(
            () -> {
              byte[] page = caller.bytes("/v1/kept-events/read", body, TIMEOUT_MS);
              client.turnTo(caller.node());
              return page;
            },
            Thread::startVirtualThread));
  }

  private byte[] await(Ahead asked) {
    try {
      return asked.page.join();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof CommandFailure failure)) {
        throw e;
      } else if (failure.exitStatus() != CommandFailure.UNFINISHED) {
        throw failure;
      }
      lostNodes.add(asked.read.file().node());
      noteSilent(asked.read.file().node());
      return new byte[0];
    }
  }
}
