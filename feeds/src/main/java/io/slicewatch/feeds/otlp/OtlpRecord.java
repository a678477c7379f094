package io.slicewatch.feeds.otlp;

import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.Repeats;
import io.slicewatch.traces.TimeParser;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.relay.RelayBatch;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A log record or a span, as an event.
 *
 * @param id what it keeps when it is sent again
 * @param hasIdentity whether that was made from an ID or a number, and not from its content
 * @param sender the process that numbered it, or null if it has no number
 * @param startNs when that process says that it started, or 0
 */
record OtlpRecord(
    String type,
    RelayBatch.Entry entry,
    Repeats.Id id,
    boolean hasIdentity,
    @Nullable String sender,
    long sequence,
    long startNs) {
  /** The most that a record may take as JSON, and the size at which a batch is cut. */
  static final int MAX_BYTES = 256 << 10;

  static final String TYPE = "@event";

  /** Stands in the place of the causal tag, so the cluster cannot read a record that has it. */
  static final String UNUSABLE = "@unusable";

  static final TraceOptions LAYOUT =
      new TraceOptions(
          TYPE,
          "@time",
          TraceOptions.NO_COLUMN,
          UNUSABLE,
          TraceOptions.NO_COLUMN,
          TimeParser.Unit.NS,
          null,
          false,
          null);

  long timeNs() {
    return entry.timeNs();
  }

  /** Gives a record that is a gap for its type, unless no rule file declares that. */
  OtlpRecord asGap(String why) {
    byte[] json =
        ExactJson.MAPPER.writeValueAsBytes(
            ExactJson.MAPPER.createObjectNode().put(TYPE, type).put(UNUSABLE, why));
    return new OtlpRecord(
        type, new RelayBatch.Entry(timeNs(), json), id, hasIdentity, sender, sequence, startNs);
  }

  /** Names the record in a message. */
  String describe() {
    String number = sender == null ? "" : ", number " + sequence;
    return "'" + type + "' of " + Instant.EPOCH.plusNanos(timeNs()) + number;
  }
}
