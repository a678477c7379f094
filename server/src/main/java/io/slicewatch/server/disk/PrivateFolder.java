package io.slicewatch.server.disk;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Keeps other users out of a data folder, however it was made.
 *
 * <p>Both the folder and what Slicewatch keeps in it are closed. Either is enough, and the folder
 * itself cannot always be: it may be another user's mount point, or serve other programs too.
 */
final class PrivateFolder {
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");
  private static final Pattern OWN_NAME =
      Pattern.compile("state|logs|node-\\d+|settings|membership|cluster|lock");
  private static final int STICKY_BIT = 0x200;

  private PrivateFolder() {}

  /**
   * Creates a folder for its owner alone, unless it exists. Folders above it get the usual mode.
   */
  static void create(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Files.createDirectories(folder.toAbsolutePath().getParent());
      Files.createDirectories(folder, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    }
  }

  /** Takes away all rights of the group and of others, or refuses a folder where it cannot. */
  static void close(Path root) throws IOException {
    List<Path> entries;
    try (Stream<Path> listing = Files.list(root)) {
      entries = listing.toList();
    }
    boolean shared =
        ((int) Files.getAttribute(root, "unix:mode") & STICKY_BIT) != 0
            || entries.stream().anyMatch(PrivateFolder::isAnotherProgramsFolder);
    boolean rootIsClosed = !shared && restrict(root);
    for (Path entry : entries) {
      if (isOwn(entry) && !restrict(entry) && !rootIsClosed) {
        throw new DataFolder.Unusable(
            entry
                + " can be read by other users, and this user cannot change that."
                + " Give it to this user, on a file system that has permissions");
      }
    }
  }

  /** Says whether a file or folder is now closed to all but its owner. */
  static boolean restrict(Path path) throws IOException {
    Set<PosixFilePermission> rights = Files.getPosixFilePermissions(path);
    try {
      if (rights.retainAll(OWNER_ONLY)) {
        Files.setPosixFilePermissions(path, rights);
      }
    } catch (FileSystemException notOurs) {
      return false;
    }
    return OWNER_ONLY.containsAll(Files.getPosixFilePermissions(path));
  }

  private static boolean isOwn(Path entry) {
    return OWN_NAME.matcher(entry.getFileName().toString()).matches();
  }

  private static boolean isAnotherProgramsFolder(Path entry) {
    return Files.isDirectory(entry) && !isOwn(entry) && !entry.endsWith("lost+found");
  }
}
