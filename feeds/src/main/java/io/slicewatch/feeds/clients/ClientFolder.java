package io.slicewatch.feeds.clients;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.slicewatch.emitter.host.TimeNamespace;
import io.slicewatch.emitter.host.UntrustedFolder;
import io.slicewatch.emitter.sender.ClockReadings;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * The files that one Python or Node emitter writes, as {@code docs/contributing/protocol.md}
 * describes them. A position in its log is a segment's number in the high half of a long, and an
 * offset in the low.
 */
final class ClientFolder {
  static final String HEADER = "source.json";
  static final int VERSION = 3;

  /** In place of a moment. A real one may be negative, if it is of another time namespace. */
  static final long NEVER = Long.MIN_VALUE;

  private static final String SEGMENT = ".log";
  private static final String DROPS = "drops";
  private static final int MOST_HEADER_BYTES = 4 << 20;
  private static final int DROPS_BYTES = 32;
  private static final int LOSS_AT = 16;
  private static final int TOLD_LOSS_AT = 24;
  private static final String WATCHED = "watched";
  private static final String STALLED = "stalled";
  private static final String BOOT = "boot-";
  private static final String AFTER = "after-";
  private static final String TYPE = "type-";
  private static final String LOST = "lost-";
  private static final String TOLD = "told-";
  private static final long LOSS_MARK_COVERS_NS = 100_000_000;
  private static final byte[] GAP = "gap ".getBytes(US_ASCII);

  /**
   * What an emitter says of itself.
   *
   * @param boot tells whose monotonic clock its moments are
   * @param shiftNs how far its time namespace has put that ahead, or null if it does not say
   */
  record Header(
      int version,
      String source,
      String incarnation,
      List<String> events,
      String boot,
      @Nullable Long shiftNs) {
    /** A source's lane must never change, and agents of earlier releases may have had version 1. */
    boolean isInHostsLane() {
      return version > 1;
    }
  }

  /** A line of the log. {@code next} is the position after it. */
  sealed interface Line {
    long next();
  }

  /**
   * An event, at a moment on the monotonic clock, with its emitter's idea of the cluster's time.
   * From version 3 on, it may have the lead of that clock.
   */
  record Event(
      long next, long momentNs, ClockReadings.@Nullable Lead lead, long timeNs, byte[] json)
      implements Line {}

  /** The moments of the first and last of some events that were dropped. */
  record Drops(long next, long firstNs, long lastNs) implements Line {}

  /** A line that is not as an emitter writes them, or segments that are missing. */
  record Damage(long next) implements Line {}

  /** Some lines, the position after them, and whether the log had no more. */
  record Lines(List<Line> lines, long next, boolean isEnd) {}

  private final Path path;
  private final UntrustedFolder files;

  /** How far the moments in its files are ahead of this process's. The header says. */
  private long leadNs;

  ClientFolder(Path path) {
    this.path = path;
    this.files = new UntrustedFolder(path);
  }

  Path path() {
    return path;
  }

  Header header() throws IOException {
    Header header =
        JsonMapper.shared().readValue(files.read(HEADER, MOST_HEADER_BYTES), Header.class);
    Long shiftNs = header.shiftNs();
    leadNs = shiftNs == null ? 0 : shiftNs - TimeNamespace.SHIFT_NS;
    return header;
  }

  /**
   * Whether it was written since the host's last boot. A container may have a boot ID of its own,
   * but neither a listening socket nor a file in memory outlasts a reboot.
   */
  boolean isOfThisBoot(Header header, LivenessSocket liveness)
      throws IOException, InterruptedException {
    String boot = ClockFiles.boot();
    if (boot.equals(header.boot()) || files.list().contains(BOOT + boot) || files.isInMemory()) {
      return true;
    } else if (liveness.hasEnded()) {
      return false;
    }
    files.create(BOOT + boot);
    return true;
  }

  long firstPosition() throws IOException {
    return segments().stream().findFirst().orElse(0L) << Integer.SIZE;
  }

  /** The drops since the last line, which the log itself may have had no room to tell of. */
  Drops latestDrops() throws IOException {
    ByteBuffer moments = ByteBuffer.wrap(files.read(DROPS, DROPS_BYTES));
    long firstNs = moments.getLong();
    long lastNs = moments.getLong();
    return lastNs == 0
        ? new Drops(0, NEVER, NEVER)
        : new Drops(0, firstNs - leadNs, lastNs - leadNs);
  }

  /** The drops of forked children that could make no folder, oldest first. */
  List<Drops> markedLosses() throws IOException {
    return moments(LOST).stream().map(ns -> new Drops(0, ns, ns + LOSS_MARK_COVERS_NS)).toList();
  }

  void unmark(Drops loss) throws IOException {
    files.delete(LOST + (loss.firstNs() + leadNs));
  }

  /**
   * A child that cannot even make a mark writes a new number into {@code drops} at each drop. This
   * gives that number, or 0 if the cluster has been told of it.
   */
  long unmarkedLoss() throws IOException {
    ByteBuffer words = ByteBuffer.wrap(files.read(DROPS, DROPS_BYTES));
    boolean isNew =
        words.limit() > TOLD_LOSS_AT && words.getLong(LOSS_AT) != words.getLong(TOLD_LOSS_AT);
    return isNew ? words.getLong(LOSS_AT) : 0;
  }

  /** It writes in place, which needs no room. */
  void noteTold(long unmarkedLoss) throws IOException {
    try (FileChannel file = files.open(DROPS)) {
      file.write(ByteBuffer.allocate(Long.BYTES).putLong(0, unmarkedLoss), TOLD_LOSS_AT);
    }
  }

  /** The types that its header does not list, and of which it has dropped events. */
  List<String> markedTypes() throws IOException {
    return marks(TYPE).toList();
  }

  /** The moment of the last drop that the cluster knows of, or the least long. */
  long toldUntilNs() throws IOException {
    return moments(TOLD).stream().reduce(NEVER, Math::max);
  }

  /** A mark is an empty file, which can be made on a full file system. */
  void markTold(long momentNs) throws IOException {
    List<Long> earlier = moments(TOLD);
    files.create(TOLD + (momentNs + leadNs));
    for (long ns : earlier) {
      if (ns < momentNs) {
        files.delete(TOLD + (ns + leadNs));
      }
    }
  }

  private List<Long> moments(String prefix) throws IOException {
    return marks(prefix).map(ns -> Long.parseLong(ns) - leadNs).sorted().toList();
  }

  private Stream<String> marks(String prefix) throws IOException {
    return files.list().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()));
  }

  /**
   * When its emitter started, by its host's wall clock or by its first event if that is earlier.
   */
  long startedNs() throws IOException {
    long createdNs =
        Files.getLastModifiedTime(path.resolve(HEADER), NOFOLLOW_LINKS).to(TimeUnit.NANOSECONDS);
    List<Line> lines = read(firstPosition(), 1).lines();
    // An offset from the boot before its own makes an event's time far too early.
    return !lines.isEmpty()
            && lines.getFirst() instanceof Event first
            && createdNs - first.timeNs() < TimeUnit.HOURS.toNanos(1)
        ? Math.min(createdNs, first.timeNs())
        : createdNs;
  }

  /** Records a cluster time from before its emitter's start, unless an earlier agent has. */
  void markStartedAfter(long timeNs) {
    try {
      if (marks(AFTER).findAny().isEmpty()) {
        files.create(AFTER + timeNs);
      }
    } catch (IOException refused) {
      // Without the mark, it may have started at any time.
    }
  }

  /** A cluster time that is known to be before its emitter's start, or 0. */
  long startedAfterNs() throws IOException {
    return marks(AFTER).mapToLong(Long::parseLong).min().orElse(0);
  }

  /**
   * Reads the whole lines that start at a position, in one segment: about so many bytes of them.
   */
  Lines read(long position, int mostBytes) throws IOException {
    long segment = position >>> Integer.SIZE;
    // A segment is complete once a later one exists, so that must be known before it is read.
    long later = segments().stream().filter(each -> each > segment).findFirst().orElse(-1L);
    List<Line> lines = new ArrayList<>();
    long next = position;
    try (FileChannel file = files.open(segment + SEGMENT)) {
      long leftBytes = Math.max(0, file.size() - (int) position);
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(leftBytes, mostBytes));
      while (buffer.hasRemaining()
          && file.read(buffer, (int) position + (long) buffer.position()) > 0) {
        // Each read moves the buffer's position.
      }
      byte[] bytes = buffer.array();
      for (int start = 0, end = 0; end < buffer.position(); end++) {
        if (bytes[end] == '\n') {
          next = position + end + 1;
          lines.add(parse(bytes, start, end, next));
          start = end + 1;
        }
      }
      if (leftBytes > mostBytes) {
        return lines.isEmpty() ? read(position, 2 * mostBytes) : new Lines(lines, next, false);
      }
    } catch (NoSuchFileException gone) {
      next = later < 0 ? position : later << Integer.SIZE;
      lines.add(new Damage(next));
    }
    return new Lines(lines, later < 0 ? next : later << Integer.SIZE, later < 0);
  }

  private Line parse(byte[] bytes, int start, int end, long next) {
    int first = indexOf(' ', bytes, start, end);
    int second = indexOf(' ', bytes, first + 1, end);
    try {
      long middle = number(bytes, first + 1, second);
      if (Arrays.equals(bytes, start, first + 1, GAP, 0, GAP.length)) {
        return new Drops(next, middle - leadNs, number(bytes, second + 1, end) - leadNs);
      }
      byte[] json = Arrays.copyOfRange(bytes, second + 1, end);
      int comma = indexOf(',', bytes, start, first);
      ClockReadings.Lead lead = comma < first ? parseLead(bytes, comma + 1, first) : null;
      return new Event(next, number(bytes, start, comma) - leadNs, lead, middle, json);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      return new Damage(next);
    }
  }

  private static ClockReadings.Lead parseLead(byte[] bytes, int start, int end) {
    int comma = indexOf(',', bytes, start, end);
    return new ClockReadings.Lead(
        number(bytes, start, comma), comma < end ? number(bytes, comma + 1, end) : 0);
  }

  private static int indexOf(char wanted, byte[] bytes, int start, int end) {
    int at = start;
    while (at < end && bytes[at] != wanted) {
      at++;
    }
    return at;
  }

  private static long number(byte[] bytes, int start, int end) {
    return Long.parseLong(new String(bytes, start, end - start, US_ASCII));
  }

  /** Gives the emitter back the room of the segments before a position. */
  void trim(long position) throws IOException {
    for (long segment : segments()) {
      if (segment < position >>> Integer.SIZE) {
        files.delete(segment + SEGMENT);
      }
    }
  }

  /** Tells the emitter that the cluster waits for it. */
  void markWatched() throws IOException {
    files.create(WATCHED);
  }

  boolean isWatched() {
    return Files.exists(path.resolve(WATCHED), NOFOLLOW_LINKS);
  }

  /** Tells the emitter whether the cluster has stopped taking its batches. */
  void markStalled(boolean isStalled) throws IOException {
    if (isStalled) {
      files.create(STALLED);
    } else {
      files.delete(STALLED);
    }
  }

  boolean isStalled() {
    return Files.exists(path.resolve(STALLED), NOFOLLOW_LINKS);
  }

  /** The header goes first, since a folder without one is left alone. */
  void delete() throws IOException {
    files.delete(HEADER);
    files.deleteAll();
  }

  private List<Long> segments() throws IOException {
    return files.list().stream()
        .filter(name -> name.endsWith(SEGMENT))
        .map(name -> Long.valueOf(name.substring(0, name.length() - SEGMENT.length())))
        .sorted()
        .toList();
  }

  static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return files.toList();
    }
  }
}
