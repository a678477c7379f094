package io.slicewatch.cli;

import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.server.http.Answer;
import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;

/** Makes a relay's calls over HTTP. */
final class RelayCalls implements Nodes {
  /**
   * How long one node is waited for.
   *
   * @param leastMoment before a reading of the time or a log's first batch goes to another node
   *     too. It is twice the last reading's time, if that is longer
   * @param batchMs before a batch's node is given up
   * @param timeMs the same for a reading
   */
  record Patience(Duration leastMoment, int batchMs, int timeMs) {}

  /**
   * Lanes pass a source that they have not heard of after 0.3 s. A node that takes longer than this
   * over a batch is paused, or has lost its lane.
   */
  private static final Patience USUAL = new Patience(Duration.ofMillis(100), 1500, 500);

  /** A node whose error is over this and still growing has lost touch with the others. */
  private static final long USUAL_ERROR_NS = 3_000_000;

  /** A node of 0.3.0 would compare IDs whatever their version, and does not have this path. */
  private static final String PATH_FOR_IDS = "/v1/relay/ids";

  private final ClusterClient client;
  private final Patience patience;

  /** The client that reads the time, and whose node new logs start from. */
  private final ClusterClient first;

  /** How long the last reading took. All logs share it. */
  private final AtomicLong readingNs;

  private volatile long lastErrorNs = Long.MAX_VALUE;
  private volatile boolean hasRelayed;

  RelayCalls(ClusterClient client, Patience patience) {
    this(client, patience, client, new AtomicLong());
  }

  private RelayCalls(
      ClusterClient client, Patience patience, ClusterClient first, AtomicLong readingNs) {
    this.patience = patience;
    this.client = client;
    this.first = first;
    this.readingNs = readingNs;
  }

  static Nodes of(ClusterOption cluster) {
    // Every log keeps a connection, and Java would close all but five after each call.
    System.setProperty("http.maxConnections", "10000");
    return new RelayCalls(cluster.client(), USUAL);
  }

  /** Waits for as long as no node answers. */
  static <T> T awaitAnswer(Supplier<T> ask) {
    RareWarning down = new RareWarning(LoggerFactory.getLogger(RelayCalls.class));
    while (true) {
      try {
        return ask.get();
      } catch (CommandFailure failure) {
        if (failure.exitStatus() != CommandFailure.UNFINISHED) {
          throw failure;
        }
        down.warn("waiting for the cluster: " + failure.getMessage());
        LockSupport.parkNanos(USUAL.leastMoment.toNanos());
      }
    }
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return new RelayCalls(client.forAnotherCaller(nodesOn), patience, first, readingNs);
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) throws IOException {
    int tried = client.node();
    RelayBatch.Receipt receipt =
        call(
            (batch.header().ids() == null ? "/v1/relay" : PATH_FOR_IDS) + "?undeclared=true",
            batch.encode(),
            patience.batchMs,
            !hasRelayed,
            RelayBatch.Receipt.class);
    hasRelayed = true;
    if (first.node() == tried) {
      // A node that takes no batches may still tell the time, and no new log should start there.
      first.turnTo(client.node());
    }
    return receipt;
  }

  @Override
  public RelayBatch.Time time() throws IOException {
    long askedNs = System.nanoTime();
    RelayBatch.Time time = call("/v1/time", null, patience.timeMs, true, RelayBatch.Time.class);
    readingNs.set(System.nanoTime() - askedNs);
    boolean isAdrift = time.errorNs() > Math.max(USUAL_ERROR_NS, lastErrorNs);
    lastErrorNs = isAdrift ? Long.MAX_VALUE : time.errorNs();
    if (isAdrift) {
      client.turnTo(client.node() + 1);
    }
    return time;
  }

  private <T> T call(
      String path, byte @Nullable [] body, int timeoutMs, boolean isUrgent, Class<T> type)
      throws IOException {
    try {
      Duration moment =
          Duration.ofNanos(Math.max(patience.leastMoment.toNanos(), 2 * readingNs.get()));
      return Answer.JSON.readValue(
          isUrgent
              ? client.bytesSoon(path, body, timeoutMs, moment)
              : client.bytes(path, body, timeoutMs),
          type);
    } catch (JacksonException e) {
      throw new IOException("what answers at --cluster is not a Slicewatch node", e);
    } catch (CommandFailure failure) {
      if (failure.exitStatus() == CommandFailure.UNFINISHED) {
        throw new IOException(failure.getMessage(), failure);
      } else if (failure.isNotFound() && path.startsWith(PATH_FOR_IDS)) {
        client.turnTo(client.node() + 1);
        throw new IOException(
            "a node runs an older release than this receiver, so a retry could count twice. Upgrade every node, or run a receiver of their release",
            failure);
      }
      throw failure.isTooLarge() ? new TooLarge(String.valueOf(failure.getMessage())) : failure;
    }
  }
}
