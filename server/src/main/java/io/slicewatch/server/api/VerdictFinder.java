package io.slicewatch.server.api;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds stored verdicts by their IDs. A search that takes too long goes on when it is asked again.
 */
final class VerdictFinder {
  /** The searches that wait to go on are for at most this many IDs. */
  private static final int MOST_IDS = 10_000;

  private record Search(NewestFirst place, Set<VerdictId> missing, List<Verdict> found) {
    boolean findsLastIn(byte[] bytes) {
      for (VerdictBatch batch = VerdictBatch.withEndings(bytes); batch.next(); ) {
        if (missing.remove(new VerdictId(batch.idHigh(), batch.idLow()))) {
          found.add(batch.verdict().withoutEvidence());
        }
      }
      return missing.isEmpty();
    }
  }

  /** The verdicts, without their evidence, or else an ID that the log does not have. */
  record Outcome(List<Verdict> verdicts, @Nullable VerdictId absent) {}

  private final VerdictLog log;
  private final Duration patience;
  private final SequencedMap<Set<VerdictId>, Search> unfinished = new LinkedHashMap<>();

  VerdictFinder(VerdictLog log, Duration patience) {
    this.log = log;
    this.patience = patience;
  }

  /** Fails with a 503 if it needs more time. */
  Outcome find(Set<VerdictId> ids) {
    Search earlier = take(ids);
    Search search =
        earlier != null
            ? earlier
            : new Search(new NewestFirst(log), new HashSet<>(ids), new ArrayList<>());
    return switch (search.place.search(patience, search::findsLastIn)) {
      case FOUND -> new Outcome(search.found, null);
      case ABSENT -> new Outcome(List.of(), search.missing.iterator().next());
      case UNFINISHED -> {
        keep(ids, search);
        throw HttpFailure.unavailable(
            "this node is still searching the stored verdicts for %s. Ask it again"
                .formatted(search.missing.iterator().next()));
      }
    };
  }

  private synchronized @Nullable Search take(Set<VerdictId> ids) {
    return unfinished.remove(ids);
  }

  private synchronized void keep(Set<VerdictId> ids, Search search) {
    unfinished.put(ids, search);
    while (unfinished.keySet().stream().mapToInt(Set::size).sum() > MOST_IDS) {
      unfinished.pollFirstEntry();
    }
  }
}
