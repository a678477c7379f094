package io.slicewatch.emitter;

import io.slicewatch.emitter.host.Adopter;
import io.slicewatch.emitter.host.ClusterEndpoint;
import io.slicewatch.emitter.host.Credentials;
import io.slicewatch.emitter.host.HostSenders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adopts the spools of this user's dead processes on this host, in the background: sends their last
 * events and closes their sources. Every process with an emitter does that too, but less often.
 */
public final class SpoolAgent implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofMillis(100);

  private final Adopter adopter;

  private SpoolAgent(Adopter adopter) {
    this.adopter = adopter;
  }

  /** Starts adopting for a cluster. A null takes the same default as in {@link EmitterBuilder}. */
  public static SpoolAgent start(@Nullable String cluster, @Nullable Path credentials) {
    return start(cluster, credentials, null, message -> {});
  }

  /** Starts adopting from one directory, and reports each source that it closes. */
  public static SpoolAgent start(
      @Nullable String cluster,
      @Nullable Path credentials,
      @Nullable Path spoolDirectory,
      Consumer<String> report) {
    ClusterEndpoint destination = ClusterEndpoint.of(cluster, credentials, spoolDirectory);
    return new SpoolAgent(HostSenders.adoptEvery(INTERVAL, destination, report));
  }

  /** Adopts for as long as a node runs, as often as an emitter does. Null means no TLS. */
  public static void startInNode(String endpoint, @Nullable Credentials credentials) {
    HostSenders.adoptAs(credentials, ClusterEndpoint.of(endpoint, null, null));
  }

  /** Returns false once no process here, live or dead, has a spool that it may have to send. */
  public boolean hasSpoolsLeft() {
    return adopter
        .hasSpoolsLeft()
        .exceptionally(unknown -> true)
        .completeOnTimeout(true, 1, TimeUnit.SECONDS)
        .join();
  }

  /** Stops looking for spools. Those already adopted are still sent. */
  @Override
  public void close() {
    adopter.stop();
  }
}
