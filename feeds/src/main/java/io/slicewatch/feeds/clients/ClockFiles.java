package io.slicewatch.feeds.clients;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;

import io.slicewatch.emitter.host.TimeNamespace;
import io.slicewatch.emitter.host.UnslewedClock;
import io.slicewatch.emitter.sender.ClockReadings;
import io.slicewatch.emitter.sender.ClockShift;
import io.slicewatch.feeds.ClusterTimes;
import io.slicewatch.feeds.Nodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What an agent writes down of the cluster's clock: an offset for the emitters to stamp events
 * with, and its last reading, from which the next agent can tell that the host was suspended in
 * between. Events may wait through several agents, so the reading is saved with the shifts that
 * earlier ones showed.
 */
final class ClockFiles {
  private static final long READING_EVERY_NS = 400_000_000;
  private static final int READING_WORDS = 5;
  private static final int MOST_SHIFTS = 32;

  private final Path readingFile;
  private final Path offsetFile;
  private long publishedOffsetNs;
  private long savedAtNs = Long.MIN_VALUE;
  private ClockReadings.@Nullable Summary lastReading;
  private final List<ClockShift> shifts = new ArrayList<>();

  ClockFiles(Path readingFile, Path offsetFile) {
    this.readingFile = readingFile;
    this.offsetFile = offsetFile;
    load();
  }

  /** The ID of the kernel's boot, within which moments can be compared. */
  static String boot() throws IOException {
    return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
  }

  /** Starts to read the cluster's clock, from what earlier agents of this boot have saved. */
  ClusterTimes resume(Nodes nodes) throws InterruptedException {
    ClusterTimes times = ClusterTimes.start(nodes, lastReading);
    times.readings().allowFor(shifts);
    return times;
  }

  private void load() {
    try {
      String[] words = savedWords();
      if (words.length < 4 || !words[0].equals(boot())) {
        return;
      }
      long leadNs = words.length > 4 ? Long.parseLong(words[4]) - TimeNamespace.SHIFT_NS : 0;
      lastReading =
          new ClockReadings.Summary(
              Long.parseLong(words[1]) - leadNs,
              new ClockReadings.Span(
                  Long.parseLong(words[2]) + leadNs, Long.parseLong(words[3]) + leadNs));
      for (int i = READING_WORDS; i + 2 < words.length; i += 3) {
        shifts.add(
            new ClockShift(
                Long.parseLong(words[i]) - leadNs,
                Long.parseLong(words[i + 1]),
                Long.parseLong(words[i + 2])));
      }
    } catch (IOException | NumberFormatException none) {
      // This is the first agent.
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
      save(reading);
    }
    long widthNs = offset.latestNs() - offset.earliestNs();
    if (Math.abs(offset.middleNs() - publishedOffsetNs) > widthNs / 4
        || !Files.exists(offsetFile)) {
      replace(offsetFile, Long.toString(offset.middleNs()));
      publishedOffsetNs = offset.middleNs();
    }
  }

  private void save(ClockReadings.Summary reading) throws IOException {
    Optional.ofNullable(lastReading).flatMap(reading::shiftSince).ifPresent(shifts::add);
    lastReading = reading;
    if (shifts.size() > MOST_SHIFTS) {
      shifts.addFirst(shifts.removeFirst().plus(shifts.removeFirst()));
    }
    ClockReadings.Span offset = reading.offset();
    List<Object> words = new ArrayList<>();
    words.addAll(List.of(boot(), reading.monotonicNs(), offset.earliestNs(), offset.latestNs()));
    words.add(TimeNamespace.SHIFT_NS);
    shifts.forEach(
        each -> words.addAll(List.of(each.byMonotonicNs(), each.roseNs(), each.fellNs())));
    // Node cannot read the unslewed clock, so its emitters count from this.
    ClockReadings.Lead lead = UnslewedClock.lead();
    if (lead != null) {
      words.add("lead=" + System.nanoTime() + "," + lead.leadNs() + "," + lead.doubtNs());
    }
    replace(readingFile, words.stream().map(String::valueOf).collect(Collectors.joining(" ")));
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
