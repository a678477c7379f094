package io.slicewatch.emitter.host;

import io.slicewatch.emitter.sender.Sender;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** This process's senders: one for each destination, all on one thread. */
public final class HostSenders {
  private static final Duration ADOPTION_INTERVAL = Duration.ofMillis(500);
  private static final EventLoop LOOP = new EventLoop();
  private static final Map<Destination, Sender> SENDERS = new HashMap<>();

  private HostSenders() {}

  /**
   * Returns the sender for a destination. A new one also starts to adopt dead processes' spools.
   */
  public static synchronized Sender of(Destination destination) {
    Sender sender = SENDERS.get(destination);
    if (sender == null) {
      sender = newSender(destination);
      SENDERS.put(destination, sender);
      new Adopter(sender, spoolsOf(destination), ADOPTION_INTERVAL, message -> {}).start();
    }
    return sender;
  }

  /** Adopts spools and does nothing else. Returns what stops it. */
  public static Runnable adoptEvery(
      Duration interval, Destination destination, Consumer<String> report) {
    Adopter adopter = new Adopter(newSender(destination), spoolsOf(destination), interval, report);
    adopter.start();
    return adopter::stop;
  }

  /** Removes this process's spool folders if they hold no spool. */
  public static void tidyUp() {
    SpoolFiles.removeOwnFoldersIfEmpty();
  }

  private static Sender newSender(Destination destination) {
    HostPlatform platform =
        new HostPlatform(LOOP, spoolsOf(destination), destination.credentials());
    return new Sender(platform, destination.seeds());
  }

  private static SpoolFiles spoolsOf(Destination destination) {
    return new SpoolFiles(destination.spoolDirectory());
  }
}
