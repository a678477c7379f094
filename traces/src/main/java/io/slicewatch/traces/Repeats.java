package io.slicewatch.traces;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Tells the records that a producer has sent again, by the IDs at a log's latest offsets. */
public final class Repeats {
  /**
   * What a record's repeats share.
   *
   * @param detail two records that differ only in this may or may not be one
   * @param lookalike so may two records that have different hashes, and share this
   */
  public record Id(HashValue128 hash, long detail, @Nullable HashValue128 lookalike) {
    public static Id of(String text) {
      return new Id(Hashing.murmur3_128().hashCharsTo128Bits(text), 0, null);
    }
  }

  /** Whether a record has come before. */
  public enum Seen {
    NO,
    YES,
    PERHAPS
  }

  private record Last(long offset, long detail, @Nullable HashValue128 lookalike) {}

  private final int window;

  /** In order of offset. */
  private final SequencedMap<HashValue128, Last> lasts = new LinkedHashMap<>();

  /** The lookalikes in {@link #lasts}, each with how many have it. */
  private final Map<HashValue128, Integer> lookalikes = new HashMap<>();

  /** Looks back this many offsets, and this many IDs if records have several. */
  public Repeats(int window) {
    this.window = window;
  }

  /** Notes a record's ID, and tells whether the window before it had that. */
  public Seen add(Id id, long offset) {
    while (!lasts.isEmpty()
        && (lasts.size() > window || lasts.firstEntry().getValue().offset < offset - window)) {
      count(lasts.pollFirstEntry().getValue().lookalike, -1);
    }
    boolean looksKnown = id.lookalike != null && lookalikes.containsKey(id.lookalike);
    count(id.lookalike, 1);
    Last last = lasts.putLast(id.hash, new Last(offset, id.detail, id.lookalike));
    if (last == null) {
      return looksKnown ? Seen.PERHAPS : Seen.NO;
    }
    count(last.lookalike, -1);
    return last.detail != id.detail ? Seen.PERHAPS : Seen.YES;
  }

  private void count(@Nullable HashValue128 lookalike, int more) {
    if (lookalike != null) {
      lookalikes.merge(lookalike, more, (had, _) -> had + more == 0 ? null : had + more);
    }
  }
}
