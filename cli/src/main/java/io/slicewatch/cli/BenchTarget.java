package io.slicewatch.cli;

import io.slicewatch.bench.Launcher;
import io.slicewatch.bench.LoadSource;
import io.slicewatch.bench.Target;
import io.slicewatch.bench.Workload;
import io.slicewatch.emitter.EventType;
import io.slicewatch.emitter.host.ClusterEndpoint;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A running cluster, as the load generator sees it. */
final class BenchTarget implements Target {
  private static final int WAIT_MS = 500;

  private final Launcher launcher;
  private final ClusterClient control;
  private final VerdictPages following;
  private final BiFunction<String, List<EventType>, LoadSource> sources;

  BenchTarget(
      Workload workload,
      List<String> endpoints,
      @Nullable Path credentials,
      @Nullable Integer bufferBytes,
      @Nullable String through) {
    ClusterEndpoint cluster = ClusterEndpoint.of(String.join(",", endpoints), credentials, null);
    this.launcher = new Launcher(workload, cluster, bufferBytes);
    // The node that gathers a large cluster's status would be slow to pass alerts on.
    this.control = new ClusterClient(endpoints.reversed(), credentials);
    this.following = new VerdictPages(new ClusterClient(endpoints, credentials), Map.of(), false);
    this.sources =
        through == null
            ? launcher::source
            : BenchFeeds.of(through, workload.sources(), endpoints, credentials);
  }

  @Override
  public LoadSource source(String name, List<EventType> types) {
    return sources.apply(name, types);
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
