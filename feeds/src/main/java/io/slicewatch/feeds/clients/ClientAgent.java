package io.slicewatch.feeds.clients;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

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
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the Python, Node and Go emitters of one spool folder. It relays each one's log, and tells
 * them all how far the cluster's time is from the monotonic clock.
 *
 * <p>It keeps only its last reading of the clock, and marks in the emitters' folders. While it is
 * down the emitters write on, and the cluster waits for them as for any silent source.
 */
public final class ClientAgent {
  private static final Logger LOG = LoggerFactory.getLogger(ClientAgent.class);
  private static final Duration SCAN_EVERY = Duration.ofMillis(40);
  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
  private static final String CLIENTS = "clients";
  private static final int COPIES_AND_SLACK = 32;
  private static final int LEAST_SHARE_BYTES = 4 << 10;
  private static final int MOST_SHARE_BYTES = 2 << 20;

  private final Path root;
  private final Path folder;
  private final boolean allUsers;
  private final Nodes nodes;
  private final Consumer<String> out;
  private final Set<Path> relayed = ConcurrentHashMap.newKeySet();
  private final RareWarning trouble = new RareWarning(LOG);
  private final NewEmitters newEmitters = new NewEmitters();
  private final StallMarks stalls = new StallMarks();
  private final ClockFiles clock;
  private final AgentLock agentLock;
  private Set<Path> seen = Set.of();

  /** A cluster time from before the last scan, which may be an earlier agent's. */
  private long scannedAfterNs;

  /**
   * Makes an agent, and its folder.
   *
   * @param spoolDirectory null for the emitters' default
   * @param allUsers whether to keep the folder {@linkplain #openToAllUsers open to all users}
   * @param out is told of each source that it closes
   */
  public ClientAgent(
      @Nullable Path spoolDirectory, boolean allUsers, Nodes nodes, Consumer<String> out)
      throws IOException {
    this.nodes = nodes;
    this.out = out;
    Object user = ownUser();
    this.allUsers = allUsers;
    this.root = spoolDirectory != null ? spoolDirectory : Path.of("/dev/shm/slicewatch-" + user);
    this.folder = root.resolve(CLIENTS);
    this.clock = new ClockFiles(root.resolve("reading"), folder.resolve("clock"));
    createFolder();
    if (spoolDirectory == null
        && !user.equals(Files.getAttribute(root, "unix:uid", NOFOLLOW_LINKS))) {
      throw new IOException(root + " belongs to another user. Set SLICEWATCH_SPOOL_DIR");
    }
    this.agentLock = new AgentLock(root.resolve("agents"));
  }

  /** Lets every user make spools in a folder, and remove only their own, as in {@code /tmp}. */
  public static void openToAllUsers(Path spoolDirectory) throws IOException {
    SharedFolder.requireProtectedHardLinks(SharedFolder.HARD_LINK_SETTING);
    SharedFolder.claim(spoolDirectory);
    SharedFolder.claim(spoolDirectory.resolve(CLIENTS));
  }

  static Object ownUser() throws IOException {
    return Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  private void createFolder() throws IOException {
    if (allUsers) {
      openToAllUsers(root);
    }
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  /** Runs until it is interrupted. */
  public void run() throws InterruptedException {
    scannedAfterNs = clock.lastKnownTimeNs();
    ClusterTimes times = clock.resume(nodes);
    serve(times);
    LOG.info("serving the Python, Node and Go emitters in {}", folder);
    while (true) {
      Thread.sleep(SCAN_EVERY);
      serve(times);
    }
  }

  /** Whether some emitter has not ended, or has ended and its source is not closed yet. */
  public boolean hasOpenSources() {
    try {
      return !clients().isEmpty();
    } catch (IOException | UncheckedIOException unreadable) {
      return Files.exists(folder);
    }
  }

  /** Says that this agent is stopping, and returns whether another serves the same folder. */
  public boolean handOver() {
    return agentLock.passToAnother();
  }

  private Set<Path> clients() throws IOException {
    return ClientFolder.list(folder).stream()
        .filter(client -> Files.isDirectory(client, NOFOLLOW_LINKS))
        .filter(client -> Files.exists(client.resolve(ClientFolder.HEADER), NOFOLLOW_LINKS))
        .collect(Collectors.toSet());
  }

  private void serve(ClusterTimes times) {
    try {
      createFolder();
      long scanNs = System.nanoTime();
      ClockReadings.Summary reading = times.readings().summary();
      Set<Path> clients = clients();
      List<Path> found =
          clients.stream()
              .filter(client -> !seen.contains(client) && !new ClientFolder(client).isWatched())
              .toList();
      found.forEach(client -> new ClientFolder(client).markStartedAfter(scannedAfterNs));
      scannedAfterNs = reading.monotonicNs() + reading.offset().earliestNs();
      newEmitters.found(found, scanNs);
      seen = clients;
      stalls.mark(clients, scanNs);
      for (Path client : clients.stream().filter(relayed::add).toList()) {
        Thread.startVirtualThread(() -> relay(client, times));
      }
      clock.publish(reading);
    } catch (IOException | UncheckedIOException e) {
      trouble.warn("cannot use " + folder + ": " + e);
    }
  }

  /** What is read is held several times over, and all logs may have a backlog at once. */
  private int shareBytes() {
    long share = Runtime.getRuntime().maxMemory() / COPIES_AND_SLACK / Math.max(1, relayed.size());
    return Math.clamp(share, LEAST_SHARE_BYTES, MOST_SHARE_BYTES);
  }

  private void relay(Path client, ClusterTimes times) {
    try {
      try {
        if (Files.notExists(client.resolve(ClientFolder.HEADER))) {
          // Its last relay has deleted it since the scan.
          newEmitters.remove(client);
          return;
        }
        ClientRelay relay =
            new ClientRelay(
                new ClientFolder(client),
                new Relay(nodes.forLog(0)),
                times,
                newEmitters,
                stalls,
                this::shareBytes);
        out.accept("closed \"" + relay.run() + "\"");
      } catch (IOException | RuntimeException e) {
        newEmitters.remove(client);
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
