package io.slicewatch.traces.relay;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.traces.TraceOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log that is kept outside the cluster, such as a Kafka partition. Rules wait for it as for a
 * source, and the cluster remembers how far it has been read.
 *
 * @param types the event types whose rules wait for it, or null for all
 * @param layout how records are laid out. It is null for the log of one Python or Node emitter:
 *     that is one source, whose tags are signed with {@code incarnation}, and it spells names as
 *     the rules do
 * @param delayNs how far the times of its records may be out of order
 * @param host the host that it ends with, or null if there is none
 * @param oneProducer true if the records without a source happened in the log's order
 * @param home logs with the same one share a lane. It must never change. Null stands for its name
 * @param followsRecords true if its writer may be any time behind, so that only the times that its
 *     records give show how far that has got, and not those at which they were written
 * @param hasOnlyItsTypes true if a record of any other type never counts. It is a gap if that is
 *     declared
 */
public record RelayedLog(
    String name,
    long incarnation,
    @Nullable List<String> types,
    @Nullable TraceOptions layout,
    long delayNs,
    @Nullable String host,
    @Nullable Boolean oneProducer,
    @Nullable String home,
    @Nullable Boolean followsRecords,
    @Nullable Boolean hasOnlyItsTypes) {
  /** A log whose lane goes by its name. */
  public RelayedLog(
      String name,
      long incarnation,
      @Nullable List<String> types,
      @Nullable TraceOptions layout,
      long delayNs,
      @Nullable String host,
      @Nullable Boolean oneProducer) {
    this(name, incarnation, types, layout, delayNs, host, oneProducer, null, null, null);
  }

  /** JSON can spell half of a character, which the cluster could not store and find again. */
  public RelayedLog {
    if (name != null) {
      name = new String(name.getBytes(UTF_8), UTF_8);
    }
  }
}
