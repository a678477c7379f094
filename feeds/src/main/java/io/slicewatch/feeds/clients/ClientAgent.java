package io.slicewatch.feeds.clients;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.slicewatch.emitter.sender.ClockReadings;
import io.slicewatch.feeds.ClusterTimes;
import io.slicewatch.feeds.Nodes;
import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.Relay;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the Python and Node emitters of one user on one host. It relays each one's log, and tells
 * them all how far the cluster's time is from the monotonic clock.
 *
 * <p>It keeps no state. While it is down the emitters write on, and the cluster waits for them as
 * for any silent source.
 */
public final class ClientAgent {
  private static final Logger LOG = LoggerFactory.getLogger(ClientAgent.class);
  private static final Duration SCAN_EVERY = Duration.ofMillis(40);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  private final Path folder;
  private final Nodes nodes;
  private final Consumer<String> out;
  private final Set<Path> relayed = ConcurrentHashMap.newKeySet();
  private final RareWarning trouble = new RareWarning(LOG);
  private long publishedOffsetNs;

  /**
   * Makes an agent, and its folder.
   *
   * @param spoolDirectory null for the emitters' default
   * @param out is told of each source that it closes
   */
  public ClientAgent(@Nullable Path spoolDirectory, Nodes nodes, Consumer<String> out)
      throws IOException {
    this.nodes = nodes;
    this.out = out;
    Object user = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path root = spoolDirectory != null ? spoolDirectory : Path.of("/dev/shm/slicewatch-" + user);
    this.folder = root.resolve("clients");
    createFolder();
    if (spoolDirectory == null
        && !user.equals(Files.getAttribute(root, "unix:uid", NOFOLLOW_LINKS))) {
      throw new IOException(root + " belongs to another user. Set SLICEWATCH_SPOOL_DIR");
    }
  }

  private void createFolder() throws IOException {
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Runs until it is interrupted. */
  public void run() throws InterruptedException {
    ClusterTimes times = ClusterTimes.start(nodes);
    serve(times);
    LOG.info("serving the Python and Node emitters in {}", folder);
    while (true) {
      Thread.sleep(SCAN_EVERY);
      serve(times);
    }
  }

  private void serve(ClusterTimes times) {
    try {
      createFolder();
      for (Path client : ClientFolder.list(folder)) {
        if (!relayed.contains(client) && Files.exists(client.resolve(ClientFolder.HEADER))) {
          relayed.add(client);
          Thread.startVirtualThread(() -> relay(client, times));
        }
      }
      publish(times.readings().offset());
    } catch (IOException | UncheckedIOException e) {
      trouble.warn("cannot use " + folder + ": " + e);
    }
  }

  /**
   * An offset is kept while it is near the middle of what is known, so that stamps do not jitter.
   */
  private void publish(ClockReadings.Span offset) throws IOException {
    Path file = folder.resolve("clock");
    long widthNs = offset.latestNs() - offset.earliestNs();
    if (Math.abs(offset.middleNs() - publishedOffsetNs) > widthNs / 4 || !Files.exists(file)) {
      Path draft = folder.resolve("clock." + ProcessHandle.current().pid());
      Files.move(Files.writeString(draft, Long.toString(offset.middleNs())), file, ATOMIC_MOVE);
      publishedOffsetNs = offset.middleNs();
    }
  }

  private void relay(Path client, ClusterTimes times) {
    try {
      try {
        ClientRelay relay =
            new ClientRelay(new ClientFolder(client), new Relay(nodes.forLog(0)), times);
        out.accept("closed \"" + relay.run() + "\"");
      } catch (IOException | RuntimeException e) {
        trouble.warn("cannot relay " + client + ", and will try again: " + e);
        Thread.sleep(RETRY_PAUSE);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      relayed.remove(client);
    }
  }
}
