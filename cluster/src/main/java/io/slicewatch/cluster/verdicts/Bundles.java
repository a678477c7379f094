package io.slicewatch.cluster.verdicts;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Where the log's {@link Bundle}s are. A rule loses its verdicts oldest first, so that no violation
 * outlasts its withdrawal: once one has gone, those before it in the bundles count as gone too.
 */
public final class Bundles {
  /**
   * One bundle.
   *
   * @param entry its own offset
   * @param span the batches in it, by their first offsets
   */
  public record Place(long entry, VerdictRun span) {}

  /** In the order of their spans, which do not overlap. */
  private final List<Place> places = new ArrayList<>();

  private final Map<String, Long> expiredEnds = new TreeMap<>();

  void restore(List<Place> saved, Map<String, Long> savedEnds) {
    places.addAll(saved);
    expiredEnds.putAll(savedEnds);
  }

  void add(long entry, Bundle bundle) {
    places.removeIf(
        old -> old.span.firstOffset() >= bundle.firstOffset() && old.span.end() <= bundle.end());
    bundle.batches().stream()
        .map(spared -> VerdictRun.of(spared.offset(), spared.batch(), spared.storedNs()))
        .reduce(VerdictRun::plus)
        .ifPresent(span -> places.add(new Place(entry, span)));
    places.sort(Comparator.comparingLong(place -> place.span.firstOffset()));
    bundle.expiredEnds().forEach((rule, end) -> expiredEnds.merge(rule, end, Math::max));
  }

  /** Forgets every rule's verdicts below an offset. */
  void expire(long offset) {
    places.removeIf(place -> place.span.end() <= offset);
    replaceSpans(span -> span.firstOffset() < offset ? span.from(offset) : span);
    expiredEnds.values().removeIf(end -> end <= offset);
  }

  void removeIf(Predicate<Place> some) {
    places.removeIf(some);
  }

  void replaceSpans(UnaryOperator<VerdictRun> change) {
    places.replaceAll(place -> new Place(place.entry, change.apply(place.span)));
  }

  List<Place> places() {
    return Collections.unmodifiableList(places);
  }

  /** The first bundle with a batch from an offset on, if any. */
  @Nullable Place from(long offset) {
    return places.stream().filter(place -> place.span.end() > offset).findFirst().orElse(null);
  }

  /** The end of the last span of some bundles, or 0. */
  long endOf(Predicate<Place> some) {
    return places.stream().filter(some).mapToLong(place -> place.span.end()).max().orElse(0);
  }

  /** The log must be kept from this offset on, which is past its end if there is no bundle. */
  long firstEntry() {
    return places.stream().mapToLong(Place::entry).min().orElse(Long.MAX_VALUE);
  }

  /** See {@link VerdictMessage.Page#expiredEnds}. */
  Map<String, Long> expiredEnds() {
    return Collections.unmodifiableMap(expiredEnds);
  }
}
