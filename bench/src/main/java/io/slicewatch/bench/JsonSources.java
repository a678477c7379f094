package io.slicewatch.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.emitter.EventType;
import java.io.PrintStream;
import java.net.URI;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Starts sources that have no emitter. Their events have times of their own, and no causal tags.
 *
 * @param clockNs the cluster's time, to a few milliseconds
 */
public record JsonSources(LongSupplier clockNs) {
  /**
   * Posts numbered events with promises, so a slow cluster makes a wait and no gap.
   *
   * @param poster posts a body to a path, tries again as a client should, and throws on a refusal
   */
  public LoadSource posting(String name, List<EventType> types, BiConsumer<String, byte[]> poster) {
    String names =
        types.stream().map(type -> type.schema().name()).collect(Collectors.joining(","));
    String path =
        "/v1/events?source=%s&incarnation=%s&types=%s".formatted(name, UUID.randomUUID(), names);
    return new BatchingSource(name, clockNs) {
      @Override
      void send(List<String> batch, long untilNs, boolean isLast) {
        long sequence = stats().accepted() + stats().refused();
        poster.accept(
            path
                + "&sequence="
                + sequence
                + "&promise="
                + (untilNs - 1)
                + (isLast ? "&close=true" : ""),
            String.join("", batch).getBytes(UTF_8));
      }
    }.start();
  }

  /** Writes whole lines for another program to send on, such as a producer for Kafka. */
  public LoadSource piping(String name, PrintStream pipe) {
    return new BatchingSource(name, clockNs) {
      @Override
      void send(List<String> batch, long untilNs, boolean isLast) {
        pipe.print(String.join("", batch));
        if (pipe.checkError()) {
          throw new IllegalStateException("the pipe is closed");
        }
      }
    }.start();
  }

  /** Exports numbered logs to an OTLP receiver. */
  public LoadSource exporting(String name, URI logs) {
    return new OtlpSource(name, clockNs, logs).start();
  }
}
