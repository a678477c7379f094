package io.slicewatch.traces;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Reads a file of Debezium's changes as the {@code kafka} command reads their topic. */
final class ChangeExport {
  /** An export has several partitions, so it is searched further back than one of those. */
  private static final int WINDOW = 400_000;

  /** Past this many, stretches are joined even if they do not touch. */
  private static final int MOST_STRETCHES = 1000;

  private final TraceOptions options;
  private final Repeats repeats;

  /** Partitions follow one another in a file, so a change's time does not show that it is new. */
  private final SeenHashes everSeen = new SeenHashes();

  private final List<TraceSummary.Missed> missed = new ArrayList<>();
  private long changes;
  private long repeated;
  private long lastChangeNs;
  private long firstChangeNs = Long.MAX_VALUE;

  ChangeExport(TraceOptions options) {
    this(options, WINDOW);
  }

  ChangeExport(TraceOptions options, int window) {
    this.repeats = new Repeats(window);
    this.options = options;
  }

  /**
   * Gives the next change as an event, or null if it does not count.
   *
   * @throws IllegalArgumentException if it is no change, or one that cannot be judged
   */
  @Nullable JsonNode eventOf(JsonNode value) {
    RowChange change = new RowChange(value);
    RequiredAssumptions.refusalOf(change, options, false)
        .ifPresent(refusal -> {
          throw new IllegalArgumentException(refusal);
        });
    if (change.isDelete() && change.mayLackOldRow(options.assumed()) && !change.hasSchema()) {
      throw new IllegalArgumentException(
          "without its schema, any column of this deleted row may be one that Debezium has made up. If %s, add --assume %s"
              .formatted(Assumption.FULL_IDENTITY.meaning(), Assumption.FULL_IDENTITY));
    }
    ObjectNode event = change.toEvent(options.assumed());
    change.markType(event, options.eventColumn());
    long timeNs = change.timeNs();
    Repeats.Id id =
        ChangeIds.inFile(change, options.assumed().contains(Assumption.PRIMARY_KEYS), changes);
    Repeats.Seen seen = repeats.add(id, changes++);
    if (seen == Repeats.Seen.NO && !everSeen.add(id.hash().getAsLong())) {
      seen = Repeats.Seen.PERHAPS;
    }
    if (seen == Repeats.Seen.PERHAPS) {
      miss(timeNs, timeNs);
    } else if (seen == Repeats.Seen.YES) {
      repeated++;
    } else if (change.replacesMissedChanges()) {
      // A connector misses nothing that is earlier than a change which it has sent.
      miss(lastChangeNs <= timeNs ? lastChangeNs : 0, timeNs);
    } else if (!change.isSnapshot()) {
      lastChangeNs = timeNs;
      firstChangeNs = Math.min(firstChangeNs, timeNs);
    }
    return seen == Repeats.Seen.NO ? event : null;
  }

  private void miss(long fromNs, long untilNs) {
    TraceSummary.Missed last = missed.isEmpty() ? null : missed.getLast();
    if (last != null
        && (missed.size() >= MOST_STRETCHES
            || (fromNs <= last.untilNs() && untilNs >= last.fromNs()))) {
      missed.set(
          missed.size() - 1,
          new TraceSummary.Missed(
              Math.min(fromNs, last.fromNs()), Math.max(untilNs, last.untilNs())));
    } else {
      missed.add(new TraceSummary.Missed(fromNs, untilNs));
    }
  }

  /** Where changes may be missing. A snapshot before the first change is only the file's start. */
  List<TraceSummary.Missed> missed() {
    return missed.stream()
        .filter(each -> each.untilNs() >= firstChangeNs)
        .map(
            each -> new TraceSummary.Missed(Math.max(each.fromNs(), firstChangeNs), each.untilNs()))
        .toList();
  }

  List<String> notes() {
    return repeated == 0
        ? List.of()
        : List.of("changes that repeat earlier ones do not count: " + repeated);
  }
}
