package io.slicewatch.server.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.cluster.log.RestoredMarks;
import io.slicewatch.server.process.Fatal;
import io.slicewatch.server.process.Predecessor;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A node's folder, locked for as long as this object is open.
 *
 * <p>It holds {@code lock}, {@code pid}, a few small settings files, and under {@code state} what
 * the actors store. A settings file is text: a line with the format's version and the checksum of
 * the rest, then {@code name=value} lines.
 */
public final class DataFolder implements AutoCloseable {
  /** The folder cannot be used, for a reason that its operator must fix. */
  public static final class Unusable extends IOException {
    private static final long serialVersionUID = 1;

    public Unusable(String message) {
      super(message);
    }
  }

  private static final int FORMAT = 1;
  private static final Pattern HEADER =
      Pattern.compile("slicewatch format (\\d{1,9}) crc32c (\\w+)\n");

  private final Path root;
  private final FileChannel lock;

  private DataFolder(Path root, FileChannel lock) {
    this.root = root;
    this.lock = lock;
  }

  /**
   * Creates the folder if need be, locks it, closes it to other users, and records this process's
   * ID in it.
   */
  public static DataFolder open(Path path) throws IOException {
    Path root = path.toAbsolutePath().normalize();
    if (Files.exists(root) && !Files.isDirectory(root)) {
      throw new Unusable(path + " is not a folder");
    }
    PrivateFolder.create(root);
    syncPathTo(root);
    FileChannel lock =
        FileChannel.open(root.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!Predecessor.outwait(() -> lock.tryLock() != null)) {
      lock.close();
      Path pid = root.resolve("pid");
      throw new Unusable(
          path
              + " is in use by "
              + (Files.exists(pid)
                  ? "process " + Files.readString(pid).strip()
                  : "another process"));
    }
    PrivateFolder.close(root);
    recordPid(root);
    return new DataFolder(root, lock);
  }

  /**
   * Makes the names that lead to a file or folder durable. Whoever made them, perhaps a moment ago,
   * may not have.
   */
  public static void syncPathTo(Path path) throws IOException {
    Path real = path.toRealPath();
    Object device = Files.getAttribute(real, "unix:dev");
    for (Path above = real.getParent(); above != null; above = above.getParent()) {
      if (Files.isReadable(above) && device.equals(Files.getAttribute(above, "unix:dev"))) {
        FileOperations.syncFolder(above);
      }
    }
  }

  /** A node must start on a full disk too, since only it can trim its logs. */
  private static void recordPid(Path root) throws IOException {
    String text = ProcessHandle.current().pid() + "\n";
    Path file = root.resolve("pid");
    try {
      Files.move(
          Files.writeString(root.resolve("pid.new"), text), file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException noRoom) {
      try (FileChannel inPlace = FileChannel.open(file, StandardOpenOption.WRITE)) {
        inPlace.truncate(inPlace.write(US_ASCII.encode(text)));
      }
    }
  }

  public Path path() {
    return root;
  }

  /** Where the actors' files are. */
  public Path state() throws IOException {
    return subfolder("state");
  }

  /** Where a local cluster's nodes write their logs. */
  public Path logs() throws IOException {
    return subfolder("logs");
  }

  /** Nothing inside a folder survives a loss of power unless the folder's own name does. */
  private Path subfolder(String name) throws IOException {
    Path folder = root.resolve(name);
    PrivateFolder.create(folder);
    PrivateFolder.close(root);
    FileOperations.syncFolder(root);
    return folder;
  }

  /** Marks every log as a restored copy, durably. */
  public void markRestored() throws IOException {
    Path state = state();
    try (Stream<Path> paths = Files.walk(state, 3, FileVisitOption.FOLLOW_LINKS)) {
      List<Path> segments =
          paths.filter(path -> RestoredMarks.isSegment(state.relativize(path).toString())).toList();
      for (Path segment : segments) {
        new FileOperations(root, Fatal::stop)
            .replace(segment.resolve(RestoredMarks.NAME), new byte[1]);
      }
    }
  }

  /** The values in a settings file, or null if there is no such file. */
  public @Nullable Map<String, String> read(String name) throws IOException {
    return read(root, name);
  }

  /** The same for a folder that need not be locked. */
  public static @Nullable Map<String, String> read(Path folder, String name) throws IOException {
    Path file = folder.resolve(name);
    if (!Files.exists(file)) {
      return null;
    }
    String text = new String(Files.readAllBytes(file), UTF_8);
    Matcher header = HEADER.matcher(text);
    boolean known = header.lookingAt();
    if (known && Integer.parseInt(header.group(1)) > FORMAT) {
      throw new Unusable(file + " is in format " + header.group(1) + ", from a newer Slicewatch");
    }
    if (!known || !header.group(2).equals(checksum(text.substring(header.end())))) {
      throw new Unusable(
          file
              + " is damaged. Delete it, and start the node with --join and all the other options"
              + " that it had, such as --port, --host and --machine");
    }
    Map<String, String> values = new TreeMap<>();
    for (String line : text.substring(header.end()).lines().toList()) {
      int equals = line.indexOf('=');
      values.put(line.substring(0, equals), line.substring(equals + 1));
    }
    return values;
  }

  /** Replaces a settings file, atomically and durably, unless it holds these values already. */
  public synchronized void write(String name, Map<String, String> values) throws IOException {
    StringBuilder lines = new StringBuilder();
    new TreeMap<>(values).forEach((key, value) -> lines.append(key + "=" + value + "\n"));
    String text =
        "slicewatch format " + FORMAT + " crc32c " + checksum(lines.toString()) + "\n" + lines;
    Path file = root.resolve(name);
    byte[] bytes = text.getBytes(UTF_8);
    if (!Files.exists(file) || !Arrays.equals(Files.readAllBytes(file), bytes)) {
      new FileOperations(root, Fatal::stop).replace(file, bytes);
      PrivateFolder.restrict(file);
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static String checksum(String text) {
    CRC32C crc = new CRC32C();
    crc.update(text.getBytes(UTF_8));
    return Long.toHexString(crc.getValue());
  }
}
