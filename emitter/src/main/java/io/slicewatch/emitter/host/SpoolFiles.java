package io.slicewatch.emitter.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.slicewatch.emitter.spool.SpoolMemory;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where spools live: {@code ROOT/PROCESS/N.spool}, beside a file {@code lock} that the process
 * holds for as long as it lives. One lock for a process, and not one for a spool, keeps both its
 * open files and an adopter's scan small.
 *
 * <p>The default roots are private to the user. Shared memory comes first, because there no
 * write-back can stall {@code emit}.
 */
final class SpoolFiles {
  static final String LOCK = "lock";

  private static final boolean POSIX =
      FileSystems.getDefault().supportedFileAttributeViews().contains("posix");

  /** The channel is kept, since closing it, or its being collected, would free the lock. */
  private record OwnFolder(Path path, FileChannel lock) {}

  private static final Map<Path, OwnFolder> OWN_FOLDERS = new HashMap<>();
  private static long spoolsCreated;

  private record Spare(long bytes, long measuredNs) {}

  private static final long SPARE_FRESH_NS = 50_000_000;
  private static final Map<Path, Spare> SPARE = new ConcurrentHashMap<>();

  private final List<Path> roots = new ArrayList<>();
  private final boolean chosenByUser;

  SpoolFiles(@Nullable Path directory) {
    chosenByUser = directory != null;
    if (directory != null) {
      roots.add(directory.toAbsolutePath().normalize());
    } else {
      // An application may have a temporary folder of its own, where no adopter would look.
      Stream.of("/dev/shm", "/tmp", System.getProperty("java.io.tmpdir"))
          .map(Path::of)
          .filter(Files::isDirectory)
          .distinct()
          .forEach(parent -> roots.add(parent.resolve("slicewatch-" + userId())));
    }
  }

  static String userId() {
    try {
      return Files.getAttribute(Path.of("/proc/self"), "unix:uid").toString();
    } catch (IOException | UnsupportedOperationException e) {
      return System.getProperty("user.name");
    }
  }

  /** Returns where a spool may go, best first. */
  List<Path> roots() {
    return roots;
  }

  /** Returns the roots that exist, and that no other user could have planted spools in. */
  List<Path> rootsToScan() {
    return roots.stream().filter(Files::isDirectory).filter(this::isTrusted).toList();
  }

  private boolean isTrusted(Path root) {
    try {
      return chosenByUser
          || !POSIX
          || (Files.getPosixFilePermissions(root, NOFOLLOW_LINKS)
                  .equals(PosixFilePermissions.fromString("rwx------"))
              && (Files.getAttribute(root, "unix:uid").toString().equals(userId())
                  || Files.getOwner(root).getName().equals(userId())));
    } catch (IOException e) {
      return false;
    }
  }

  /**
   * Creates a spool in the first root that has room for it to fill. If all are merely full, the
   * application goes on with a spool that nobody can adopt, so that its death is a gap.
   */
  SpoolMemory create(int bytes, long likelyPeakBytes) {
    List<String> failures = new ArrayList<>();
    for (Path root : roots()) {
      try {
        return createUninterruptiblyIn(root, bytes, likelyPeakBytes);
      } catch (IOException e) {
        failures.add(root + ": " + e);
      }
    }
    if (roots.stream()
        .anyMatch(
            root -> Files.isWritable(root) && root.toFile().getUsableSpace() < likelyPeakBytes)) {
      WarningLog.warn("no room for a spool, so a crash will lose events. Tried " + failures, null);
      return SpoolMemory.unshared(bytes);
    }
    String message = "no place for a spool; set SLICEWATCH_SPOOL_DIR. Tried " + failures;
    throw new UncheckedIOException(message, new IOException(message));
  }

  /** An interrupt closes a channel, and threads are often interrupted just as they last emit. */
  private SpoolFile createUninterruptiblyIn(Path root, int bytes, long likelyPeakBytes)
      throws IOException {
    boolean interrupted = false;
    try {
      while (true) {
        interrupted |= Thread.interrupted();
        try {
          return createIn(root, bytes, likelyPeakBytes);
        } catch (ClosedByInterruptException again) {
          interrupted = true;
        }
      }
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private SpoolFile createIn(Path root, int bytes, long likelyPeakBytes) throws IOException {
    Path file;
    synchronized (OWN_FOLDERS) {
      OwnFolder folder = OWN_FOLDERS.get(root);
      if (folder == null || !Files.isDirectory(folder.path())) {
        folder = claimFolder(root);
        OWN_FOLDERS.put(root, folder);
      }

      if (root.toFile().getUsableSpace() < likelyPeakBytes) {
        throw new IOException("under " + (likelyPeakBytes >> 20) + " MiB is free");
      }
      file = folder.path().resolve(spoolsCreated++ + SpoolFile.SUFFIX);
      Files.createFile(file, privately("rw-------"));
    }
    return SpoolFile.map(file, bytes);
  }

  private OwnFolder claimFolder(Path root) throws IOException {
    try {
      Files.createDirectories(root, privately("rwx------"));
    } catch (FileAlreadyExistsException e) {
      throw new IOException("it is not a directory", e);
    }
    if (!isTrusted(root)) {
      throw new IOException("it is not private to this user");
    }
    // The folder gets its name only once it is locked, or an adopter could take it for dead.
    String name = ProcessIdentity.SELF.folderName(ThreadLocalRandom.current().nextInt());
    Path folder =
        Files.createDirectory(root.resolve(POSIX ? "." + name : name), privately("rwx------"));
    FileChannel lock = createLocked(folder.resolve(LOCK));
    LifeSign.showIn(folder);
    return new OwnFolder(Files.move(folder, root.resolve(name)), lock);
  }

  private static FileChannel createLocked(Path file) throws IOException {
    FileChannel lock = FileChannel.open(file, CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException("files cannot be locked there");
    }
    return lock;
  }

  /** Replaces the locks that a cleaner has deleted, so that this process's death can be seen. */
  static void restoreOwnLocks() {
    synchronized (OWN_FOLDERS) {
      OWN_FOLDERS.replaceAll((root, folder) -> withLock(folder));
    }
  }

  private static OwnFolder withLock(OwnFolder folder) {
    Path named = folder.path().resolve(LOCK);
    if (Files.exists(named) || !Files.isDirectory(folder.path())) {
      return folder;
    }
    // It gets its name only once it is locked.
    Path draft = folder.path().resolve("." + LOCK);
    OwnFolder relocked = folder;
    try {
      folder.lock().close();
      relocked = new OwnFolder(folder.path(), createLocked(draft));
      Files.move(draft, named, ATOMIC_MOVE);
    } catch (IOException triedAgainSoon) {
      // Until then its death is a silence, and so a gap.
    }
    return relocked;
  }

  /** Returns the free space beside a process's folder, which thousands of spools may ask for. */
  static long spareBytes(Path folder) {
    Spare spare = SPARE.get(folder);
    if (spare == null || System.nanoTime() - spare.measuredNs() > SPARE_FRESH_NS) {
      // A mapping outlives the removal of its folder, so this asks the nearest one that is left.
      File place = folder.toFile();
      while (!place.exists() && place.getParentFile() != null) {
        place = place.getParentFile();
      }
      spare = new Spare(place.getUsableSpace(), System.nanoTime());
      SPARE.put(folder, spare);
    }
    return spare.bytes();
  }

  static FileAttribute<?>[] privately(String permissions) {
    if (!POSIX) {
      return new FileAttribute<?>[0];
    }
    return new FileAttribute<?>[] {
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions))
    };
  }

  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> entries = Files.list(folder)) {
      return entries.toList();
    }
  }

  /** Returns the spools in a process's folder. */
  static List<Path> spoolsIn(Path folder) throws IOException {
    List<String> names = new UntrustedFolder(folder).list();
    return names.stream()
        .filter(name -> name.endsWith(SpoolFile.SUFFIX))
        .map(folder::resolve)
        .toList();
  }

  /** Removes a process's folder if no spool is left, and returns whether it did. */
  static boolean removeIfEmpty(Path folder) throws IOException {
    if (!spoolsIn(folder).isEmpty()) {
      return false;
    }
    new UntrustedFolder(folder).deleteAll();
    return true;
  }

  static void removeOwnFoldersIfEmpty() {
    synchronized (OWN_FOLDERS) {
      for (OwnFolder folder : OWN_FOLDERS.values()) {
        try {
          removeIfEmpty(folder.path());
        } catch (IOException leftForAnAdopter) {
          // The next scan on this host removes it.
        }
      }
    }
  }
}
