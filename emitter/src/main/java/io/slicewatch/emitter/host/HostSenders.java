package io.slicewatch.emitter.host;

import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.sender.Sender;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** This process's senders: one for each destination, all on one thread. */
public final class HostSenders {
  private static final Duration ADOPTION_INTERVAL = Duration.ofMillis(500);
  private static final SenderLoop LOOP = new SenderLoop();
  private static final Map<ClusterEndpoint, Sender> SENDERS = new HashMap<>();

  private HostSenders() {}

  /**
   * Returns the sender for a destination. A new one also starts to adopt dead processes' spools.
   */
  public static synchronized Sender of(ClusterEndpoint destination) {
    Sender sender = SENDERS.get(destination);
    if (sender == null) {
      sender = newSender(destination, credentialsOf(destination));
      SENDERS.put(destination, sender);
      adopt(sender, destination, ADOPTION_INTERVAL, message -> {});
    }
    return sender;
  }

  /**
   * For a load generator: makes platforms whose senders share only this process's thread. Each
   * finds its lane, reads the time and reconnects as a process of its own would.
   */
  public static Supplier<Platform> separatePlatforms(ClusterEndpoint destination) {
    return platforms(destination, credentialsOf(destination));
  }

  /** Adopts spools and does nothing else. */
  public static Adopter adoptEvery(
      Duration interval, ClusterEndpoint destination, Consumer<String> report) {
    return adopt(newSender(destination, credentialsOf(destination)), destination, interval, report);
  }

  /** Adopts with the given credentials, whatever the destination's are. */
  public static void adoptAs(@Nullable Credentials credentials, ClusterEndpoint destination) {
    adopt(newSender(destination, () -> credentials), destination, ADOPTION_INTERVAL, message -> {});
  }

  /** Returns whether the caller is on the thread that sends. */
  public static boolean isSendingThread() {
    return LOOP.isCurrentThread();
  }

  /** Removes this process's spool folders if they hold no spool. */
  public static void tidyUp() {
    SpoolFiles.removeOwnFoldersIfEmpty();
  }

  private static Adopter adopt(
      Sender sender, ClusterEndpoint destination, Duration interval, Consumer<String> report) {
    Adopter adopter = new Adopter(sender, spoolsOf(destination), interval, report);
    adopter.start();
    return adopter;
  }

  private static Sender newSender(
      ClusterEndpoint destination, Supplier<@Nullable Credentials> credentials) {
    return new Sender(platforms(destination, credentials).get(), destination.seeds());
  }

  private static Supplier<Platform> platforms(
      ClusterEndpoint destination, Supplier<@Nullable Credentials> credentials) {
    SpoolFiles spools = spoolsOf(destination);
    NodesUser nodesUser = new NodesUser(destination.seeds());
    return () -> new HostPlatform(LOOP, spools, credentials, nodesUser);
  }

  private static Supplier<@Nullable Credentials> credentialsOf(ClusterEndpoint destination) {
    Path file = destination.credentials();
    return file == null ? () -> null : new CredentialsFile(file)::current;
  }

  private static SpoolFiles spoolsOf(ClusterEndpoint destination) {
    return new SpoolFiles(destination.spoolDirectory());
  }
}
