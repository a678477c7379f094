package io.slicewatch.feeds.logs;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.feeds.logs.WatchedFiles.Seen;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The marks that the files had, or will have, at some positions of the source.
 *
 * <p>Marks are saved before their batch is sent, under a number that the cluster keeps with the
 * batch. So the cluster says which of them count. Nothing is synced: a host that crashes loses the
 * ends of its logs too, so marks from another boot never count.
 */
final class TailState implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TailState.class);
  private static final int FORMAT = 5;
  private static final String REST = "at-rest-";

  /**
   * The marks after the batch that ends at a position, and has a number for its bookmark.
   *
   * @param completeNs every line from before this time of the cluster's lies before them
   */
  record Saved(long position, long number, TailMarks marks, long completeNs) {
    Saved with(TailMarks other) {
      return new Saved(position, number, other, completeNs);
    }
  }

  /** A batch's active marks, and the name of the file that has the rest. */
  private record Entry(Saved active, String rest) {}

  /** Marks count only for the same boot and patterns. */
  private record Stored(
      int format,
      String boot,
      List<String> patterns,
      List<Entry> saved,
      @Nullable TailOrigin origin,
      Seen seen) {}

  private final Path file;
  private final String boot;
  private final List<String> patterns;
  private final FileChannel lock;
  private final List<Saved> saved = new ArrayList<>();

  /** The marks at rest that have been written, by the names of their files. */
  private final Map<String, TailMarks> rests = new HashMap<>();

  /** A write that fails is tried again under the same name, so a full disk gathers no files. */
  private String nextRest = newRestName();

  private @Nullable TailOrigin origin;
  private Seen seen = Seen.NOTHING;

  /** Waits until no other agent has the same state. */
  TailState(Path folder, String boot, List<String> patterns) throws IOException {
    // It has parts of the logs' lines.
    Files.createDirectories(
        folder, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    this.file = folder.resolve("marks.json");
    this.boot = boot;
    this.patterns = patterns;
    this.lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      LOG.info("waiting for the agent that has {} to end", folder);
      var _ = lock.lock();
    }
    try {
      JsonNode json = JsonMapper.shared().readTree(Files.readAllBytes(file));
      if (json.path("boot").asString("").equals(boot)
          && json.path("patterns").equals(JsonMapper.shared().valueToTree(patterns))) {
        read(json);
      }
    } catch (NoSuchFileException | JacksonException _) {
      // The cluster's position then has no marks, which is a gap.
    }
  }

  private void read(JsonNode json) throws IOException {
    int format = json.path("format").asInt(0);
    if (format == FirstMarks.FORMAT) {
      saved.addAll(
          FirstMarks.read(json.path("saved"), Files.getLastModifiedTime(file).to(NANOSECONDS)));
    } else if (format == FORMAT) {
      Stored stored = JsonMapper.shared().treeToValue(json, Stored.class);
      for (Entry entry : stored.saved) {
        byte[] bytes = Files.readAllBytes(file.resolveSibling(entry.rest));
        TailMarks rest = JsonMapper.shared().readValue(bytes, TailMarks.class);
        saved.add(entry.active.with(entry.active.marks.with(rest)));
      }
      origin = stored.origin;
      seen = stored.seen;
    }
  }

  boolean hasMarks() {
    return !saved.isEmpty();
  }

  /** It is kept until the cluster has taken a batch. */
  @Nullable TailOrigin origin() {
    return origin;
  }

  Seen seen() {
    return seen;
  }

  @Nullable Saved find(long position, @Nullable Long number) {
    return saved.stream()
        .filter(each -> each.position == position && number != null && each.number == number)
        .findFirst()
        .orElse(null);
  }

  /**
   * Adds the marks of a batch that is about to be sent. Those of earlier tries from the same
   * position stay, since such a batch may still be on its way.
   */
  void save(long from, Saved next, Seen now) throws IOException {
    saved.removeIf(each -> each.position < from);
    saved.add(next);
    try {
      write(now);
    } catch (IOException e) {
      // That batch is never sent.
      saved.removeLast();
      throw e;
    }
  }

  void save(TailOrigin start, Seen now) throws IOException {
    origin = start;
    write(now);
  }

  void save(Seen now) throws IOException {
    if (!now.equals(seen)) {
      write(now);
    }
  }

  /** Forgets all other marks, once the cluster has taken a batch. */
  void taken(Saved batch, Seen now) throws IOException {
    saved.clear();
    saved.add(batch);
    if (origin != null || !now.equals(seen)) {
      origin = null;
      write(now);
    }
  }

  private void write(Seen now) throws IOException {
    List<Entry> entries = new ArrayList<>();
    for (Saved each : saved) {
      entries.add(new Entry(each.with(each.marks.active()), fileOf(each.marks.atRest())));
    }
    Path draft = file.resolveSibling("marks.json.new");
    Stored stored = new Stored(FORMAT, boot, patterns, entries, origin, now);
    Files.write(draft, JsonMapper.shared().writeValueAsBytes(stored));
    Files.move(draft, file, ATOMIC_MOVE);
    seen = now;
    rests.keySet().retainAll(entries.stream().map(Entry::rest).toList());
    for (Path each : FilePatterns.entriesOf(requireNonNull(file.getParent()))) {
      String name = each.getFileName().toString();
      if (name.startsWith(REST) && !rests.containsKey(name)) {
        Files.delete(each);
      }
    }
  }

  private static String newRestName() {
    return REST + UUID.randomUUID() + ".json";
  }

  /** Gives the name of a file with these marks, and writes one if there is none. */
  private String fileOf(TailMarks rest) throws IOException {
    for (Map.Entry<String, TailMarks> written : rests.entrySet()) {
      if (written.getValue().equals(rest)) {
        return written.getKey();
      }
    }
    String name = nextRest;
    Files.write(file.resolveSibling(name), JsonMapper.shared().writeValueAsBytes(rest));
    rests.put(name, rest);
    nextRest = newRestName();
    return name;
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }
}
