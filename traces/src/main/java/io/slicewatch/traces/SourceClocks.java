package io.slicewatch.traces;

import java.util.Arrays;

/**
 * Gives each line its effective time and its sequence number. Lines must come in file order. Those
 * with no source are not taken to be in order of time, so none of them delays another.
 */
final class SourceClocks {
  long lines;
  long lost;
  long backwards;
  long firstBackwardsLine;
  int sources;
  long firstNs = Long.MAX_VALUE;
  long lastNs = Long.MIN_VALUE;
  private long[] clocksNs = new long[16];
  private long[] sequences = new long[16];

  void stamp(Events events) {
    for (int event = 0; event < events.size; event++) {
      int source = events.sources[event];
      if (source >= sequences.length) {
        clocksNs = Arrays.copyOf(clocksNs, 2 * source);
        sequences = Arrays.copyOf(sequences, 2 * source);
      }
      long timeNs = Math.max(events.timesNs[event], events.tagsNs[event] + 1);
      if (sequences[source] == 0) {
        sources++;
      } else if (timeNs < clocksNs[source] && !events.sourceless[event]) {
        timeNs = clocksNs[source];
        firstBackwardsLine = backwards++ == 0 ? events.line(event) : firstBackwardsLine;
      }
      clocksNs[source] = timeNs;
      events.timesNs[event] = timeNs;
      events.sequences[event] = sequences[source]++;
      firstNs = Math.min(firstNs, timeNs);
      lastNs = Math.max(lastNs, timeNs);
      lost += events.lost[event] && !events.sequels[event] ? 1 : 0;
      lines += events.sequels[event] ? 0 : 1;
    }
  }
}
