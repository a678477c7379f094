package io.slicewatch.cli;

import io.slicewatch.bench.JsonSources;
import io.slicewatch.bench.LoadSource;
import io.slicewatch.emitter.EventType;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The ways that {@code bench --through} can send events in place of emitters. */
final class BenchFeeds {
  /** Matches the values of the option. */
  static final String FORMS = "posts|otlp=[\\w.-]+:\\d{1,5}|pipe=.+";

  private static final int POST_TIMEOUT_MS = 10_000;
  private static final int CLOCK_READINGS = 20;

  private BenchFeeds() {}

  /** Returns what starts each of so many sources, given its name and types. */
  static BiFunction<String, List<EventType>, LoadSource> of(
      String through, int sources, List<String> endpoints, @Nullable Path credentials) {
    // Java keeps only five connections to a server, and would open the others anew each time.
    System.setProperty("http.maxConnections", Integer.toString(sources + 5));
    JsonSources json = new JsonSources(clockOf(new ClusterClient(endpoints, credentials)));
    String place = through.substring(through.indexOf('=') + 1);
    if (through.startsWith("otlp=")) {
      return (name, _) -> json.exporting(name, URI.create("http://" + place + "/v1/logs"));
    }
    if (through.startsWith("pipe=")) {
      PrintStream pipe = open(place);
      return (name, _) -> json.piping(name, pipe);
    }
    List<String> turned = new ArrayList<>(endpoints);
    return (name, types) -> {
      // A client keeps to its first node, so each source starts with another.
      Collections.rotate(turned, 1);
      ClusterClient client = new ClusterClient(turned, credentials);
      return json.posting(name, types, (path, body) -> client.bytes(path, body, POST_TIMEOUT_MS));
    };
  }

  /** An answer can only be old, so the reading that gives the latest clock is the best. */
  private static LongSupplier clockOf(ClusterClient cluster) {
    long bestNs = Long.MIN_VALUE;
    for (int i = 0; i < CLOCK_READINGS; i++) {
      long timeNs = cluster.call("GET", "/v1/time", null).required("time_ns").asLong();
      bestNs = Math.max(bestNs, timeNs - System.nanoTime());
    }
    long offsetNs = bestNs;
    return () -> System.nanoTime() + offsetNs;
  }

  private static PrintStream open(String file) {
    try {
      return new PrintStream(file, StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw CommandFailure.badInput("cannot write to " + e.getMessage());
    }
  }
}
