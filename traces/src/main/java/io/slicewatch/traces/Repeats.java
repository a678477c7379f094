package io.slicewatch.traces;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** Tells the records that a producer has sent again, by the IDs at a log's latest offsets. */
public final class Repeats {
  /**
   * What a record's repeats share.
   *
   * @param detail two records of one {@code scope} that differ only in this may or may not be one
   */
  public record Id(HashValue128 hash, int scope, long detail) {
    public static Id of(String text) {
      return new Id(Hashing.murmur3_128().hashCharsTo128Bits(text), 0, 0);
    }
  }

  /** Whether a record has come before. */
  public enum Seen {
    NO,
    YES,
    PERHAPS
  }

  private record Last(long offset, int scope, long detail) {}

  private final int window;

  /** In order of offset. */
  private final SequencedMap<HashValue128, Last> lasts = new LinkedHashMap<>();

  /** Looks back this many offsets, and this many IDs if records have several. */
  public Repeats(int window) {
    this.window = window;
  }

  /** Notes a record's ID, and tells whether the window before it had that. */
  public Seen add(Id id, long offset) {
    while (!lasts.isEmpty()
        && (lasts.size() > window || lasts.firstEntry().getValue().offset < offset - window)) {
      lasts.pollFirstEntry();
    }
    Last last = lasts.putLast(id.hash, new Last(offset, id.scope, id.detail));
    if (last == null) {
      return Seen.NO;
    }
    return last.scope == id.scope && last.detail != id.detail ? Seen.PERHAPS : Seen.YES;
  }
}
