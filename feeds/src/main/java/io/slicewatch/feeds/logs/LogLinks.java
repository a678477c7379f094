package io.slicewatch.feeds.logs;

import static java.util.Objects.requireNonNull;

import io.slicewatch.feeds.PinnedFile;
import java.io.IOException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;

/**
 * Follows symbolic links without lending the agent's rights to whoever made them. A link of root's,
 * or of the agent's own user, may lead anywhere. Another user's leads only to a file of that user,
 * or to one that everybody may read.
 */
final class LogLinks {
  private static final int MOST_LINKS = 40;

  /**
   * A path with no links in it, where nothing need be.
   *
   * @param owners of the links that led there, but for root and the agent's own user
   */
  record Resolved(Path path, Set<Integer> owners) {
    static final Resolved ROOT = new Resolved(Path.of("/"), Set.of());
  }

  private LogLinks() {}

  /**
   * Goes from a folder to one of its names.
   *
   * @throws FileSystemLoopException if the links have no end
   */
  static Resolved resolve(Resolved folder, Path name) throws IOException {
    Path at = folder.path;
    Set<Integer> owners = new HashSet<>(folder.owners);
    Deque<Path> names = new ArrayDeque<>(Set.of(name));
    for (int links = 0; !names.isEmpty(); ) {
      at = at.resolve(names.removeFirst()).normalize();
      if (Files.isSymbolicLink(at)) {
        if (++links > MOST_LINKS) {
          throw new FileSystemLoopException(folder.path.resolve(name).toString());
        }
        // The owner and the target must be one link's, though its name may be given to another.
        try (PinnedFile link = pin(at)) {
          owners.add(ownerOf(link.path()));
          Path target = link.target();
          for (int index = target.getNameCount() - 1; index >= 0; index--) {
            names.addFirst(target.getName(index));
          }
        }
        at = Resolved.ROOT.path;
        owners.remove(0);
        owners.remove(ownerOf(Path.of("/proc/self")));
      }
    }
    return new Resolved(at, Set.copyOf(owners));
  }

  /**
   * Pins what is at a path that had no links in it.
   *
   * @throws NoSuchFileException if it has been moved, or a folder has been swapped for a link
   */
  static PinnedFile pin(Path path) throws IOException {
    PinnedFile pinned = new PinnedFile(path);
    if (!pinned.location().equals(path)) {
      pinned.close();
      throw new NoSuchFileException(path.toString());
    }
    return pinned;
  }

  /** Whether links of these users may lead to a file. */
  static boolean mayLead(Set<Integer> owners, PinnedFile file) throws IOException {
    if (owners.isEmpty() || owners.equals(Set.of(ownerOf(file.path())))) {
      return true;
    }
    boolean isPublic = permits(file.path(), PosixFilePermission.OTHERS_READ);
    for (Path at = file.location(); isPublic && at.getParent() != null; at = at.getParent()) {
      try (PinnedFile folder = pin(requireNonNull(at.getParent()))) {
        isPublic = permits(folder.path(), PosixFilePermission.OTHERS_EXECUTE);
      }
    }
    return isPublic;
  }

  private static boolean permits(Path path, PosixFilePermission right) throws IOException {
    return Files.getPosixFilePermissions(path).contains(right);
  }

  private static int ownerOf(Path path) throws IOException {
    return (Integer) Files.getAttribute(path, "unix:uid");
  }
}
