package io.slicewatch.feeds.kafka;

import io.slicewatch.feeds.RareWarning;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidSessionTimeoutException;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.LoggerFactory;

/** Something about Kafka that ends the relay, and that its operator must put right. */
public final class KafkaProblem extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final RareWarning DOWN =
      new RareWarning(LoggerFactory.getLogger(KafkaProblem.class));
  private static final Duration RETRY_PAUSE = Duration.ofMillis(250);

  private final boolean isBadSetting;

  KafkaProblem(String message, boolean isBadSetting) {
    super(message);
    this.isBadSetting = isBadSetting;
  }

  /** Makes a call again for as long as it fails because Kafka does not answer. */
  static <T> T awaitKafka(Supplier<T> call, BooleanSupplier isGivenUp) {
    while (true) {
      try {
        return call.get();
      } catch (KafkaException | CompletionException e) {
        Throwable cause = e instanceof CompletionException ? e.getCause() : e;
        if (!(cause instanceof RetriableException) || isGivenUp.getAsBoolean()) {
          throw e;
        }
        DOWN.warn("waiting for Kafka: " + cause.getMessage());
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  /** Gives the problem that a failure of Kafka's client stands for, or else its cause. */
  static RuntimeException explain(RuntimeException thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (cause instanceof RetriableException) {
      return new KafkaProblem("Kafka does not answer: " + cause.getMessage(), false);
    } else if (cause instanceof InvalidSessionTimeoutException) {
      return new KafkaProblem(
          "the brokers refuse this command's %s. Put one that they allow in the --config file, and give the cluster a source wait of at least twice that"
              .formatted(Consumers.SESSION),
          true);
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
