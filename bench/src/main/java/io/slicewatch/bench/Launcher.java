package io.slicewatch.bench;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.EventType;
import io.slicewatch.emitter.host.ClusterEndpoint;
import io.slicewatch.emitter.host.HostSenders;
import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.sender.Sender;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Starts real emitters. Each has a sender of its own, so it asks for the directory, reads the time
 * and reconnects by itself, as it would in a process of its own.
 */
public final class Launcher {
  /** A fleet does not start in one instant, and a source needs two sockets while it starts. */
  private static final int MOST_STARTING = 200;

  private static final long CLOSE_WAIT_MS = 5000;

  private final Workload workload;
  private final ClusterEndpoint destination;
  private final @Nullable Integer bufferBytes;
  private final Supplier<Platform> platforms;

  /** The process's usual sender, which adopts dead processes' spools as a host's agent does. */
  private final Sender agent;

  private final StartingSources starting =
      new StartingSources(MOST_STARTING, Duration.ofNanos(Ending.PATIENCE_NS));
  private final Queue<Incarnation> started = new ConcurrentLinkedQueue<>();

  /** Each emitter buffers {@code bufferBytes}, or as much as by default if that is null. */
  public Launcher(Workload workload, ClusterEndpoint cluster, @Nullable Integer bufferBytes) {
    this.workload = workload;
    this.bufferBytes = bufferBytes;
    this.destination = ScratchSpools.of(cluster);
    this.platforms = HostSenders.separatePlatforms(destination);
    this.agent = HostSenders.of(destination);
    Runtime.getRuntime().addShutdownHook(new Thread(this::closeAll));
  }

  /** The cluster, with the folder in which this process adopts spools. */
  public ClusterEndpoint destination() {
    return destination;
  }

  /** Starts to connect a source, once few enough others are still connecting. */
  public LoadSource source(String name, List<EventType> types) {
    return starting.start(() -> new EmitterSource(name, () -> start(name, types)));
  }

  private Incarnation start(String name, List<EventType> types) {
    EmitterBuilder builder = Emitter.builder(name).declare(types);
    if (bufferBytes != null) {
      builder.bufferBytes(bufferBytes);
    }
    if (workload.has(Profile.UNTAGGED)) {
      builder.ownTimes(ProducerClock.ERROR);
    }
    Sender sender = agent;
    if (!workload.has(Profile.SHARED_SENDER)) {
      Platform real = platforms.get();
      sender =
          new Sender(
              workload.hasSourceFaults() ? new FaultyPlatform(real) : real, destination.seeds());
    }
    Incarnation incarnation = new Incarnation(builder.start(sender), sender.platform(), agent);
    started.add(incarnation);
    return incarnation;
  }

  /** So a run that is interrupted leaves no silent sources behind. */
  private void closeAll() {
    CompletableFuture.allOf(
            started.stream().map(Incarnation::close).toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null)
        .completeOnTimeout(null, CLOSE_WAIT_MS, TimeUnit.MILLISECONDS)
        .join();
  }
}
