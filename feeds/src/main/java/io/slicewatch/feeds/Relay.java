package io.slicewatch.feeds;

import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends one log's batches, one at a time and through any fault, and logs what became gaps. */
public final class Relay {
  /** A batch is cut once it has this many bytes. */
  public static final int BATCH_BYTES = 1 << 20;

  /** How often a log without new records renews its promise. */
  public static final Duration PROMISE_EVERY = Duration.ofMillis(200);

  private static final Logger LOG = LoggerFactory.getLogger(Relay.class);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /** The types that the manual has senders use to show their progress. */
  private static final Set<String> SIGNS = Set.of("heartbeat", "slicewatch.close");

  private static final int MOST_NAMED_TYPES = 64;

  private interface Attempt<T> {
    T make() throws IOException;
  }

  private final Nodes nodes;
  private final RareWarning unreachable = new RareWarning(LOG);
  private final RareWarning malformed = new RareWarning(LOG);
  private final RareWarning refused = new RareWarning(LOG);
  private final Set<String> namedTypes = ConcurrentHashMap.newKeySet();
  private volatile boolean stopped;

  public Relay(Nodes nodes) {
    this.nodes = nodes;
  }

  /**
   * Returns the position that the next batch must start at. The batch was taken, now or before, if
   * that is its end.
   *
   * @param places says where in the log the record with an index is
   */
  public long send(RelayBatch batch, IntFunction<String> places) {
    return receiptOf(batch, places).position();
  }

  /** Does the same, and gives the whole answer. */
  public RelayBatch.Receipt receiptOf(RelayBatch batch, IntFunction<String> places) {
    String name = batch.header().log().name();
    RelayBatch.Receipt receipt = insist(name, () -> nodes.relay(batch));
    report(name, receipt, places);
    return receipt;
  }

  /**
   * Asks a node for a time that is later than all that has happened. This host's own clock may be
   * behind, as after a suspension.
   */
  public long latestNs() {
    RelayBatch.Time time = insist("this command", nodes::time);
    return time.timeNs() + time.errorNs();
  }

  /** Asks a node for a time that is earlier than all that has yet to happen. */
  public long earliestNs() {
    RelayBatch.Time time = insist("this command", nodes::time);
    return time.timeNs() - time.errorNs();
  }

  /** The loss of records up to the present, whose times have an error. */
  public RelayBatch.Loss lossUntilNow(long fromNs, long errorNs) {
    return RelayBatch.Loss.since(RelayBatch.Cause.LATE, fromNs, latestNs() + errorNs);
  }

  /** The same for all records since the log's last promise. */
  public RelayBatch.Loss lossSinceThePromise(long errorNs) {
    return RelayBatch.Loss.sinceThePromise(RelayBatch.Cause.LATE, latestNs() + errorNs);
  }

  private <T> T insist(String name, Attempt<T> attempt) {
    while (!stopped) {
      try {
        return attempt.make();
      } catch (IOException e) {
        unreachable.warn(name + " is waiting for the cluster: " + e.getMessage());
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
    throw new CancellationException();
  }

  /** Gives the position and the bookmark that the cluster has for a log. */
  public RelayBatch.Receipt ask(RelayedLog log) {
    long none = RelayBatch.NO_POSITION;
    RelayBatch.Header header = new RelayBatch.Header(log, none, none, 0, 0, 0, List.of(), false);
    return receiptOf(new RelayBatch(header, List.of()), _ -> "");
  }

  /** Makes {@link #send} give up. */
  public void stop() {
    stopped = true;
  }

  public boolean isStopped() {
    return stopped;
  }

  private void report(String name, RelayBatch.Receipt receipt, IntFunction<String> places) {
    if (receipt.malformed() > 0) {
      malformed.warn(
          "%s has bad records, which are gaps: %d in one batch, first %s: %s"
              .formatted(
                  name,
                  receipt.malformed(),
                  places.apply(receipt.firstMalformed()),
                  receipt.problem()));
    }
    if (receipt.refused() > 0) {
      refused.warn(
          "%s has events that are late or over 1 s in the future, which are gaps: %d in one batch"
              .formatted(name, receipt.refused()));
    }
    List<String> types = newlyIgnored(receipt);
    if (!types.isEmpty()) {
      String list = String.join("', '", types).replaceAll("\\p{Cc}+", " ");
      LOG.info("{} has records that are ignored, since no rule file declares '{}'", name, list);
    }
  }

  /** A healthy log may have undeclared types, so each is named once and is no warning. */
  List<String> newlyIgnored(RelayBatch.Receipt receipt) {
    List<String> types = new ArrayList<>();
    for (String type : Objects.requireNonNullElse(receipt.undeclared(), Set.<String>of())) {
      if (!SIGNS.contains(type) && namedTypes.size() < MOST_NAMED_TYPES && namedTypes.add(type)) {
        types.add(type);
      }
    }
    return types;
  }
}
