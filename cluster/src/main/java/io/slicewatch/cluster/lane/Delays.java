package io.slicewatch.cluster.lane;

import io.slicewatch.engine.gaps.KeyHashes;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The gaps of the present wait for retries, and the keys that were posted in it. Such a gap holds
 * no other events, so once it is over it leaves all other keys exact.
 */
final class Delays {
  /** So many hashes get a filter of the usual size. As many again widen it for all that follow. */
  private static final int MOST_LISTED = 1 << 14;

  /** What one filter may take in a shard, which saves it once for each rule. */
  private static final long MOST_BYTES_A_SHARD = 4 << 20;

  /** What it may take on its way from the lane, to every copy of every shard. */
  private static final long MOST_BYTES_SENT = 32 << 20;

  private final List<Long> gapIds = new ArrayList<>();
  private final Set<Integer> listed = new TreeSet<>();
  private @Nullable KeyHashes earlier;

  void add(Note.Delay more) {
    gapIds.addAll(more.gapIds());
    listed.addAll(more.keys());
    earlier = more.filter() == null ? earlier : KeyHashes.fromBytes(more.filter());
    if (listed.size() >= MOST_LISTED) {
      earlier = earlier == null ? null : earlier.widened();
      earlier = keys();
      listed.clear();
    }
  }

  void clear() {
    gapIds.clear();
    listed.clear();
    earlier = null;
  }

  Note.Delay all() {
    return new Note.Delay(
        gapIds(), List.copyOf(listed), earlier == null ? null : earlier.toBytes());
  }

  List<Long> gapIds() {
    return List.copyOf(gapIds);
  }

  /** The keys, in a filter that so many rules and copies of shards can afford. */
  KeyHashes keysFor(long rules, int copies) {
    return keys()
        .within(
            Math.min(
                MOST_BYTES_A_SHARD / Math.max(1, rules), MOST_BYTES_SENT / Math.max(1, copies)));
  }

  private KeyHashes keys() {
    IntStream hashes = listed.stream().mapToInt(Integer::intValue);
    return earlier == null ? KeyHashes.of(hashes) : earlier.plus(hashes);
  }

  boolean isEmpty() {
    return gapIds.isEmpty() && listed.isEmpty() && earlier == null;
  }

  /** Those of some hashes that are not here yet. */
  List<Integer> lacking(IntStream hashes) {
    return hashes
        .filter(hash -> !listed.contains(hash) && (earlier == null || !earlier.mayHave(hash)))
        .distinct()
        .boxed()
        .toList();
  }

  /** The hashes of those of a post's keys that could be read. */
  static int[] keysOf(Post post) {
    IntStream.Builder hashes = IntStream.builder();
    for (Post.Part part : post.parts()) {
      for (Post.Line line : part.lines()) {
        int at = line.offset();
        if (at < 0) {
          continue;
        }
        for (FieldType type : post.schemas().get(line.schema()).types()) {
          if (type == FieldType.KEY) {
            hashes.add(KeyHashes.hash(post.values(), at));
          }
          at += line.lost() && type != FieldType.KEY ? 0 : Values.length(type, post.values(), at);
        }
      }
    }
    return hashes.build().toArray();
  }
}
