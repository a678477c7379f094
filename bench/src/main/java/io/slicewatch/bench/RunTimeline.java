package io.slicewatch.bench;

import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Figures by the second of the run, in a form that adds up over parts. */
final class RunTimeline {
  enum Series {
    /** The events emitted so far, which add up over parts. */
    OFFERED,
    /** Those of them that no emitter dropped. */
    KEPT,
    /** The longest latency of the alerts planned for that second. */
    ALERT_MS,
    // Only the first part reads these, from the cluster's status.
    /** The time in the run up to which the cluster had judged. */
    JUDGED_MS,
    RESIDENT_BYTES,
    DISK_BYTES
  }

  private final Map<Series, NavigableMap<Integer, Long>> values = new EnumMap<>(Series.class);

  void add(Series series, int second, long value) {
    of(series).merge(second, value, series == Series.ALERT_MS ? Math::max : Long::sum);
  }

  boolean has(Series series) {
    return !of(series).isEmpty();
  }

  /** The last value up to a second. */
  long at(Series series, int second) {
    Map.Entry<Integer, Long> entry = of(series).floorEntry(second);
    return entry == null ? 0 : entry.getValue();
  }

  /** The greatest value from one second to just before another. */
  long peak(Series series, int from, int until) {
    return of(series).subMap(from, until).values().stream().reduce(0L, Math::max);
  }

  long lagMs(int second) {
    return 1000L * second - at(Series.JUDGED_MS, second);
  }

  /**
   * The events checked by a second: those that were kept, up to the time that the cluster had
   * judged. So an event counts once, and only after every rule has seen it in every range of keys.
   */
  double checked(int second) {
    // A range seems to go back when its leading copy is lost, but what it judged stays judged.
    long judgedMs = peak(Series.JUDGED_MS, 0, second + 1);
    int whole = (int) (judgedMs / 1000);
    long before = at(Series.KEPT, whole);
    return before + (at(Series.KEPT, whole + 1) - before) * (judgedMs % 1000 / 1e3);
  }

  /**
   * The seconds from one time until lag and alerts stayed within a limit up to another time, or -1
   * if they were beyond it to the last.
   */
  int secondsToRecover(int from, int until, long limitMs) {
    int lastBad =
        IntStream.range(from, until)
            .filter(at -> lagMs(at) > limitMs || peak(Series.ALERT_MS, at, at + 1) > limitMs)
            .max()
            .orElse(from - 1);
    return lastBad == until - 1 ? -1 : lastBad + 1 - from;
  }

  void writeTo(ObjectNode json) {
    values.forEach((series, bySecond) -> {
      ObjectNode members = json.putObject(series.name());
      bySecond.forEach((second, value) -> members.put(second.toString(), value));
    });
  }

  /** Adds what {@link #writeTo} wrote. */
  void addAll(JsonNode json) {
    json.forEachEntry((series, bySecond) ->
        bySecond.forEachEntry((second, value) ->
            add(Series.valueOf(series), Integer.parseInt(second), value.asLong())));
  }

  private NavigableMap<Integer, Long> of(Series series) {
    return values.computeIfAbsent(series, _ -> new TreeMap<>());
  }
}
