package io.slicewatch.traces.relay;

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
 */
public record RelayedLog(
    String name,
    long incarnation,
    @Nullable List<String> types,
    @Nullable TraceOptions layout,
    long delayNs) {}
