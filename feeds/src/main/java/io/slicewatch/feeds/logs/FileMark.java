package io.slicewatch.feeds.logs;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How far one file has been read, and the proof that it still has what was read.
 *
 * @param place where it was last seen, as {@link io.slicewatch.feeds.PathText}
 * @param families those that it has had a name in, or has had lines of
 * @param source its name in evidence, which lasts through a rename and not through a truncation
 * @param first its first event, which its copies have too
 * @param last its last event before the offset
 * @param head its first bytes
 * @param tail the last bytes before the offset
 * @param times of the events that have been relayed from it, or left out
 * @param oldUntilNs if it was unpacked or may have come back, its lines up to this time may have
 *     been relayed
 * @param pieces a container's lines that are begun before the offset and not ended
 */
record FileMark(
    FileId id,
    String place,
    Set<String> families,
    String source,
    long offset,
    long modifiedNs,
    @Nullable HashedBytes first,
    @Nullable HashedBytes last,
    @Nullable HashedBytes head,
    @Nullable HashedBytes tail,
    @Nullable Times times,
    @Nullable Long oldUntilNs,
    List<LogLines.Piece> pieces,
    Set<Trait> traits) {

  /** The earliest and the latest of some times. */
  record Times(long oldestNs, long newestNs) {
    static Times join(@Nullable Times some, long timeNs) {
      return some == null
          ? new Times(timeNs, timeNs)
          : new Times(Math.min(some.oldestNs, timeNs), Math.max(some.newestNs, timeNs));
    }

    boolean has(long timeNs) {
      return timeNs >= oldestNs && timeNs <= newestNs;
    }
  }

  enum Trait {
    /** It has been read to its end and nothing more is expected, so it may vanish unwatched. */
    FINISHED,
    /** It has been deleted, and a process may still have it open for writing. */
    ORPHANED,
    /** It began with a truncation, so its log is one that gets truncated. */
    EMPTIED,
    /** It has gone otherwise than by rotation, so a younger file may have been made from it. */
    DISPLACED,
    /** It may have been made from another file. */
    DERIVED,
    /** Nothing is known yet of the events before its offset. */
    UNSURVEYED,
    /** It accounts for a compressed file. */
    ARCHIVED,
    /** It starts like another file and goes on otherwise, which has been allowed for. */
    DIVERGED,
    /** It was started at its end, and no event was near its start. Other bytes stand for one. */
    WITHOUT_FIRST_EVENT
  }
}
