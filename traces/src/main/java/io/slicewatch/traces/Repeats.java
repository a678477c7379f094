package io.slicewatch.traces;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the records that a producer has sent again, by the IDs at a log's latest offsets.
 *
 * <p>A repeat has its original's time. So a record whose ID is not here is new only if it is later
 * than every record that has been forgotten. See journal/repeats.md.
 */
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

  /**
   * When a record happened, which is the same for its repeats.
   *
   * @param rank orders the records of one time, such as those of a transaction
   */
  public record Moment(long timeNs, long rank) {
    /** Of a record whose time says nothing of its repeats'. */
    public static final Moment NONE = new Moment(Long.MIN_VALUE, 0);

    public boolean isAfter(Moment other) {
      return timeNs != other.timeNs ? timeNs > other.timeNs : rank > other.rank;
    }
  }

  /** Whether a record has come before. */
  public enum Seen {
    NO,
    YES,
    PERHAPS
  }

  private record Last(long offset, long detail, @Nullable HashValue128 lookalike, Moment moment) {}

  private final int window;

  /** In order of offset. */
  private final SequencedMap<HashValue128, Last> lasts = new LinkedHashMap<>();

  /** The lookalikes in {@link #lasts}, each with how many have it. */
  private final Map<HashValue128, Integer> lookalikes = new HashMap<>();

  /** Those of {@link #lasts} that have been {@linkplain #reject rejected}. */
  private final Set<HashValue128> rejected = new HashSet<>();

  /** No record that has come, and whose ID is not in {@link #lasts}, is after this. */
  private Moment forgotten = Moment.NONE;

  /** Looks back this many offsets, and this many IDs if records have several. */
  public Repeats(int window) {
    this.window = window;
  }

  /** Does the same as {@link #add(Id, long, Moment)} for a record that has no moment. */
  public Seen add(Id id, long offset) {
    return add(id, offset, Moment.NONE);
  }

  /**
   * Notes a record's ID, and tells whether the window before it had that. If it had not, ask {@link
   * #mayHaveForgotten}.
   */
  public Seen add(Id id, long offset, Moment moment) {
    while (!lasts.isEmpty()
        && (lasts.size() > window || lasts.firstEntry().getValue().offset < offset - window)) {
      rejected.remove(lasts.firstEntry().getKey());
      Last oldest = lasts.pollFirstEntry().getValue();
      count(oldest.lookalike, -1);
      forgetUntil(oldest.moment);
    }
    boolean looksKnown = id.lookalike != null && lookalikes.containsKey(id.lookalike);
    count(id.lookalike, 1);
    Last last = lasts.putLast(id.hash, new Last(offset, id.detail, id.lookalike, moment));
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

  /** Whether a record of this moment may have come before the window. */
  public boolean mayHaveForgotten(Moment moment) {
    return !moment.equals(Moment.NONE) && !moment.isAfter(forgotten);
  }

  /** Notes that records up to a moment have come whose IDs are not here. */
  public void forgetUntil(Moment moment) {
    forgotten = moment.isAfter(forgotten) ? moment : forgotten;
  }

  public Moment forgotten() {
    return forgotten;
  }

  /** The offset of the oldest ID that is here. */
  public OptionalLong firstOffset() {
    return lasts.isEmpty()
        ? OptionalLong.empty()
        : OptionalLong.of(lasts.firstEntry().getValue().offset);
  }

  /** Notes that a record was a gap, wholly or in part, so that no repeat passes for accepted. */
  public void reject(Id id) {
    if (lasts.containsKey(id.hash)) {
      rejected.add(id.hash);
    }
  }

  public boolean wasRejected(Id id) {
    return rejected.contains(id.hash);
  }
}
