package io.slicewatch.feeds.clients;

import io.slicewatch.feeds.ClusterTimes;
import io.slicewatch.feeds.Relay;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;

/** Relays one emitter's log until the emitter has ended, and then closes its source. */
final class ClientRelay {
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private final ClientFolder folder;
  private final Relay relay;
  private final ClusterTimes times;
  private final RelayedLog log;
  private final boolean isFromEarlierBoot;
  private BatchDraft.Settled settled = BatchDraft.Settled.NOTHING;
  private long position;
  private boolean watched;

  /** What a batch left to do. */
  private enum Next {
    SEND_MORE,
    WAIT,
    END
  }

  ClientRelay(ClientFolder folder, Relay relay, ClusterTimes times) throws IOException {
    ClientFolder.Header header = folder.header();
    if (header.version() != ClientFolder.VERSION) {
      throw new IOException("its emitter is of a newer version than this agent");
    }
    this.folder = folder;
    this.relay = relay;
    this.times = times;
    long incarnation = HexFormat.fromHexDigitsToLong(header.incarnation());
    String host = Files.readString(HOST_NAME).strip();
    this.log = new RelayedLog(header.source(), incarnation, header.events(), null, 0, host, null);
    this.isFromEarlierBoot = !Files.readString(BOOT_ID).strip().equals(header.boot());
    // If an earlier agent got further, the cluster answers with its position.
    this.position = folder.firstPosition();
  }

  /** Returns the source's name, once it is closed. */
  String run() throws IOException, InterruptedException {
    try (Pulse pulse = new Pulse(folder.path().resolve("alive"))) {
      for (Next next = Next.SEND_MORE; next != Next.END; ) {
        long startNs = System.nanoTime();
        next = sendBatch(pulse.hasEnded());
        if (next == Next.WAIT) {
          Thread.sleep(Relay.PROMISE_EVERY.minus(Duration.ofNanos(System.nanoTime() - startNs)));
        }
      }
    }
    folder.delete();
    return log.name();
  }

  /**
   * The order of reading matters. Whatever the emitter did before {@code beforeNs} is then in the
   * drops or in the lines, since it writes its drops as a line before it starts on new ones.
   */
  private Next sendBatch(boolean hasEnded) throws IOException, InterruptedException {
    long beforeNs = System.nanoTime();
    ClientFolder.Drops drops = folder.latestDrops();
    ClientFolder.Lines read =
        isFromEarlierBoot
            ? new ClientFolder.Lines(List.of(), position, true)
            : folder.read(position);
    long afterNs = System.nanoTime();
    if (isFromEarlierBoot || !read.lines().isEmpty() || drops.lastNs() > settled.droppedUntilNs()) {
      times.awaitReadingAfter(afterNs);
    }

    BatchDraft draft = new BatchDraft(times.readings(), settled, afterNs);
    int taken = 0;
    while (taken < read.lines().size() && draft.add(read.lines().get(taken))) {
      taken++;
    }
    boolean tookAll = taken == read.lines().size();
    boolean isEnd = tookAll && read.isEnd();
    if (isFromEarlierBoot) {
      draft.loseAll();
    } else if (isEnd) {
      draft.addDrops(drops);
      draft.endedAt(beforeNs);
    }
    long next = tookAll ? read.next() : read.lines().get(taken - 1).next();
    BatchDraft.Settled after = draft.settled();
    RelayBatch batch = draft.toBatch(log, position, next, after.promiseNs(), isEnd && hasEnded);
    if (!send(batch, after) || !isEnd) {
      return Next.SEND_MORE;
    }
    return hasEnded ? Next.END : Next.WAIT;
  }

  private boolean send(RelayBatch batch, BatchDraft.Settled after) throws IOException {
    position = relay.send(batch, index -> "number " + (index + 1));
    folder.trim(position);
    if (position != batch.header().next()) {
      return false;
    }
    settled = after;
    if (!watched) {
      folder.markWatched();
      watched = true;
    }
    return true;
  }
}
