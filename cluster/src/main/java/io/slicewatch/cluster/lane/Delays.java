package io.slicewatch.cluster.lane;

import io.slicewatch.engine.gaps.KeyHashes;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The gaps of the present wait for retries, and the keys that were posted in it. Such a gap holds
 * no other events, so once it is over it leaves all other keys exact.
 */
final class Delays {
  private final List<Long> gapIds = new ArrayList<>();
  private final Set<Integer> keys = new TreeSet<>();

  void add(Note.Delay more) {
    gapIds.addAll(more.gapIds());
    keys.addAll(more.keys());
  }

  void clear() {
    gapIds.clear();
    keys.clear();
  }

  Note.Delay all() {
    return new Note.Delay(List.copyOf(gapIds), List.copyOf(keys));
  }

  boolean isEmpty() {
    return gapIds.isEmpty() && keys.isEmpty();
  }

  boolean hasTooManyKeys() {
    return keys.size() > KeyHashes.MOST;
  }

  /** Those of some hashes that are not here yet, up to one too many. */
  List<Integer> lacking(IntStream hashes) {
    return hashes
        .filter(hash -> !keys.contains(hash))
        .distinct()
        .limit(Math.max(0, KeyHashes.MOST + 1 - keys.size()))
        .boxed()
        .toList();
  }

  /** The hashes of a post's keys. */
  static int[] keysOf(Post post) {
    IntStream.Builder hashes = IntStream.builder();
    for (Post.Part part : post.parts()) {
      for (Post.Line line : part.lines()) {
        int at = line.offset();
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
