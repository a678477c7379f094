package io.slicewatch.feeds.kafka;

import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidSessionTimeoutException;
import org.apache.kafka.common.errors.RetriableException;

/** Something about Kafka that ends the relay, and that its operator must put right. */
public final class KafkaProblem extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isBadSetting;

  KafkaProblem(String message, boolean isBadSetting) {
    super(message);
    this.isBadSetting = isBadSetting;
  }

  /** Gives the problem that a failure of Kafka's client stands for, or else its cause. */
  static RuntimeException explain(RuntimeException thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause instanceof RetriableException) {
      return new KafkaProblem("Kafka does not answer: " + cause.getMessage(), false);
    } else if (cause instanceof InvalidSessionTimeoutException) {
      return new KafkaProblem(
          "the brokers refuse this command's %s. Put one that they allow in the --config file, and give the cluster a source wait of at least twice that".formatted(Consumers.SESSION), true);
    } else if (cause instanceof KafkaException) {
      String why =
          Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
              .map(Throwable::getMessage)
              .filter(Objects::nonNull)
              .collect(Collectors.joining(": "));
      return new KafkaProblem("Kafka: " + why, true);
    }
    return cause instanceof RuntimeException other ? other : thrown;
  }

  /** Whether trying again as it is would be no use. */
  public boolean isBadSetting() {
    return isBadSetting;
  }
}
