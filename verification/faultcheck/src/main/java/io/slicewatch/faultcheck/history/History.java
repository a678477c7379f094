package io.slicewatch.faultcheck.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/** A history that is being written, by any number of threads, as one line of JSON an entry. */
public final class History implements AutoCloseable {
  public static final int VERSION = 4;

  private final List<Entry> entries = new ArrayList<>();
  private final Map<String, Integer> lines = new HashMap<>();
  private final Writer file;

  public History(Path path) throws IOException {
    file = Files.newBufferedWriter(path);
  }

  public static List<Entry> read(Path path) throws IOException {
    try (Stream<String> lines = Files.lines(path)) {
      List<Entry> read = lines.map(l -> JsonMapper.shared().readValue(l, Entry.class)).toList();
      if (only(Entry.Began.class, read).stream().noneMatch(b -> b.version() == VERSION)) {
        throw new IOException(path + " is not a history of version " + VERSION);
      }
      return read;
    }
  }

  /** The entries of one kind, in order. */
  public static <T extends Entry> List<T> only(Class<T> kind, List<Entry> entries) {
    return entries.stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public void add(Entry entry) {
    String line = JsonMapper.shared().writeValueAsString(entry) + "\n";
    synchronized (this) {
      entries.add(entry);
      try {
        file.write(line);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns the number of a verdict's {@link Entry.Line}, which is added if it is new. */
  public synchronized int line(String json) {
    return lines.computeIfAbsent(
        json,
        _ -> {
          add(new Entry.Line(lines.size(), json));
          return lines.size();
        });
  }

  public synchronized List<Entry> entries() {
    return List.copyOf(entries);
  }

  @Override
  public synchronized void close() throws IOException {
    file.close();
  }
}
