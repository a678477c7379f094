package io.slicewatch.emitter.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.slicewatch.emitter.sender.LaneSession;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.wire.WireException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the spools of dead processes on this host, and hands those of its cluster to a sender.
 *
 * <p>A process is dead when it is not seen to run <em>and</em> its lock is free. Neither is enough:
 * a process in another container cannot be seen, and one that opens and closes its own lock file,
 * as a backup tool in it might, silently loses the lock. One that does both still has its {@link
 * LifeSign}. A lock that is missing is not free. The adopter then holds the lock, so that there is
 * only one. If the cluster does not answer it, or turns it away, it lets go again, since another
 * process may be able to get through.
 *
 * <p>Another cluster's spool is left alone, however old. Its age does not show that its cluster is
 * gone.
 */
public final class Adopter {
  private static final Duration FIRST_PATIENCE = Duration.ofSeconds(2);
  private static final Duration LONGEST_PATIENCE = Duration.ofSeconds(8);

  /** Long enough for every other adopter to have looked. */
  private static final Duration STAND_BACK = Duration.ofSeconds(3);

  private static final Duration STAY_INFORMED = Duration.ofSeconds(2);
  private static final Duration SAVE_TIME = Duration.ofSeconds(30);
  private static final int PEEK_BYTES = 64;

  /** Folders that were passed over are reported, and looked at again, this often. */
  private static final Duration LOOK_AGAIN = Duration.ofHours(1);

  /** The folders that this process has locked. Opening such a lock again would free it. */
  private static final Set<Path> HELD = new HashSet<>();

  private final Sender sender;
  private final SpoolFiles spools;
  private final Duration interval;
  private final Consumer<String> report;

  /** Folders that have nothing for the cluster with the given ID. */
  private final Map<Path, String> passedOver = new HashMap<>();

  /** Folders for which the cluster turned it away, and the scan at which to try each again. */
  private final Map<Path, Long> turnedAway = new HashMap<>();

  /** Folders that were left once to a process that may have watched the clock for longer. */
  private final Set<Path> offeredToOlder = new HashSet<>();

  private Duration patience = FIRST_PATIENCE;
  private long standsBackUntilScan;
  private long savesTimeAtScan;
  private long scans;
  private long series;
  private volatile boolean stopped;

  Adopter(Sender sender, SpoolFiles spools, Duration interval, Consumer<String> report) {
    this.sender = sender;
    this.spools = spools;
    this.interval = interval;
    this.report = report;
  }

  void start() {
    sender.platform().afterErrors(this::startScanning);
    sender.platform().execute(this::startScanning);
  }

  /** Ends the search. Spools that it has adopted are still sent. */
  public void stop() {
    stopped = true;
  }

  /** Whether it is sending a spool, or may yet have to: a live process's counts too. */
  public CompletableFuture<Boolean> hasSpoolsLeft() {
    return CompletableFuture.supplyAsync(this::findsSpool, sender.platform()::execute);
  }

  private boolean findsSpool() {
    List<Path> files = new ArrayList<>();
    for (Path folder : folders()) {
      if (ProcessIdentity.ofFolder(String.valueOf(folder.getFileName())).isPresent()
          && (HELD.contains(folder) || !passedOver.containsKey(folder))) {
        attempt(folder, () -> files.addAll(SpoolFiles.spoolsIn(folder)));
      }
    }
    return !files.isEmpty();
  }

  private Set<Path> folders() {
    Set<Path> folders = new HashSet<>();
    for (Path root : spools.rootsToScan()) {
      attempt(root, () -> folders.addAll(SpoolFiles.list(root)));
    }
    // In a root that several users share, the others' folders are for the host's agent.
    folders.removeIf(
        folder -> !Files.isDirectory(folder, NOFOLLOW_LINKS) || !Files.isReadable(folder));
    return folders;
  }

  /** Any earlier series of scans ends, if it still runs. */
  private void startScanning() {
    scanLater(++series);
  }

  private void scanLater(long ofSeries) {
    sender.platform().schedule(interval.toNanos(), () -> scan(ofSeries));
  }

  private void scan(long ofSeries) {
    if (stopped || ofSeries != series) {
      return;
    }
    scanLater(ofSeries);
    SpoolFiles.restoreOwnLocks();
    if (scans % STAY_INFORMED.dividedBy(interval) == 0) {
      sender.stayInformed();
    }
    if (scans >= savesTimeAtScan && sender.clusterTime().isKnown()) {
      savesTimeAtScan = scans + SAVE_TIME.dividedBy(interval);
      LastKnownTime.save(spools, sender.clusterTime().earliestNs());
    }
    Set<Path> folders = folders();
    boolean lookAgain = ++scans % LOOK_AGAIN.dividedBy(interval) == 0;
    passedOver.keySet().retainAll(folders);
    offeredToOlder.retainAll(folders);
    folders.removeAll(HELD);
    if (!folders.isEmpty()) {
      sender.watchForSlews();
    }
    turnedAway.values().removeIf(retryAtScan -> scans >= retryAtScan);
    folders.removeAll(turnedAway.keySet());
    if (lookAgain) {
      folders.stream().filter(passedOver::containsKey).findAny().ifPresent(Adopter::warnOfOrphan);
      passedOver.clear();
    }
    for (Path folder : scans < standsBackUntilScan ? Set.<Path>of() : folders) {
      ProcessIdentity.ofFolder(String.valueOf(folder.getFileName()))
          .filter(owner -> !sender.clusterId().equals(passedOver.get(folder)) && !owner.isRunning())
          .ifPresent(owner -> attempt(folder, () -> adoptIfUnlocked(folder, owner)));
    }
  }

  private static void warnOfOrphan(Path folder) {
    WarningLog.warn(
        "dead processes have left spools that this cluster cannot take, as in "
            + folder
            + ". Run an agent for their cluster, or delete them if it is gone",
        null);
  }

  private void adoptIfUnlocked(Path folder, ProcessIdentity owner) throws IOException {
    UntrustedFolder left = new UntrustedFolder(folder);
    if (owner.canBeSeen()) {
      left.create(SpoolFiles.LOCK);
    } else if (!Files.exists(folder.resolve(SpoolFiles.LOCK), NOFOLLOW_LINKS)) {
      // A cleaner has deleted it. If its process lives, that puts it back.
      if (!SpoolFiles.removeIfEmpty(folder) && scans % LOOK_AGAIN.dividedBy(interval) == 0) {
        WarningLog.warn(
            "the spools in "
                + folder
                + " have lost their lock, so they are not adopted. If their"
                + " process is dead, make an empty file named lock beside them",
            null);
      }
      return;
    }
    FileChannel lock = left.open(SpoolFiles.LOCK);
    List<CompletableFuture<?>> closing = new ArrayList<>();
    try {
      if (lock.tryLock() == null
          || (!owner.canBeSeen() && LifeSign.isIn(folder))
          || SpoolFiles.removeIfEmpty(folder)) {
        return;
      }
      if (!sender.confirmCluster()) {
        return;
      }
      List<Path> files = SpoolFiles.spoolsIn(folder);
      passedOver.put(folder, sender.clusterId());
      for (Path file : files) {
        attempt(file, () -> adopt(file, owner, closing));
      }
    } finally {
      releaseAfter(closing, folder, lock);
    }
  }

  private void releaseAfter(List<CompletableFuture<?>> closing, Path folder, FileChannel lock) {
    HELD.add(folder);
    CompletableFuture<?> unused =
        CompletableFuture.allOf(closing.toArray(CompletableFuture<?>[]::new))
            .whenComplete((done, failure) -> {
              if (!closing.isEmpty()) {
                attempt(folder, () -> SpoolFiles.removeIfEmpty(folder));
              }
              attempt(folder, lock::close);
              HELD.remove(folder);
            });
  }

  private void adopt(Path file, ProcessIdentity owner, List<CompletableFuture<?>> closing)
      throws IOException {
    Spool spool = openIfOurs(file);
    Path folder = Objects.requireNonNull(file.getParent());
    if (spool == null || turnedAway.containsKey(folder)) {
      return;
    } else if (sender.wouldPlaceLoosely(spool) && offeredToOlder.add(folder)) {
      leaveToOthers(folder);
    } else {
      // A container may have a boot ID of its own.
      if (!owner.isOfThisBoot() && !SpoolFile.folderOf(file).isInMemory()) {
        spool.discardRecords();
      }
      String closed = "closed \"" + spool.source().name() + "\" of process " + owner.pid();
      LaneSession session = sender.adopt(spool);
      closing.add(session.ended().thenRun(() -> report.accept(closed)));
      letGoIfUnanswered(session, folder, patience);
      CompletableFuture<?> unused =
          session
              .turnedAway()
              .thenRunAsync(() -> leaveToOthers(session, folder), sender.platform()::execute);
    }
  }

  private void leaveToOthers(LaneSession session, Path folder) {
    leaveToOthers(folder);
    session.abandon();
  }

  private void leaveToOthers(Path folder) {
    turnedAway.put(folder, scans + 1 + STAND_BACK.dividedBy(interval));
    passedOver.remove(folder);
  }

  private void letGoIfUnanswered(LaneSession session, Path folder, Duration limit) {
    if (session.ended().isDone()) {
      patience = FIRST_PATIENCE;
    } else if (session.unansweredNs() < limit.toNanos()) {
      sender
          .platform()
          .schedule(limit.toNanos() / 4, () -> letGoIfUnanswered(session, folder, limit));
    } else {
      // The next try is more patient, in case the cluster is only slow.
      patience = Collections.min(List.of(limit.multipliedBy(2), LONGEST_PATIENCE));
      standsBackUntilScan = scans + 1 + STAND_BACK.dividedBy(interval);
      passedOver.remove(folder);
      session.abandon();
    }
  }

  private @Nullable Spool openIfOurs(Path file) throws IOException {
    UntrustedFolder folder = SpoolFile.folderOf(file);
    String name = String.valueOf(file.getFileName());
    try {
      if (Spool.isOfAnotherCluster(folder.read(name, PEEK_BYTES), sender.clusterId())) {
        return null;
      }
      Spool spool = Spool.open(SpoolFile.mapLeft(file));
      return sender.recognizes(spool, passedOver::clear) ? spool : null;
    } catch (WireException e) {
      WarningLog.warn("deleting " + file + ": " + e.getMessage(), null);
      folder.delete(name);
      return null;
    } catch (UnsupportedOperationException anotherVersion) {
      return null;
    }
  }

  private interface Io {
    void run() throws IOException;
  }

  private static void attempt(Path path, Io action) {
    try {
      action.run();
    } catch (NoSuchFileException takenByAnotherAdopter) {
      // It is gone, which is the aim.
    } catch (IOException e) {
      WarningLog.warn("could not adopt " + path + ": " + e, null);
    }
  }
}
