package io.slicewatch.feeds.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.feeds.kafka.RecordReader.Repetition;
import io.slicewatch.traces.Assumption;
import io.slicewatch.traces.ChangeIds;
import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.RecordDecoder;
import io.slicewatch.traces.Repeats;
import io.slicewatch.traces.Repeats.Moment;
import io.slicewatch.traces.RowChange;
import io.slicewatch.traces.TimeParser;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.UnknownValue;
import io.slicewatch.wire.Protocol;
import java.time.DateTimeException;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Finds the repeats among one partition's records. One thread uses it at a time.
 *
 * <p>A relay that takes the partition over reads the window again. What lies before that window it
 * learns from a note, which is committed with the group's offset.
 */
final class PartitionIds {
  /** The first offset whose ID was known, and the moment of the latest record before it. */
  private static final Pattern NOTE =
      Pattern.compile(" ids (\\d{1,18}) ([1-8]?\\d{1,18}) (-?[1-8]?\\d{1,18})$");

  private static final Pattern REACH =
      Pattern.compile(" reach (\\d{1,18}) ([1-8]?\\d{1,18}) (-?[1-8]?\\d{1,18}) ids ");

  /** How many partitions the topic had, and when it was last found to have gained some. */
  private static final Pattern GROWN = Pattern.compile(" of (\\d{1,9}) ([1-8]?\\d{1,18}) ");

  /** No record before an offset is later than a moment. That holds when Kafka has dropped them. */
  private record Reach(long until, Moment latest) {}

  /** A note that is further behind than this many windows is not worth reading on from. */
  private static final int MOST_WINDOWS_RECALLED = 10;

  /** Reads the records before the recalled ones, from the first that was written at a time. */
  interface EarlierRecords {
    void searchSince(long writtenNs, PartitionIds with);
  }

  private final TopicFormat format;
  private final TraceOptions layout;
  private final long delayNs;
  private final LongSupplier clock;
  private final TimeParser times;
  private final Repeats repeats;

  /** The latest moment of any record so far. */
  private Moment latest = Moment.NONE;

  /** Whether records are missing before the next one that is recalled. */
  private boolean hasMissed;

  /** Where the last records end that Kafka has dropped, and that no note covers. */
  private long missedUntil = -1;

  /** Whether no note says how late the records before the recalled ones were. */
  private boolean lacksNote;

  /** Whether a record with no key may repeat one that Kafka put in another partition. */
  private boolean mayScatter;

  /** It covers no record that the cluster has not had, since such a one would be doubted by it. */
  private @Nullable Reach reach;

  /** What takes its place once the cluster has had those records. */
  private @Nullable Reach nextReach;

  private long searchedUntil;

  // A note covers the records before the first of these offsets, and the recall ends at the second.
  private long notedUntil;
  private long recalledUntil;

  private int partitions;
  private long grownNs;
  private String note = "";

  /** Takes the stated delay, which also bounds how long after a record its repeat is written. */
  PartitionIds(TopicFormat format, TraceOptions layout, long delayNs, LongSupplier clock) {
    this.format = format;
    this.layout = layout;
    this.delayNs = delayNs;
    this.clock = clock;
    this.times = new TimeParser(layout);
    this.repeats = new Repeats(format.idWindow());
  }

  void setPartitions(int ofTopic) {
    mayScatter = ofTopic > 1 && !layout.assumed().contains(Assumption.SAME_PARTITION);
  }

  /**
   * A key moves when its topic gains partitions, so what was written until then may be repeated in
   * any of them. Call this after the recall.
   *
   * @param inherited the note: this partition's, or if it has none that of the topic's first
   * @param foundNs when this command has seen the topic grow, or 0
   */
  void allowForGrowth(String inherited, int ofTopic, long foundNs) {
    Matcher noted = GROWN.matcher(inherited);
    partitions = ofTopic;
    grownNs = foundNs;
    if (noted.find()) {
      int before = Integer.parseInt(noted.group(1));
      partitions = Math.max(before, ofTopic);
      grownNs =
          Math.max(foundNs, before < ofTopic ? clock.getAsLong() : Long.parseLong(noted.group(2)));
    }
    if (grownNs > 0 && !layout.assumed().contains(Assumption.SAME_PARTITION)) {
      repeats.forgetUntil(new Moment(grownNs, 0));
    }
  }

  /**
   * Notes a record's IDs, and takes out of its value what must not count. A record's own ID counts
   * first. Otherwise each event that it wraps has one.
   */
  Repetition search(
      ConsumerRecord<byte[], byte[]> record, ObjectNode value, @Nullable RowChange change) {
    Repeats.Id own =
        format.idMember() == null && change != null
            ? ChangeIds.ofRecord(change, record.key(), record.offset())
            : idOf(value);
    JsonNode wrapped = layout.eventsIn() == null ? value : value.path(layout.eventsIn());
    if (own != null || !(wrapped instanceof ArrayNode events)) {
      return search(own != null ? own : idOf(wrapped), record, wrapped, change);
    }
    Repetition ofAll = Repetition.NONE;
    for (Iterator<JsonNode> each = events.iterator(); each.hasNext(); ) {
      JsonNode event = each.next();
      Repetition found = search(idOf(event), record, event, null);
      if (found == Repetition.REPEAT) {
        each.remove();
      } else if (found.compareTo(ofAll) > 0) {
        ofAll = found;
      }
    }
    return ofAll;
  }

  private Repetition search(
      Repeats.@Nullable Id id,
      ConsumerRecord<byte[], byte[]> record,
      JsonNode content,
      @Nullable RowChange change) {
    if (id == null) {
      return Repetition.NO_ID;
    }
    Iterable<JsonNode> events = content.isArray() ? content : List.of(content);
    long ownNs = earliestTimeIn(events);
    long nowNs = clock.getAsLong();
    long writtenNs = record.timestamp() > 0 ? MILLISECONDS.toNanos(record.timestamp()) : nowNs;
    long timeNs = ownNs != Long.MAX_VALUE ? ownNs : writtenNs;
    // A snapshot's rows and a fast clock's records would put all of a backlog in doubt.
    boolean isAhead =
        (change != null && change.isSnapshot()) || timeNs > nowNs + Protocol.MAX_AHEAD_NS;
    Moment moment = isAhead ? Moment.NONE : new Moment(timeNs, change == null ? 0 : change.rank());
    Repeats.Seen seen = repeats.add(id, record.offset(), moment);
    latest = moment.isAfter(latest) ? moment : latest;
    searchedUntil = record.offset() + 1;
    if (hasMissed && !isAhead) {
      repeats.forgetUntil(latest);
      hasMissed = false;
    }
    // Kafka's timestamp is new each time that a record is written.
    Moment original = ownNs != Long.MAX_VALUE || isAhead ? moment : new Moment(timeNs - delayNs, 0);
    if (seen == Repeats.Seen.YES) {
      return Repetition.REPEAT;
    } else if (mayScatter && record.key() == null && (change == null || !change.isSnapshot())) {
      events.forEach(this::doubt);
      return Repetition.ELSEWHERE;
    } else if (seen == Repeats.Seen.NO && !repeats.mayHaveForgotten(original)) {
      boolean isUndated = ownNs == Long.MAX_VALUE && repeats.forgotten().timeNs() > 0;
      return isUndated && !layout.assumed().contains(Assumption.RECENT_REPEATS)
          ? Repetition.UNDATED
          : Repetition.NONE;
    }
    events.forEach(this::doubt);
    return seen == Repeats.Seen.NO ? Repetition.BEYOND_WINDOW : Repetition.PERHAPS;
  }

  /** Gives {@link Long#MAX_VALUE} if none has a time that can be read. */
  private long earliestTimeIn(Iterable<JsonNode> events) {
    long earliestNs = Long.MAX_VALUE;
    for (JsonNode event : events) {
      String time = ExactJson.find(event, layout.timeColumn()).asString("");
      try {
        earliestNs = time.isEmpty() ? earliestNs : Math.min(earliestNs, times.parse(time));
      } catch (DateTimeException _) {
        // The cluster makes a gap of this event.
      }
    }
    return earliestNs;
  }

  /** Makes an event into a gap for its type, at its time. */
  private void doubt(JsonNode event) {
    if (event instanceof ObjectNode whole) {
      ObjectNode kept = whole.objectNode();
      for (String member : List.of(layout.eventColumn(), layout.timeColumn())) {
        ExactJson.find(whole, member).asOptional().ifPresent(value -> kept.set(member, value));
      }
      whole.removeAll().set(RecordDecoder.DOUBTED, kept);
    }
  }

  /** An empty text is no ID, and nor is what Protobuf gives for a field that was not set. */
  private Repeats.@Nullable Id idOf(JsonNode event) {
    String member = Objects.requireNonNullElse(format.idMember(), "");
    JsonNode id = ExactJson.find(event, member);
    String text =
        id.isContainer() ? id.toString() : id.isNull() || id.isPojo() ? "" : id.asString("");
    // A CloudEvent's ID is unique only within its source.
    String source =
        switch (member) {
          case "id" -> event.has("specversion") ? event.path("source").asString("") : "";
          case "@header.ce_id" -> event.path(TopicFormat.HEADER).path("ce_source").asString("");
          default -> "";
        };
    return text.isEmpty() || id.equals(UnknownValue.node())
        ? null
        : Repeats.Id.of(source + "\n" + text);
  }

  /** Takes a predecessor's note, and gives the offset from which records are to be recalled. */
  long beginRecall(String inherited, long position) {
    long from = Math.max(0, position - format.idWindow());
    recalledUntil = position;
    Matcher reached = REACH.matcher(inherited);
    if (reached.find() && Long.parseLong(reached.group(1)) <= position) {
      reach = new Reach(Long.parseLong(reached.group(1)), momentIn(reached));
    }
    Matcher noted = NOTE.matcher(inherited);
    if (noted.find() && Long.parseLong(noted.group(1)) <= position) {
      long first = Long.parseLong(noted.group(1));
      notedUntil = first;
      latest = momentIn(noted);
      repeats.forgetUntil(latest);
      if (position - first <= (long) MOST_WINDOWS_RECALLED * format.idWindow()) {
        return Math.min(from, first);
      }
    }
    hasMissed = from > 0;
    lacksNote = hasMissed;
    return from;
  }

  private static Moment momentIn(Matcher note) {
    return new Moment(Long.parseLong(note.group(2)), Long.parseLong(note.group(3)));
  }

  private static String textOf(long offset, Moment moment) {
    return offset + " " + Math.max(0, moment.timeNs()) + " " + moment.rank();
  }

  /** Records that are missing up to an offset have the same bound as those up to this one. */
  long endOfStretch(long offset) {
    return reach != null && offset <= reach.until ? reach.until : recalledUntil;
  }

  /**
   * Notes that records before an offset cannot be recalled. Without a note, as at a first start,
   * they are taken to be no later than all up to the next that can, if there is one.
   */
  void missRecords(long until) {
    if (until <= notedUntil) {
      return;
    } else if (reach != null && until <= reach.until) {
      repeats.forgetUntil(reach.latest);
    } else if (reach != null) {
      forgetAll();
    } else {
      hasMissed = true;
      missedUntil = until;
    }
  }

  private void forgetAll() {
    repeats.forgetUntil(new Moment(clock.getAsLong(), 0));
  }

  /**
   * The recalled records may be the middle of a replay, whose originals went further. Those were
   * written no earlier than they happened, so without a note they are looked for from that time.
   */
  void endRecall(EarlierRecords earlier) {
    if (hasMissed) {
      repeats.forgetUntil(latest);
    }
    if (lacksNote && repeats.forgotten().timeNs() > Protocol.MAX_AHEAD_NS) {
      PartitionIds before = new PartitionIds(format, layout, delayNs, clock);
      earlier.searchSince(repeats.forgotten().timeNs() - Protocol.MAX_AHEAD_NS, before);
      repeats.forgetUntil(before.latest);
    }
    if (missedUntil >= searchedUntil) {
      forgetAll();
    }
    hasMissed = false;
    reach = reachUntil(recalledUntil);
  }

  /**
   * What a relay that goes on from a position, or a later one, must pass to {@link #beginRecall}.
   */
  String noteForSuccessor(long position) {
    long first = repeats.firstOffset().orElse(position);
    if (searchedUntil <= position) {
      reach = reachUntil(position);
      nextReach = null;
    } else if (nextReach == null || nextReach.until <= position) {
      reach = nextReach != null ? nextReach : reach;
      nextReach = reachUntil(searchedUntil);
    }
    if (format.dropsRepeats() && first <= position) {
      note =
          " of "
              + partitions
              + " "
              + grownNs
              + (reach == null ? "" : " reach " + textOf(reach.until, reach.latest))
              + " ids "
              + textOf(first, repeats.forgotten());
    }
    return note;
  }

  private Reach reachUntil(long offset) {
    return new Reach(offset, latest.isAfter(repeats.forgotten()) ? latest : repeats.forgotten());
  }
}
