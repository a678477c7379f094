package io.slicewatch.feeds.kafka;

import io.slicewatch.traces.TraceOptions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What to read from Kafka, and how.
 *
 * @param group the consumer group that the operator has named, or null
 * @param clusterId gives the cluster's ID, once that answers
 * @param client settings of Kafka's client, such as its servers and their TLS
 * @param types the event types whose rules wait for the topics, or null for all
 * @param timeError how wrong the events' times may be, either way
 * @param maxDelay how long after its time a record may reach its partition. With {@code
 *     followsRecords}, how much earlier than one before it in its partition a record may be
 * @param followsRecords whether a partition promises only as far as its records' own times show,
 *     and so nothing while it is idle
 * @param fresh whether the records from before a partition's first start make no gap
 * @param oneProducer whether a partition's records without a source happened in its order
 * @param heartbeats the producers whose heartbeats are followed, each as TOPIC or TOPIC:KEY
 */
public record KafkaSettings(
    List<String> topics,
    @Nullable String group,
    Supplier<String> clusterId,
    Map<String, String> client,
    TraceOptions layout,
    @Nullable List<String> types,
    Duration timeError,
    Duration maxDelay,
    boolean followsRecords,
    boolean fresh,
    boolean oneProducer,
    TopicFormat format,
    List<String> heartbeats) {}
