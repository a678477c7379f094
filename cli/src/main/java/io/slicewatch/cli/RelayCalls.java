package io.slicewatch.cli;

import io.slicewatch.feeds.Nodes;
import io.slicewatch.server.http.Answer;
import io.slicewatch.traces.relay.RelayBatch;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** Makes a relay's calls over HTTP. */
final class RelayCalls implements Nodes {
  /** A node that takes longer is paused or has lost its lane, so another is tried. */
  private static final int BATCH_TIMEOUT_MS = 1500;

  /**
   * A call of up to this size waits for no one node. Lanes wait only half a second for a promise,
   * and then pass the events of sources that they have not heard of yet.
   */
  private static final int SMALL_BYTES = 64 << 10;

  private static final int TIME_TIMEOUT_MS = 500;

  /** A node whose error is over this and still growing has lost touch with the others. */
  private static final long USUAL_ERROR_NS = 3_000_000;

  private final ClusterClient client;

  /** The client that reads the time, and whose node new logs start from. */
  private final ClusterClient first;

  private volatile long lastErrorNs = Long.MAX_VALUE;

  RelayCalls(ClusterClient client, ClusterClient first) {
    this.client = client;
    this.first = first;
  }

  static Nodes of(ClusterOption cluster) {
    // Every log keeps a connection, and Java would close all but five after each call.
    System.setProperty("http.maxConnections", "10000");
    ClusterClient client = cluster.client();
    return new RelayCalls(client, client);
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return new RelayCalls(client.forAnotherCaller(nodesOn), first);
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) throws IOException {
    int tried = client.node();
    RelayBatch.Receipt receipt =
        call("/v1/relay", batch.encode(), BATCH_TIMEOUT_MS, RelayBatch.Receipt.class);
    if (first.node() == tried) {
      // A node that takes no batches may still tell the time, and no new log should start there.
      first.turnTo(client.node());
    }
    return receipt;
  }

  @Override
  public RelayBatch.Time time() throws IOException {
    RelayBatch.Time time = call("/v1/time", null, TIME_TIMEOUT_MS, RelayBatch.Time.class);
    boolean isAdrift = time.errorNs() > Math.max(USUAL_ERROR_NS, lastErrorNs);
    lastErrorNs = isAdrift ? Long.MAX_VALUE : time.errorNs();
    if (isAdrift) {
      client.turnTo(client.node() + 1);
    }
    return time;
  }

  private <T> T call(String path, byte @Nullable [] body, int timeoutMs, Class<T> type)
      throws IOException {
    try {
      boolean isSmall = body == null || body.length <= SMALL_BYTES;
      return Answer.JSON.readValue(
          isSmall ? client.bytesSoon(path, body, timeoutMs) : client.bytes(path, body, timeoutMs),
          type);
    } catch (JacksonException e) {
      throw new IOException("what answers at --cluster is not a Slicewatch node", e);
    } catch (CommandFailure failure) {
      if (failure.exitStatus() == CommandFailure.UNFINISHED) {
        throw new IOException(failure.getMessage(), failure);
      }
      throw failure.isTooLarge() ? new TooLarge(String.valueOf(failure.getMessage())) : failure;
    }
  }
}
