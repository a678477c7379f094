package io.slicewatch.emitter.host;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.wire.WireException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Finds the spools of dead processes on this host, and hands those of its cluster to a sender.
 *
 * <p>A process is dead when it is not seen to run <em>and</em> its lock is free. Neither is enough:
 * a process in another container cannot be seen, and one that opens and closes its own lock file,
 * as a backup tool in it might, silently loses the lock. The adopter then holds the lock, so that
 * there is only one.
 */
final class Adopter {
  /** A dead process's spool that no adopter recognizes belongs to a cluster that is gone. */
  private static final Duration KEEP_ORPHANS = Duration.ofDays(7);

  /** The folders that this process has locked. Opening such a lock again would free it. */
  private static final Set<Path> HELD = new HashSet<>();

  private final Sender sender;
  private final SpoolFiles spools;
  private final Duration interval;
  private final Consumer<String> report;

  /** Folders that have nothing for the cluster with the given ID. */
  private final Map<Path, String> passedOver = new HashMap<>();

  private volatile boolean stopped;

  Adopter(Sender sender, SpoolFiles spools, Duration interval, Consumer<String> report) {
    this.sender = sender;
    this.spools = spools;
    this.interval = interval;
    this.report = report;
  }

  void start() {
    sender.platform().execute(this::scanLater);
  }

  void stop() {
    stopped = true;
  }

  private void scanLater() {
    sender.platform().schedule(interval.toNanos(), this::scan);
  }

  private void scan() {
    if (stopped) {
      return;
    }
    scanLater();
    Set<Path> folders = new HashSet<>();
    for (Path root : spools.rootsToScan()) {
      attempt(root, () -> folders.addAll(SpoolFiles.list(root)));
    }
    passedOver.keySet().retainAll(folders);
    folders.removeAll(HELD);
    for (Path folder : folders) {
      ProcessIdentity.ofFolder(String.valueOf(folder.getFileName()))
          .filter(owner -> !sender.clusterId().equals(passedOver.get(folder)) && !owner.isRunning())
          .ifPresent(owner -> attempt(folder, () -> adoptIfUnlocked(folder, owner)));
    }
  }

  private void adoptIfUnlocked(Path folder, ProcessIdentity owner) throws IOException {
    FileChannel lock = FileChannel.open(folder.resolve(SpoolFiles.LOCK), CREATE, WRITE);
    List<CompletableFuture<?>> closing = new ArrayList<>();
    try {
      if (lock.tryLock() == null || SpoolFiles.removeIfEmpty(folder)) {
        return;
      }
      if (!sender.confirmCluster()) {
        return;
      }
      for (Path file : SpoolFiles.list(folder)) {
        if (file.toString().endsWith(SpoolFile.SUFFIX)) {
          attempt(file, () -> adopt(SpoolFile.map(file, 0), owner, closing));
        }
      }
      passedOver.put(folder, sender.clusterId());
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

  private void adopt(SpoolFile file, ProcessIdentity owner, List<CompletableFuture<?>> closing)
      throws IOException {
    Spool spool;
    try {
      spool = Spool.open(file);
    } catch (WireException e) {
      Warnings.warn("deleting " + file.path() + ": " + e.getMessage(), null);
      file.delete();
      return;
    } catch (UnsupportedOperationException anotherVersion) {
      deleteIfOrphaned(file);
      return;
    }
    if (!sender.recognizes(spool)) {
      deleteIfOrphaned(file);
      return;
    }
    if (!owner.isOfThisBoot()) {
      spool.discardRecords();
    }
    String source = "\"" + spool.source().name() + "\" of process " + owner.pid();
    closing.add(
        sender
            .adopt(spool)
            .ended()
            .thenAccept(totals ->
                report.accept(
                    "closed " + source + " after its last " + totals.accepted() + " events")));
  }

  /** The spool's age counts from when a scan first passed over it, since mapped writes set none. */
  private static void deleteIfOrphaned(SpoolFile file) throws IOException {
    Path mark = file.path().resolveSibling(file.path().getFileName() + ".seen");
    if (!Files.exists(mark)) {
      Files.createFile(mark);
    } else if (Files.getLastModifiedTime(mark)
        .toInstant()
        .plus(KEEP_ORPHANS)
        .isBefore(Instant.now())) {
      Warnings.warn("deleting " + file.path() + ", which no cluster has claimed in 7 days", null);
      file.delete();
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
      Warnings.warn("could not adopt " + path + ": " + e, null);
    }
  }
}
