package io.slicewatch.emitter.spool;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a source's process last knew of its clock. Nothing watches for slews between its death and
 * the adoption of its spool, so the adopter's own readings cannot place the waiting events closely.
 *
 * @param readNs the moment of its last reading of the cluster's clock
 * @param lowNs the least that cluster time less monotonic time was then
 * @param highNs the most that it was
 * @param slewedNs all the slew, beyond drift, that the source has seen in its life
 * @param watchedUntilNs the last moment at which it looked for more
 */
public record ClockNote(long readNs, long lowNs, long highNs, long slewedNs, long watchedUntilNs) {
  // Offsets in a spool's header. The first word is 0 while the others are not a whole note, as in
  // the spools of earlier releases.
  private static final int WATCHED_UNTIL = 192;
  private static final int READ = 200;
  private static final int LOW = 208;
  private static final int HIGH = 216;
  private static final int SLEWED = 224;

  /** Release 0.4.0 adds moments to a note's offsets, and may adopt a spool of this one. */
  private static final long UNBOUNDED_NS = Long.MAX_VALUE / 2;

  /** The note of a process that has no reading to go by, as in an outage of the cluster. */
  public static ClockNote withoutReading(long slewedNs, long watchedUntilNs) {
    return new ClockNote(0, -UNBOUNDED_NS, UNBOUNDED_NS, slewedNs, watchedUntilNs);
  }

  public boolean hasReading() {
    return lowNs != -UNBOUNDED_NS;
  }

  public static @Nullable ClockNote of(Spool spool) {
    ByteBuffer header = spool.buffer;
    long watchedUntilNs = AtomicWords.getLong(header, WATCHED_UNTIL);
    return watchedUntilNs == 0
        ? null
        : new ClockNote(
            AtomicWords.getLong(header, READ),
            AtomicWords.getLong(header, LOW),
            AtomicWords.getLong(header, HIGH),
            AtomicWords.getLong(header, SLEWED),
            watchedUntilNs);
  }

  private static void erase(Spool spool) {
    AtomicWords.publishLong(spool.buffer, WATCHED_UNTIL, 0);
  }

  public void writeTo(Spool spool) {
    erase(spool);
    AtomicWords.publishLong(spool.buffer, READ, readNs);
    AtomicWords.publishLong(spool.buffer, LOW, lowNs);
    AtomicWords.publishLong(spool.buffer, HIGH, highNs);
    AtomicWords.publishLong(spool.buffer, SLEWED, slewedNs);
    AtomicWords.publishLong(spool.buffer, WATCHED_UNTIL, watchedUntilNs);
  }
}
