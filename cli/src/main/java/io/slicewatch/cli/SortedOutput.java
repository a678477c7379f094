package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Prints verdicts that several threads find. They come out in order of time, unless there are so
 * many that they are sorted and printed a part at a time.
 */
final class SortedOutput {
  private static final int MAX_HELD_BYTES = 16 << 20;

  private record Entry(long timeNs, VerdictId id, byte[] text) implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return timeNs != other.timeNs ? Long.compare(timeNs, other.timeNs) : id.compareTo(other.id);
    }
  }

  private final OutputStream out =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), 1 << 16);
  private final boolean json;
  private final List<Entry> held = new ArrayList<>();
  private long heldBytes;

  SortedOutput(boolean json) {
    this.json = json;
  }

  void add(Verdict verdict) {
    hold(verdict, json ? verdict.toJson() + "\n" : VerdictText.render(verdict.toJson()));
  }

  /** Adds a verdict with a word in front, which in JSON is the member {@code change}. */
  void addChange(Verdict verdict, String word) {
    hold(
        verdict,
        json
            ? "{\"change\":\"" + word + "\"," + verdict.toJson().substring(1) + "\n"
            : word + " " + VerdictText.render(verdict.toJson()));
  }

  private void hold(Verdict verdict, String text) {
    Entry entry = new Entry(verdict.timeNs(), verdict.id(), text.getBytes(UTF_8));
    synchronized (this) {
      held.add(entry);
      heldBytes += entry.text.length;
      if (heldBytes > MAX_HELD_BYTES) {
        flush();
      }
    }
  }

  synchronized void flush() {
    held.sort(null);
    try {
      for (Entry entry : held) {
        out.write(entry.text);
      }
      out.flush();
    } catch (IOException e) {
      throw CommandFailure.unfinished("cannot write to standard output: " + e.getMessage());
    }
    held.clear();
    heldBytes = 0;
  }
}
