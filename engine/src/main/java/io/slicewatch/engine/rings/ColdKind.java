package io.slicewatch.engine.rings;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.tiles.TimeField;
import java.util.List;

/**
 * The rows of one shape that are in tiles, and what they add up to. All their instances are live.
 */
final class ColdKind {
  /** A hash of the description, so that it means the same in every engine. */
  final long id;

  final byte[] description;
  final SavedShape saved;
  final SavedShape.InRings own;
  final int[] parentMasks;

  /** For each part, where a row has the time at which its instance entered its state. */
  final List<TimeField> entryTimes;

  /** For each part, what its instances add to their rule's digest. */
  final long[] digests;

  long rows;

  ColdKind(byte[] description, SavedShape saved, SavedShape.InRings own) {
    this.id = idOf(description);
    this.description = description;
    this.saved = saved;
    this.own = own;
    this.parentMasks = RowRing.parentMasks(own.shape());
    this.entryTimes =
        saved.parts().stream()
            .map(each -> new TimeField(id, ColdRowCodec.timeOffset(each.part().since())))
            .toList();
    this.digests = new long[saved.parts().size()];
  }

  static long idOf(byte[] description) {
    return Hashing.komihash5_0().hashBytesToLong(description);
  }

  RuleFamily family() {
    return own.shape().family;
  }

  /** Returns the index of a rule's part, or -1. */
  int partOf(int rule) {
    int part = saved.parts().size() - 1;
    while (part >= 0 && saved.parts().get(part).rule() != rule) {
      part--;
    }
    return part;
  }

  /** Returns the hash under which tiles list a parent's children of this kind. */
  int parent(int mask, long keysHash) {
    return (int) (keysHash + id) + mask * 0x9E37_79B9;
  }
}
