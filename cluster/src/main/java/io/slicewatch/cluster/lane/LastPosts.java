package io.slicewatch.cluster.lane;

import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When the last post without times of each event type had come.
 *
 * @param othersNs a post of any type may have come as late as this
 */
public record LastPosts(Map<String, Long> nsByType, long othersNs) {
  static final LastPosts NONE = new LastPosts(Map.of(), 0);

  /** Trouble that is only suspected is over long before this. */
  private static final long LISTED_FOR_NS = Duration.ofMinutes(1).toNanos();

  private static final int MOST_TYPES = 64;

  /** One post. If it names no types, or very many, it stands for all. */
  static LastPosts of(Collection<String> types, long arrivalNs) {
    if (types.isEmpty() || types.size() > MOST_TYPES) {
      return new LastPosts(Map.of(), arrivalNs);
    }
    Map<String, Long> nsByType = new TreeMap<>();
    types.forEach(type -> nsByType.put(type, arrivalNs));
    return new LastPosts(nsByType, 0);
  }

  /** Releases before 0.5.0 tell only the latest time. */
  static LastPosts told(@Nullable LastPosts posts, long latestNs) {
    return posts != null ? posts : of(List.of(), latestNs);
  }

  long latestNs() {
    return nsByType.values().stream().reduce(othersNs, Math::max);
  }

  LastPosts and(LastPosts more) {
    Map<String, Long> both = new TreeMap<>(nsByType);
    more.nsByType.forEach((type, atNs) -> both.merge(type, atNs, Math::max));
    long oldNs = Math.max(latestNs(), more.latestNs()) - LISTED_FOR_NS;
    long restNs = Math.max(othersNs, more.othersNs);
    while (!both.isEmpty()) {
      Map.Entry<String, Long> oldest =
          Collections.min(both.entrySet(), Map.Entry.comparingByValue());
      if (both.size() <= MOST_TYPES && oldest.getValue() > oldNs) {
        break;
      }
      restNs = Math.max(restNs, oldest.getValue());
      both.remove(oldest.getKey());
    }
    return new LastPosts(both, restNs);
  }

  /** The posts from a time on that are later than those which are known. */
  LastPosts newTo(LastPosts known, long fromNs) {
    long afterNs = Math.max(known.othersNs, fromNs - 1);
    Map<String, Long> news = new TreeMap<>(nsByType);
    news.entrySet()
        .removeIf(post ->
            post.getValue() <= Math.max(afterNs, known.nsByType.getOrDefault(post.getKey(), 0L)));
    return new LastPosts(news, othersNs > afterNs ? othersNs : 0);
  }
}
