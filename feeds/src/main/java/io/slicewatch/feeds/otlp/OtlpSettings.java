package io.slicewatch.feeds.otlp;

import io.slicewatch.traces.relay.RelayedLog;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to receive OTLP.
 *
 * @param name the receiver's own source
 * @param token what senders must give as their bearer token, or null
 * @param types the event types whose rules wait for the receiver
 * @param timeError how wrong the records' times may be, either way
 * @param hasWholeSeconds whether they may also be cut to the second
 * @param maxDelay how long after its time a record may arrive
 * @param isNumbered whether senders number their records, so that a missing one shows
 */
public record OtlpSettings(
    String name,
    InetSocketAddress address,
    @Nullable String token,
    List<String> types,
    Duration timeError,
    boolean hasWholeSeconds,
    Duration maxDelay,
    boolean isNumbered) {
  // The cluster keeps positions under these incarnations, so they may never change.
  private static final long RECEIVER = 1;
  private static final long SENDER = 2;

  /** A receiver holds rules for a sender that it has not met yet only in its own lane. */
  private static final String HOME = "otlp";

  RelayedLog receiverLog() {
    return log(name, RECEIVER);
  }

  RelayedLog logOf(String sender) {
    return log(sender, SENDER);
  }

  private RelayedLog log(String source, long incarnation) {
    return new RelayedLog(
        source,
        incarnation,
        types,
        OtlpRecord.LAYOUT,
        maxDelay.toNanos(),
        null,
        incarnation == SENDER,
        HOME,
        null,
        true);
  }
}
