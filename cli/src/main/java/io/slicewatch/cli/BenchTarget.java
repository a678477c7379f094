package io.slicewatch.cli;

import io.slicewatch.bench.EmitterSource;
import io.slicewatch.bench.Source;
import io.slicewatch.bench.Target;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.EventType;
import io.slicewatch.emitter.host.Destination;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A running cluster, as the load generator sees it. */
final class BenchTarget implements Target {
  private static final int WAIT_MS = 500;

  private final List<String> endpoints;
  private final @Nullable Path credentials;
  private final ClusterClient control;
  private final VerdictPages following;

  BenchTarget(List<String> endpoints, @Nullable Path credentials) {
    this.endpoints = endpoints;
    this.credentials = credentials;
    this.control = new ClusterClient(endpoints, credentials);
    this.following = new VerdictPages(new ClusterClient(endpoints, credentials), null, false);
  }

  @Override
  public Source source(String name, List<EventType> types) {
    EmitterBuilder builder = Emitter.builder(name).declare(types).credentials(credentials);
    return new EmitterSource(builder.cluster(String.join(",", endpoints)).start());
  }

  @Override
  public Destination destination() {
    return Destination.of(String.join(",", endpoints), credentials, null);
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
