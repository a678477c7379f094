package io.slicewatch.feeds.clients;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A folder in which every user can make spools and remove only their own, as in {@code /tmp}. */
final class SharedFolder {
  static final Path HARD_LINK_SETTING = Path.of("/proc/sys/fs/protected_hardlinks");
  private static final int MODE = 01777;
  private static final int MODE_BITS = 07777;

  private SharedFolder() {}

  /**
   * Java cannot ask an open file for its owner. So only the kernel can keep a user from swapping in
   * a hard link to another's file, between the agent's check and its use.
   */
  static void requireProtectedHardLinks(Path setting) throws IOException {
    if (Files.exists(setting) && Files.readAllLines(setting).contains("0")) {
      throw new IOException(
          "--all-users is not safe while users can link to each other's files."
              + " Run: sysctl -w fs.protected_hardlinks=1");
    }
  }

  /** Makes the folder, or takes it over from an emitter that was first. Its parent is trusted. */
  static void claim(Path folder) throws IOException {
    if (Files.notExists(folder, NOFOLLOW_LINKS)) {
      Files.createDirectories(folder);
    }
    requireNoLink(folder);
    Object user = ClientAgent.ownUser();
    if (!user.equals(Files.getAttribute(folder, "unix:uid", NOFOLLOW_LINKS))) {
      try {
        Files.setAttribute(folder, "unix:uid", user, NOFOLLOW_LINKS);
      } catch (FileSystemException refused) {
        throw new IOException(
            folder + " belongs to another user, so --all-users needs root or CAP_CHOWN", refused);
      }
      // Until now its owner could replace it.
      requireNoLink(folder);
    }
    if (((int) Files.getAttribute(folder, "unix:mode", NOFOLLOW_LINKS) & MODE_BITS) != MODE) {
      Files.setAttribute(folder, "unix:mode", MODE, NOFOLLOW_LINKS);
    }
  }

  private static void requireNoLink(Path folder) throws IOException {
    if (!Files.isDirectory(folder, NOFOLLOW_LINKS)) {
      throw new IOException(folder + " is a link or a file. --all-users needs a folder's own path");
    }
  }
}
