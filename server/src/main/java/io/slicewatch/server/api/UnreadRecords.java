package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.engine.gaps.Gap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The stretches of time in which a relayed batch has records that could not be read. */
final class UnreadRecords {
  /** Past this many, a type's stretches are joined even if they do not touch. */
  private static final int MAX_STRETCHES = 1000;

  private final long earlyNs;
  private final long lateNs;
  private final List<Post.Loss> ended = new ArrayList<>();
  private final Map<List<String>, Post.Loss> lastByTypes = new LinkedHashMap<>();

  /** An event may be this much earlier, and this much later, than its record's time. */
  UnreadRecords(long earlyNs, long lateNs) {
    this.earlyNs = earlyNs;
    this.lateNs = lateNs;
  }

  /**
   * Adds a record of one of these types, or of any if none is given.
   *
   * @param isGuess see {@link Post.Loss}
   */
  void add(List<String> types, long timeNs, boolean isGuess) {
    long fromNs = timeNs - earlyNs;
    long untilNs = timeNs + lateNs;
    Post.Loss last = lastByTypes.get(types);
    if (last != null) {
      boolean touches = fromNs <= last.untilNs() && untilNs >= last.fromNs();
      if (touches || ended.size() >= MAX_STRETCHES) {
        fromNs = Math.min(fromNs, last.fromNs());
        untilNs = Math.max(untilNs, last.untilNs());
        isGuess |= last.isGuess();
      } else {
        ended.add(last);
      }
    }
    lastByTypes.put(types, new Post.Loss(Gap.Reason.MALFORMED, types, fromNs, untilNs, isGuess));
  }

  /** Where the records whose times are guesses lie, if those guesses are worth nothing. */
  List<Post.Loss> guessesSinceThePromise() {
    return losses().stream()
        .filter(Post.Loss::isGuess)
        .map(loss -> Post.Loss.sinceThePromise(loss.reason(), loss.types(), Long.MAX_VALUE))
        .distinct()
        .toList();
  }

  /** A new list of the stretches. */
  List<Post.Loss> losses() {
    List<Post.Loss> losses = new ArrayList<>(ended);
    losses.addAll(lastByTypes.values());
    return losses;
  }
}
