package io.slicewatch.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.EnumMap;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** What one part of a run has measured, in a form that adds up over parts. */
public final class PartTally {
  /** A figure that is a sum over parts, or their greatest. */
  enum Count {
    PARTS,
    EMITTED,
    ACCEPTED,
    /** Dropped by an emitter, or refused for good by the cluster. */
    REFUSED,
    ALERTS,
    FALSE_ALERTS,
    /** Holds that the load, being behind its plan, settled near or after a deadline. */
    LATE_SETTLEMENTS,
    /** Absent, though the cluster said that it had judged past their time. */
    MISSING_ALERTS,
    /** Absent, and the cluster had not judged that far when the run gave up. */
    UNJUDGED_ALERTS,
    /** The parts that stopped waiting before the cluster had judged the whole run. */
    GAVE_UP,
    MAX_BEHIND_MS,
    MAX_WAITED_MS,
    /** Planted, but reported as inconclusive, or spoilt by a drop. */
    HELD_BACK_ALERTS,
    INCONCLUSIVE,
    SUSPECTS,
    /** Inconclusive verdicts that no lost host and no race accounts for. */
    UNEXPLAINED,
    /** Events that a lost host had no answer for. The cluster may have some of them. */
    LOST_WITH_HOSTS,
    /** Planted on holds that were minted well after a host's death, and before the next. */
    FRESH_ALERTS,
    FRESH_SUSPECTS,
    EMITTER_CPU_MS,
    EMITTER_MEMORY_BYTES,
    MEASURED_EVENTS,
    // Only the first part measures the cluster.
    SERVER_CPU_MS,
    MOVES,
    LIVE_INSTANCES,
    INSTANCE_COPIES,
    INSTANCE_BYTES,
    EARLY_LAG_MS,
    LATE_LAG_MS,
    EARLY_RESIDENT_BYTES,
    LATE_RESIDENT_BYTES,
    EARLY_DISK_BYTES,
    LATE_DISK_BYTES,
    MAX_BUSIEST_NODE_PERMILLE,
    MAX_PLAYER_LAG_MS,
    MAX_PLAYED_MS,
    MAX_ACCEPT_MS,
    MAX_MEDIAN_CLOCK_ERROR_US,
    MAX_CLOCK_ERROR_US;

    boolean isGreatest() {
      return name().startsWith("MAX_");
    }
  }

  private final Map<Count, Long> counts = new EnumMap<>(Count.class);
  private final Map<Alert, Histogram> latencies = new EnumMap<>(Alert.class);

  private final RunTimeline timeline = new RunTimeline();

  static Histogram newHistogram() {
    return new Histogram(3);
  }

  /** Adds a line that {@link #toLine} wrote. */
  public void addLine(String line) {
    JsonNode part = JsonMapper.shared().readTree(line);
    part.required("counts")
        .properties()
        .forEach(count -> add(Count.valueOf(count.getKey()), count.getValue().asLong()));
    timeline.addAll(part.path("timeline"));
    for (Map.Entry<String, JsonNode> each : part.required("latencies").properties()) {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(each.getValue().asString()));
      try {
        add(Alert.valueOf(each.getKey()), Histogram.decodeFromCompressedByteBuffer(bytes, 0));
      } catch (DataFormatException damaged) {
        throw new IllegalArgumentException("a part's latencies are damaged", damaged);
      }
    }
  }

  /** One line of JSON. */
  public String toLine() {
    ObjectNode line = JsonMapper.shared().createObjectNode();
    ObjectNode numbers = line.putObject("counts");
    counts.forEach((count, value) -> numbers.put(count.name(), value));
    ObjectNode histograms = line.putObject("latencies");
    latencies.forEach((kind, histogram) -> {
      ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(bytes);
      histograms.put(
          kind.name(), Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length)));
    });
    timeline.writeTo(line.putObject("timeline"));
    return line.toString();
  }

  synchronized void add(Count count, long value) {
    counts.merge(count, value, count.isGreatest() ? Math::max : Long::sum);
  }

  synchronized void add(RunTimeline.Series series, int second, long value) {
    timeline.add(series, second, value);
  }

  RunTimeline timeline() {
    return timeline;
  }

  void add(Alert kind, Histogram latenciesUs) {
    latency(kind).add(latenciesUs);
  }

  synchronized long get(Count count) {
    return counts.getOrDefault(count, 0L);
  }

  Histogram latency(Alert kind) {
    return latencies.computeIfAbsent(kind, _ -> newHistogram());
  }
}
