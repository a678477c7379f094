package io.slicewatch.peer;

import java.io.Serial;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.api.common.serialization.SimpleStringSchema;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;

/** The Flink process: one task manager, state on the heap, and checkpoints to the local disk. */
public final class FlinkJob {
  private FlinkJob() {}

  /**
   * Takes the brokers, a folder, the sources, the partitions, the parallelism and the checkpoint
   * interval.
   */
  public static void main(String[] args) throws Exception {
    String brokers = args[0];
    int sources = Integer.parseInt(args[2]);
    int partitions = Integer.parseInt(args[3]);
    Map<String, String> settings = new HashMap<>();
    settings.put("parallelism.default", args[4]);
    settings.put("pipeline.object-reuse", "true");
    settings.put("pipeline.generic-types", "false");
    settings.put("pipeline.auto-watermark-interval", "200ms");
    settings.put("execution.checkpointing.interval", args[5] + "s");
    settings.put("execution.checkpointing.min-pause", args[5] + "s");
    settings.put("execution.checkpointing.dir", Path.of(args[1]).toUri().toString());
    settings.put("taskmanager.memory.network.min", "512m");
    settings.put("taskmanager.memory.network.max", "512m");
    settings.put("heartbeat.timeout", "300s");
    settings.put("restart-strategy.type", "none");
    settings.put("rest.bind-address", "127.0.0.1");
    StreamExecutionEnvironment flink =
        StreamExecutionEnvironment.getExecutionEnvironment(Configuration.fromMap(settings));

    KafkaSource<Payment> source =
        KafkaSource.<Payment>builder()
            .setBootstrapServers(brokers)
            .setTopics(LocalBrokers.EVENTS)
            .setValueOnlyDeserializer(new Decoder())
            .setProperty("max.poll.records", "10000")
            .setProperty("fetch.min.bytes", "262144")
            .setProperty("fetch.max.wait.ms", "50")
            .setProperty("commit.offsets.on.checkpoint", "false")
            .build();
    WatermarkStrategy<Payment> promises = _ -> new PromiseWatermarks(sources, partitions);
    DataStream<Payment> payments =
        flink.fromSource(source, promises, "events").setParallelism(partitions);
    DataStream<String> byHold =
        payments
            .filter(payment -> payment.type <= Payment.RELEASE)
            .setParallelism(partitions)
            .keyBy(Payment::hold)
            .transform("holds", Types.STRING, new HoldRules());
    DataStream<String> byAccount =
        payments
            .filter(payment -> payment.type != Payment.PROMISE)
            .setParallelism(partitions)
            .keyBy(Payment::account)
            .transform("accounts", Types.STRING, new AccountRules());
    byHold.sinkTo(verdicts(brokers));
    byAccount.sinkTo(verdicts(brokers));
    flink.execute("tallyfin");
  }

  private static KafkaSink<String> verdicts(String brokers) {
    return KafkaSink.<String>builder()
        .setBootstrapServers(brokers)
        .setDeliveryGuarantee(DeliveryGuarantee.AT_LEAST_ONCE)
        .setProperty("linger.ms", "50")
        .setRecordSerializer(
            KafkaRecordSerializationSchema.<String>builder()
                .setTopic(LocalBrokers.VERDICTS)
                .setValueSerializationSchema(new SimpleStringSchema())
                .build())
        .build();
  }

  private static final class Decoder extends AbstractDeserializationSchema<Payment> {
    @Serial private static final long serialVersionUID = 1;

    @Override
    public Payment deserialize(byte[] bytes) {
      return Payment.of(bytes);
    }
  }
}
