package io.slicewatch.feeds.clients;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import io.slicewatch.emitter.host.TimeNamespace;
import io.slicewatch.emitter.sender.ClockReadings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What an agent writes down of the cluster's clock: an offset for the emitters to stamp events
 * with, and its last reading, from which the next agent can tell that the host was suspended in
 * between.
 */
final class ClockFiles {
  private static final long READING_EVERY_NS = 400_000_000;

  private final Path readingFile;
  private final Path offsetFile;
  private long publishedOffsetNs;
  private long savedAtNs = Long.MIN_VALUE;

  ClockFiles(Path readingFile, Path offsetFile) {
    this.readingFile = readingFile;
    this.offsetFile = offsetFile;
  }

  /** The ID of the kernel's boot, within which moments can be compared. */
  static String boot() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
  }

  /** The reading that an agent has saved since this boot, if any has. */
  ClockReadings.@Nullable Summary lastReading() {
    try {
      String[] words = savedWords();
      if (words.length < 4 || !words[0].equals(boot())) {
        return null;
      }
      long leadNs = words.length > 4 ? Long.parseLong(words[4]) - TimeNamespace.SHIFT_NS : 0;
      return new ClockReadings.Summary(
          Long.parseLong(words[1]) - leadNs,
          new ClockReadings.Span(
              Long.parseLong(words[2]) + leadNs, Long.parseLong(words[3]) + leadNs));
    } catch (IOException | NumberFormatException none) {
      return null;
    }
  }

  /** The cluster's time at the saved reading, of whichever boot, or 0 if there is none. */
  long lastKnownTimeNs() {
    try {
      String[] words = savedWords();
      return words.length < 4 ? 0 : Long.parseLong(words[1]) + Long.parseLong(words[2]);
    } catch (IOException | NumberFormatException none) {
      return 0;
    }
  }

  private String[] savedWords() throws IOException {
    Object owner = Files.getAttribute(readingFile, "unix:uid", NOFOLLOW_LINKS);
    return ClientAgent.ownUser().equals(owner)
        ? Files.readString(readingFile).split(" ", -1)
        : new String[0];
  }

  /**
   * An offset is kept while it is near the middle of what is known, so that stamps do not jitter.
   */
  void publish(ClockReadings.Summary reading) throws IOException {
    ClockReadings.Span offset = reading.offset();
    // An emitter needs the reading to make sense of the offset.
    if (reading.monotonicNs() - READING_EVERY_NS > savedAtNs) {
      savedAtNs = reading.monotonicNs();
      replace(
          readingFile,
          boot()
              + " "
              + savedAtNs
              + " "
              + offset.earliestNs()
              + " "
              + offset.latestNs()
              + " "
              + TimeNamespace.SHIFT_NS);
    }
    long widthNs = offset.latestNs() - offset.earliestNs();
    if (Math.abs(offset.middleNs() - publishedOffsetNs) > widthNs / 4
        || !Files.exists(offsetFile)) {
      replace(offsetFile, Long.toString(offset.middleNs()));
      publishedOffsetNs = offset.middleNs();
    }
  }

  /** Other users may write to the folder, so a draft has a name that they cannot foresee. */
  private static void replace(Path file, String text) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + "." + UUID.randomUUID());
    try {
      Files.move(Files.writeString(draft, text, CREATE_NEW), file, ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
  }
}
