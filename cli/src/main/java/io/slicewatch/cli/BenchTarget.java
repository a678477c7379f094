package io.slicewatch.cli;

import io.slicewatch.bench.Launcher;
import io.slicewatch.bench.LoadSource;
import io.slicewatch.bench.PostingSource;
import io.slicewatch.bench.Profile;
import io.slicewatch.bench.Target;
import io.slicewatch.bench.Workload;
import io.slicewatch.emitter.EventType;
import io.slicewatch.emitter.host.ClusterEndpoint;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A running cluster, as the load generator sees it. */
final class BenchTarget implements Target {
  private static final int WAIT_MS = 500;
  private static final int POST_TIMEOUT_MS = 10_000;
  private static final int CLOCK_READINGS = 20;

  private final Launcher launcher;
  private final ClusterClient control;
  private final VerdictPages following;
  private final List<String> endpoints;
  private final @Nullable Path credentials;

  /** From this host's clock to the cluster's. Only sources that post need it. */
  private final @Nullable Long clockOffsetNs;

  BenchTarget(
      Workload workload,
      List<String> endpoints,
      @Nullable Path credentials,
      @Nullable Integer bufferBytes) {
    boolean posts = workload.profiles().contains(Profile.POSTED);
    if (posts) {
      // Java keeps only five connections to a node, and would open the others anew for each post.
      System.setProperty("http.maxConnections", Integer.toString(workload.sources() + 5));
    }
    ClusterEndpoint cluster = ClusterEndpoint.of(String.join(",", endpoints), credentials, null);
    this.launcher = new Launcher(workload, cluster, bufferBytes);
    this.control = new ClusterClient(endpoints, credentials);
    this.following = new VerdictPages(new ClusterClient(endpoints, credentials), Map.of(), false);
    this.endpoints = new ArrayList<>(endpoints);
    this.credentials = credentials;
    this.clockOffsetNs = posts ? readClockOffsetNs() : null;
  }

  @Override
  public LoadSource source(String name, List<EventType> types) {
    if (clockOffsetNs == null) {
      return launcher.source(name, types);
    }
    // A client keeps to its first node, so each source starts with another.
    Collections.rotate(endpoints, 1);
    ClusterClient client = new ClusterClient(endpoints, credentials);
    long offsetNs = clockOffsetNs;
    return new PostingSource(
        name,
        types,
        () -> System.nanoTime() + offsetNs,
        (path, body) -> client.bytes(path, body, POST_TIMEOUT_MS));
  }

  /** Reads the time a few times. An answer can only be old, so the latest clock is the best. */
  private long readClockOffsetNs() {
    return LongStream.range(0, CLOCK_READINGS)
        .map(_ -> control.call("GET", "/v1/time", null).required("time_ns").asLong() - System.nanoTime())
        .max()
        .orElseThrow();
  }

  @Override
  public ClusterEndpoint destination() {
    return launcher.destination();
  }

  @Override
  public List<String> retire(Set<String> names) {
    JsonNode answer = control.call("POST", "/v1/sources/retire", Map.of("names", names));
    return answer.path("retired").valueStream().map(JsonNode::asString).toList();
  }

  @Override
  public void applyRules(String text) {
    control.applyRules(Map.of("bench.rules", text), true, false);
  }

  @Override
  public JsonNode status() {
    return control.status();
  }

  @Override
  public long verdictsEnd() {
    return following.at(ClusterClient.END, 0).next();
  }

  @Override
  public Page verdicts(long from) {
    ClusterClient.VerdictPage page = following.at(from, WAIT_MS);
    return new Page(page.lines(), page.next());
  }
}
