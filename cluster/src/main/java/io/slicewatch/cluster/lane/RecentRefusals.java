package io.slicewatch.cluster.lane;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import io.slicewatch.wire.DropReason;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which events were refused in each source's last post that had any. A post that comes again, from
 * its client or from its node after a failover, can so be answered as it was the first time.
 */
final class RecentRefusals {
  /** The oldest sources are forgotten above this. Each weighs one, and one more for each run. */
  private static final int MOST_WEIGHT = 20_000;

  /** Events in a row, by their numbers in their post, that were refused for one reason. */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  @JsonPropertyOrder({"first", "count", "reason"})
  record RefusedRun(int first, int count, DropReason reason) {}

  private final SequencedMap<Long, Note.RefusedLines> bySource = new LinkedHashMap<>();
  private int weight;

  /**
   * Makes the note for a post.
   *
   * @param knownFrom the first number in the post from which no refusal is missing
   */
  static Note.RefusedLines note(
      Post.Part first, int knownFrom, SortedMap<Integer, DropReason> refused) {
    List<RefusedRun> runs = new ArrayList<>();
    refused.forEach((number, reason) -> {
      RefusedRun last = runs.isEmpty() ? null : runs.getLast();
      if (last != null && last.reason == reason && last.first + last.count == number) {
        runs.set(runs.size() - 1, new RefusedRun(last.first, last.count + 1, reason));
      } else {
        runs.add(new RefusedRun(number, 1, reason));
      }
    });
    return new Note.RefusedLines(idOf(first), first.firstSequence(), knownFrom, runs);
  }

  void put(Note.RefusedLines lines) {
    weight += weightOf(lines) - weightOf(bySource.remove(lines.source()));
    while (weight > MOST_WEIGHT && !bySource.isEmpty()) {
      weight -= weightOf(bySource.pollFirstEntry().getValue());
    }
    bySource.put(lines.source(), lines);
  }

  boolean knows(Post.Part first) {
    return bySource.containsKey(idOf(first));
  }

  /** Why any of a post's first few events were refused before, or null if that is forgotten. */
  @Nullable Map<Integer, DropReason> find(Post.Part first, int repeated) {
    Note.RefusedLines kept = bySource.get(idOf(first));
    if (kept == null || first.firstSequence() - kept.firstSequence() < kept.knownFrom()) {
      return null;
    }
    long shift = first.firstSequence() - kept.firstSequence();
    Map<Integer, DropReason> refused = new TreeMap<>();
    for (RefusedRun run : kept.runs()) {
      long end = Math.min(repeated, run.first - shift + run.count);
      for (long number = Math.max(0, run.first - shift); number < end; number++) {
        refused.put((int) number, run.reason);
      }
    }
    return refused;
  }

  /** The oldest first. */
  List<Note.RefusedLines> stored() {
    return List.copyOf(bySource.values());
  }

  private static int weightOf(Note.@Nullable RefusedLines lines) {
    return lines == null ? 0 : 1 + lines.runs().size();
  }

  private static long idOf(Post.Part first) {
    return Receipts.idOf(PostedSources.info(first), 0);
  }
}
