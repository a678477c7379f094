package io.slicewatch.feeds.logs;

import static java.nio.file.StandardOpenOption.READ;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.feeds.FileWatch;
import io.slicewatch.feeds.PathText;
import io.slicewatch.feeds.PinnedFile;
import io.slicewatch.feeds.PinnedFile.Writers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One file, as the last look saw it. While it is <em>held</em>, it stays readable when it is
 * renamed or deleted, and no other file can get its inode.
 */
final class WatchedFile implements AutoCloseable {
  /** A writer that has not noticed a rotation or a deletion is given this long to write again. */
  static final long STRAGGLING_NS = MINUTES.toNanos(5);

  /** Only a user's link leads to a file that this user may not read. */
  static final class Forbidden extends IOException {
    private static final long serialVersionUID = 1;
  }

  final FileId id;

  /** The family that it was first seen in. */
  String firstFamily;

  /** Without the zeros at its end, once it has been opened. */
  long size;

  long modifiedNs;

  /** Whether the patterns gave it, and whether one names the file itself. */
  boolean isListed = true;

  boolean isMatched;
  boolean isDeleted;
  boolean hasGrownDeleted;
  boolean wasRenamed;

  /** Whether another file has taken over from it. */
  boolean isRotated;

  /** Whether it is held though it is idle, if the kernel does not say whether it has a writer. */
  boolean awaitsSuccessor;

  /** Whether a batch that the cluster has taken has a mark of it. */
  boolean isMarked;

  /** It is known only of a deleted file. */
  Writers writers = Writers.UNKNOWN;

  /** When it was last written, or left its writer's name, on the monotonic clock. */
  long changedNanos;

  /** Whether it has been opened once, without which nothing is known of its writers. */
  private boolean wasTried;

  private final WrittenPart written = new WrittenPart(this);
  private long length;
  private Set<Integer> linkOwners;
  private Path path;
  private String place;
  private String family;
  private @Nullable PinnedFile pin;
  private @Nullable FileChannel channel;

  WatchedFile(FoundFile found, long nowNanos) {
    id = found.id();
    size = found.size();
    length = size;
    modifiedNs = found.modifiedNs();
    isMatched = found.isMatched();
    linkOwners = found.linkOwners();
    path = found.path();
    place = PathText.of(path);
    family = LogNames.familyOf(place);
    firstFamily = family;
    long ageNs = MILLISECONDS.toNanos(System.currentTimeMillis()) - modifiedNs;
    changedNanos = nowNanos - Math.clamp(ageNs, 0, 2 * STRAGGLING_NS);
  }

  /** Holds a deleted file through another process's descriptor, if that still leads to it. */
  static @Nullable WatchedFile behind(Path descriptor, FileId id, long nowNanos)
      throws IOException {
    PinnedFile pinned = PinnedFile.behind(descriptor);
    WatchedFile file = null;
    try {
      BasicFileAttributes now = Files.readAttributes(pinned.path(), BasicFileAttributes.class);
      FileId own = new FileId(String.valueOf(now.fileKey()), now.creationTime().to(NANOSECONDS));
      if (now.isRegularFile() && own.mayBe(id)) {
        Path path = DeletedFiles.formerPath(pinned.location());
        long modifiedNs = now.lastModifiedTime().to(NANOSECONDS);
        file =
            new WatchedFile(
                new FoundFile(id, path, now.size(), modifiedNs, false, Set.of()), nowNanos);
        file.pin = pinned;
      }
      return file;
    } finally {
      if (file == null) {
        pinned.close();
      }
    }
  }

  /** Where it is, or was when it was deleted. */
  Path path() {
    return path;
  }

  /** The same, as {@link PathText}. */
  String place() {
    return place;
  }

  String family() {
    return family;
  }

  WatchedFiles.Sighting sighting() {
    return new WatchedFiles.Sighting(id, place, firstFamily);
  }

  boolean isHeld() {
    return pin != null;
  }

  boolean isIdle(long nowNanos) {
    return nowNanos - changedNanos > STRAGGLING_NS;
  }

  /** Whether nothing more is expected to be written to it. */
  boolean hasEnded(long nowNanos) {
    return writers == Writers.UNKNOWN
        ? (isRotated || !isListed) && isIdle(nowNanos) && !isOpenForWriting()
        : writers == Writers.NONE;
  }

  /**
   * A name only suggests that a file was rotated: two jobs may write logs that differ in a date.
   */
  private boolean isOpenForWriting() {
    try {
      Writers now = pin != null && channel != null ? pin.writers() : Writers.NONE;
      return now == Writers.SOME || (now == Writers.UNKNOWN && awaitsSuccessor);
    } catch (IOException cannotAsk) {
      return true;
    }
  }

  /** Holds it unless it has ended, and finds how much has been written. */
  void hold(long nowNanos) throws IOException {
    boolean isTrial = !wasTried && !isHeld();
    wasTried = true;
    written.expire();
    try {
      if (isTrial || !hasEnded(nowNanos)) {
        open();
      }
      if (channel != null) {
        long end = written.endIn(length);
        changedNanos = end > size ? nowNanos : changedNanos;
        size = end;
      }
    } finally {
      if (isTrial && hasEnded(nowNanos)) {
        close();
      }
    }
  }

  void listedAs(FoundFile found, long nowNanos) {
    isListed = true;
    isMatched = found.isMatched();
    linkOwners = found.linkOwners();
    saw(found.path(), found.size(), found.modifiedNs(), nowNanos);
  }

  /** Finds what has become of it, since no listing has it. Tells whether it is still in reach. */
  boolean trace(long nowNanos) throws IOException {
    isListed = false;
    isMatched = false;
    if (pin == null) {
      FoundFile found = FoundFile.at(path, false, linkOwners);
      if (found == null || !found.id().mayBe(id)) {
        return false;
      }
      saw(path, found.size(), found.modifiedNs(), nowNanos);
      return true;
    }
    boolean wasDeleted = isDeleted;
    if (!isDeleted && (Integer) Files.getAttribute(pin.path(), "unix:nlink") == 0) {
      isDeleted = true;
      changedNanos = isRotated ? changedNanos : nowNanos;
    }
    // Its size is final only if it was taken after the last writer had gone.
    Writers now = isDeleted && channel != null ? pin.writers() : Writers.UNKNOWN;
    Map<String, Object> file = Files.readAttributes(pin.path(), "size,lastModifiedTime");
    long newSize = (Long) Objects.requireNonNull(file.get("size"));
    hasGrownDeleted |= wasDeleted && newSize > length;
    if (now != Writers.UNKNOWN) {
      writers = now;
    }
    saw(
        DeletedFiles.formerPath(pin.location()),
        newSize,
        ((FileTime) Objects.requireNonNull(file.get("lastModifiedTime"))).to(NANOSECONDS),
        nowNanos);
    return true;
  }

  private void saw(Path newPath, long newSize, long newModifiedNs, long nowNanos) {
    boolean hasMoved = !newPath.equals(path);
    if (newSize != length || newModifiedNs != modifiedNs || (hasMoved && !isRotated)) {
      changedNanos = nowNanos;
    }
    size = newSize != length ? newSize : size;
    length = newSize;
    modifiedNs = newModifiedNs;
    if (hasMoved) {
      wasRenamed = true;
      path = newPath;
      place = PathText.of(path);
      family = LogNames.familyOf(place);
    }
  }

  /** Notes a truncation that a reading has found, so that the next look does not tell it again. */
  void wasRewritten(long nowNanos) {
    size = -1;
    length = -1;
    written.forget();
    changedNanos = nowNanos;
  }

  /**
   * Holds and opens it, unless that has been done. It is held even if it may not be read.
   *
   * @throws NoSuchFileException if it is no longer where it was seen
   */
  FileChannel open() throws IOException {
    if (pin == null) {
      PinnedFile pinned = LogLinks.pin(path);
      try {
        FoundFile found = FoundFile.at(path, false, linkOwners);
        Object inode = Files.getAttribute(pinned.path(), "fileKey");
        if (found == null || !found.id().mayBe(id) || !id.inode().equals(String.valueOf(inode))) {
          throw new NoSuchFileException(path.toString());
        } else if (!LogLinks.mayLead(linkOwners, pinned)) {
          throw new Forbidden();
        }
      } catch (IOException e) {
        pinned.close();
        throw e;
      }
      pin = pinned;
    }
    if (channel == null) {
      channel = FileChannel.open(pin.path(), READ);
    }
    return channel;
  }

  /** Whether it is open, and only a {@link FileWatch} can tell when its last writer has gone. */
  boolean hasUnknownWriters() {
    return channel != null && writers == Writers.UNKNOWN;
  }

  int addTo(FileWatch watch) throws IOException {
    return watch.add(Objects.requireNonNull(pin));
  }

  boolean hasGrownSinceTheLook() throws IOException {
    return open().size() != length;
  }

  /** How much it has now, or had at the last look if it ends in zeros. */
  long writtenBytes() throws IOException {
    return written.endIn(open().size());
  }

  /** See {@link PinnedFile#endOfData}. */
  long endOfData() throws IOException {
    open();
    return Objects.requireNonNull(pin).endOfData();
  }

  /** Reads up to so many bytes, and gives their number. */
  int read(long from, byte[] buffer, int length) throws IOException {
    ByteBuffer into = ByteBuffer.wrap(buffer, 0, length);
    while (into.hasRemaining() && open().read(into, from + into.position()) > 0) {}
    return into.position();
  }

  /** It is shorter if the file is. */
  byte[] bytesAt(long from, int length) throws IOException {
    byte[] bytes = new byte[length];
    return Arrays.copyOf(bytes, read(from, bytes, length));
  }

  HashedBytes spanAt(long from, int length) throws IOException {
    byte[] bytes = bytesAt(from, length);
    return HashedBytes.of(from, bytes, 0, bytes.length);
  }

  boolean has(Iterable<HashedBytes> spans) throws IOException {
    for (HashedBytes span : spans) {
      if (!span.equals(spanAt(span.from(), span.length()))) {
        return false;
      }
    }
    return true;
  }

  /** Lets go of it. It is opened again by its path if it is read. */
  @Override
  public void close() throws IOException {
    try (PinnedFile _ = pin;
        FileChannel _ = channel) {
      pin = null;
      channel = null;
    }
  }
}
