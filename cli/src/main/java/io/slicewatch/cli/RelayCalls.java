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

  private static final int TIME_TIMEOUT_MS = 500;

  private final ClusterClient client;

  private RelayCalls(ClusterClient client) {
    this.client = client;
  }

  static Nodes of(ClusterOption cluster) {
    // Every log keeps a connection, and Java would close all but five after each call.
    System.setProperty("http.maxConnections", "10000");
    return new RelayCalls(cluster.client());
  }

  @Override
  public Nodes forLog(int nodesOn) {
    return new RelayCalls(client.forAnotherCaller(nodesOn));
  }

  @Override
  public RelayBatch.Receipt relay(RelayBatch batch) throws IOException {
    return call("/v1/relay", batch.encode(), BATCH_TIMEOUT_MS, RelayBatch.Receipt.class);
  }

  @Override
  public RelayBatch.Time time() throws IOException {
    return call("/v1/time", null, TIME_TIMEOUT_MS, RelayBatch.Time.class);
  }

  private <T> T call(String path, byte @Nullable [] body, int timeoutMs, Class<T> type)
      throws IOException {
    try {
      return Answer.JSON.readValue(client.bytes(path, body, timeoutMs), type);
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
