package io.slicewatch.traces;

import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.syntax.Spelling;
import io.slicewatch.traces.FieldLayout.Role;
import io.slicewatch.traces.Members.Kind;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import io.slicewatch.wire.Utf8;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Gives a line's members their meaning, the same for every format. It is for one thread. */
final class EventDecoder {
  private static final int TRACE_ID_CHARS = 2 * EventBlock.TRACE_ID_BYTES;
  private static final int TRACEPARENT_CHARS = 55;

  /** The most that the events of one record's items may take, each counted with its overhead. */
  static final int MAX_ITEM_BYTES = 1 << 20;

  private static final int ITEM_OVERHEAD_BYTES = 16;

  final Members line;
  final Ignored ignored;

  /** Where lines are appended. */
  Events events = new Events();

  /** The time by which the line's declaration is chosen: its own, or else {@link #untimedNs}. */
  long readAtNs = TypeReading.NEWEST_NS;

  long untimedNs;

  /** What the events of all further items may take, and whether a record has needed more. */
  long roomForItemBytes = Long.MAX_VALUE;

  boolean hasLackedRoom;

  /** What those of the present line take so far. */
  private int itemBytes;

  private final Declarations declared;
  private final Sources sources;
  private final TimeParser times;

  /** True for a file, and false for a post or a relayed record. */
  final boolean needsTime;

  private final boolean checksKeys;
  private @Nullable Frame frame;

  EventDecoder(Declarations declared, Sources sources, Ignored ignored, boolean needsTime) {
    this.line = new Members(declared);
    this.declared = declared;
    this.untimedNs = declared.untimedNs;
    this.sources = sources;
    this.ignored = ignored;
    this.times = new TimeParser(declared.options());
    this.needsTime = needsTime;
    this.checksKeys = !declared.options().exactKeys();
  }

  /** Appends the events in {@link #line}, which is this many lines into its piece of the input. */
  void decode(int lineOffset) {
    try {
      decode(lineOffset, false);
    } catch (TraceException wrong) {
      if (!needsTime || !line.hasUnknown()) {
        throw wrong;
      }
      // Nobody could mend this line of a file, so it is a drop, as in a cluster.
      decode(lineOffset, true);
    }
  }

  /** The same. With {@code asDropped}, only its keys are read, as if it were marked as lost. */
  void decode(int lineOffset, boolean asDropped) {
    line.turnTo(null);
    int offset = events.reserve();
    int event = events.size;
    int name = required(declared.event, "--event-column");
    int source = memberThatMeans(MemberMeaning.SOURCE);
    int after = memberThatMeans(MemberMeaning.AFTER);
    int lost = memberThatMeans(MemberMeaning.LOST);
    if (line.kind(name) != Kind.STRING && line.kind(name) != Kind.CELL) {
      throw line.wrong(name, "but an event's type is a string");
    }
    int time = needsTime ? required(declared.time, "--time-column") : line.find(declared.time);
    events.lines[event] = lineOffset;
    events.timesNs[event] = timeNs(time);
    readAtNs = events.timesNs[event] == Events.ABSENT ? untimedNs : events.timesNs[event];
    int type = declared.typeOf(line, name, readAtNs);
    Tag tag = tag(unlessField(after, MemberMeaning.AFTER, type));
    events.tagsNs[event] = tag.timeNs() == Tags.NONE ? Events.ABSENT : tag.timeNs();
    events.tagGivers[event] = tag.giver();
    events.sourceless[event] = false;
    events.sources[event] = source(unlessField(source, MemberMeaning.SOURCE, type));
    lost = unlessField(lost, MemberMeaning.LOST, type);
    events.lost[event] = asDropped || (line.hasValue(lost) && ValueParser.bool(line, lost));
    events.sequels[event] = false;
    if (type == Events.UNDECLARED) {
      if (!Utf8.isValid(line.bytes, line.starts[name], line.ends[name] - line.starts[name])) {
        throw line.wrong(name, ValueParser.NOT_UTF8);
      }
      ignored.event(line, name, declared);
    } else if (declared.selectors[type] != null) {
      appendSelected(type, offset);
      return;
    }
    append(type, offset);
  }

  /**
   * Appends each event of the line's spelling whose condition may hold, or else an ignored line.
   */
  private void appendSelected(int firstType, int offset) {
    int first = events.size;
    boolean isLost = events.lost[first];
    int unfit = Events.UNDECLARED;
    itemBytes = 0;
    try {
      for (int type = firstType; type >= 0; type = declared.eventAfter(type, readAtNs)) {
        int itemsId = requireNonNull(declared.selectors[type]).itemsId;
        if (!isWanted(type, isLost)) {
          continue;
        }
        if (itemsId != Declarations.NONE) {
          appendItems(type, itemsId, first);
        } else if (isLost && needsTime && !declared.layouts[type].isIn(line, true)) {
          // A file's rehearsed drop is whole, so it was no event whose keys it lacks.
          unfit = type;
        } else {
          appendOfLine(type, first);
        }
      }
      roomForItemBytes -= itemBytes;
    } catch (TraceException wrong) {
      events.size = first;
      throw wrong;
    }
    if (events.size == first) {
      ignored.unselected++;
      append(unfit, offset);
    }
  }

  /** Before an item has been chosen, only the tests of the line's own members can fail. */
  private boolean isWanted(int type, boolean keysOnly) {
    int offset = events.reserve();
    return requireNonNull(declared.selectors[type])
        .mayWant(line, test -> fails(test, keysOnly, offset));
  }

  private void appendOfLine(int type, int first) {
    int offset = events.reserve();
    boolean keysOnly = events.lost[first];
    int untried =
        requireNonNull(declared.selectors[type])
            .untriedPattern(line, test -> fails(test, keysOnly, offset));
    if (untried != Declarations.NONE) {
      throw unread(untried, declared.spelling(type));
    }
    events.repeatHead(first);
    append(type, offset);
  }

  /** Appends an event for each item of an array whose condition may hold. */
  private void appendItems(int type, int itemsId, int first) {
    int array = line.find(itemsId);
    if (array == Members.ABSENT || (!line.hasValue(array) && line.kind(array) == Kind.CELL)) {
      throw missing(itemsId, array, "; '" + declared.spelling(type) + "' declares it with 'each'");
    }
    long ignoredBefore = ignored.fields;
    JsonNode items = MemberPart.OfItem.itemsOf(line, array);
    for (int index = 0; index < items.size(); index++) {
      line.turnTo(new Members.Item(array, items.get(index)));
      try {
        if (isWanted(type, events.lost[first])) {
          appendOfLine(type, first);
          itemBytes += events.length(events.size - 1) + ITEM_OVERHEAD_BYTES;
        }
      } catch (TraceException wrong) {
        throw wrong.inItem(line.name(array), index);
      }
      if (itemBytes > MAX_ITEM_BYTES) {
        throw new TraceException(
            1, line.name(array), "has too many items: their events may take 1 MiB");
      } else if (itemBytes > roomForItemBytes) {
        hasLackedRoom = true;
        throw new TraceException(
            1, line.name(array), "has too many items, together with the records before it");
      }
    }
    line.turnTo(null);
    // Each item has counted all the record's other members, and the array itself.
    ignored.fields = ignoredBefore;
  }

  /** Whether part of a condition is surely false. Of a dropped event, only keys can show that. */
  private boolean fails(Selector.Test test, boolean keysOnly, int offset) {
    FieldLayout read = test.fields();
    if (keysOnly && Arrays.stream(read.types).anyMatch(type -> type != FieldType.KEY)) {
      return false;
    }
    Frame scratch = frame == null ? new Frame() : frame;
    frame = scratch;
    long ignoredBefore = ignored.fields;
    try {
      if (!read.isIn(line, false)) {
        return false;
      }
      fields(read, false, offset);
    } catch (TraceException misfit) {
      // Reading the event refuses the line, unless no rule needs that field.
      return false;
    } finally {
      ignored.fields = ignoredBefore;
    }
    return test.condition().rejects(events.bytes, offset, scratch);
  }

  /** Completes the event whose time, source and marks have been set. */
  private void append(int type, int start) {
    int event = events.size;
    int offset = start;
    events.types[event] = type;
    events.traceOffsets[event] = -1;
    if (type >= 0 && traceId(offset)) {
      events.traceOffsets[event] = offset;
      offset += EventBlock.TRACE_ID_BYTES;
    }
    events.starts[event] = offset;
    events.ends[event] = type < 0 ? offset : firstThatFits(event, offset);
    if (checksKeys && type >= 0 && line.kind(0) == Kind.CELL) {
      checkKeys(events.types[event], events.lines[event]);
    }
    events.size++;
  }

  /**
   * The line's member that has a meaning, or {@link Members#ABSENT}. Other formats use the same
   * names for other things: a CloudEvent's source is a whole service, and a changed row is "after".
   */
  private int memberThatMeans(MemberMeaning meaning) {
    int id = declared.memberFor(meaning);
    if (declared.isDecided(meaning)) {
      return line.find(id);
    }
    int member = line.kind(0) == Kind.CELL ? Members.ABSENT : line.find(id);
    if (!line.hasValue(member)
        || (line.kind(member) == Kind.OBJECT && meaning != MemberMeaning.LOST)) {
      return Members.ABSENT;
    } else if (line.find(declared.specVersion) != Members.ABSENT) {
      ignored.inCloudEvents.add(meaning);
      return Members.ABSENT;
    } else if (!declared.isOwnLayout) {
      throw TraceException.undecided(meaning);
    }
    return member;
  }

  /** A member that the line's event declares as a field is only that, unless an option names it. */
  private int unlessField(int member, MemberMeaning meaning, int type) {
    if (member == Members.ABSENT
        || declared.isDecided(meaning)
        || !declared.isFieldOfSpelling(line.id(member), type, readAtNs)) {
      return member;
    }
    ignored.inFields.add(meaning);
    return Members.ABSENT;
  }

  /**
   * Moves the event on to the first of its types that fits, writes its fields and gives their end.
   */
  private int firstThatFits(int event, int offset) {
    boolean keysOnly = events.lost[event];
    while (true) {
      int type = events.types[event];
      int next = declared.typeAfter(type, readAtNs);
      FieldLayout layout = declared.layouts[type];
      if (next < 0) {
        return fields(layout, keysOnly, offset);
      }
      try {
        if (keysOnly || layout.isIn(line, false)) {
          return fields(layout, keysOnly, offset);
        }
      } catch (TraceException _) {
        // Only the last type says what is wrong with a line.
      }
      events.types[event] = next;
    }
  }

  private void checkKeys(int type, int lineOffset) {
    int[] ids = declared.layouts[type].ids;
    for (int field = 0; field < ids.length; field++) {
      if (declared.layouts[type].types[field] == FieldType.KEY
          && line.hasValue(line.find(ids[field]))) {
        EventSchema.Field key = declared.schemas().get(type).fields().get(field);
        events.tableKeys.see(key, line, line.find(ids[field]), lineOffset);
      }
    }
  }

  private int required(int id, String option) {
    int member = line.find(id);
    if (!line.hasValue(member)) {
      throw missing(id, member, needsTime ? "; if another holds it, name that with " + option : "");
    }
    return member;
  }

  private TraceException missing(int id, int member, String fix) {
    String name = declared.members.name(id);
    if (member != Members.ABSENT) {
      return new TraceException(1, name, line.kind(member) == Kind.NULL ? "is null" : "is empty");
    }
    String wrapping = id == declared.event ? adviceOnWrapping() : null;
    if (wrapping != null) {
      return new TraceException(1, name, "is missing. " + wrapping);
    }
    List<String> unknown = new ArrayList<>();
    for (int other = 0; other < line.count; other++) {
      if (line.id(other) < 0 && !line.name(other).isEmpty()) {
        unknown.add(line.name(other));
      }
    }
    String near = Spelling.nearest(name, unknown).map(n -> ", but there is '" + n + "'").orElse("");
    return new TraceException(1, name, "is missing" + near + fix);
  }

  /** Says what to do, if the line looks like something that wraps events. */
  private @Nullable String adviceOnWrapping() {
    List<String> names = IntStream.range(0, line.count).mapToObj(line::name).toList();
    String how = needsTime ? "pass " : "post the events themselves, or give the kafka command ";
    if (line.count == 1 && (line.kind(0) == Kind.ARRAY || line.kind(0) == Kind.OBJECT)) {
      return "If '%s' holds the events, %s--events-in %1$s".formatted(names.getFirst(), how);
    }
    boolean isEnvelope =
        line.kind(0) != Kind.CELL
            && (names.containsAll(List.of("op", "source"))
                || names.equals(List.of("schema", "payload")));
    return isEnvelope ? "If this is a change in Debezium's envelope, " + how + "--debezium" : null;
  }

  long timeNs(int member) {
    if (!line.hasValue(member)) {
      return Events.ABSENT;
    }
    try {
      return times.parse(line.bytes, line.starts[member], line.ends[member]);
    } catch (DateTimeException e) {
      throw line.wrong(member, String.valueOf(e.getMessage()));
    }
  }

  private Tag tag(int member) {
    if (!line.hasValue(member)) {
      return Tag.NONE;
    }
    try {
      return times.parseTag(line.bytes, line.starts[member], line.ends[member]);
    } catch (DateTimeException e) {
      throw line.wrong(member, String.valueOf(e.getMessage()));
    }
  }

  private int source(int member) {
    if (!line.hasValue(member) || line.starts[member] == line.ends[member]) {
      events.sourceless[events.size] = true;
      return sources.intern(line.bytes, 0, 0, 0);
    }
    int start = line.starts[member];
    int length = line.ends[member] - start;
    if (!ValueParser.isWord(line.kind(member)) || length > Protocol.MAX_NAME_BYTES) {
      throw line.wrong(member, "but a source is a string of up to 512 bytes");
    }
    if (!Utf8.isValid(line.bytes, start, length)) {
      throw line.wrong(member, ValueParser.NOT_UTF8);
    }
    if (checksKeys) {
      TableKeys.refuseNoValue(line, member);
    }
    return sources.intern(line.bytes, start, length, 0);
  }

  /** Writes the trace ID, if there is one. It changes no verdict, so a bad one is only counted. */
  private boolean traceId(int offset) {
    int member = line.find(declared.trace);
    if (!line.hasValue(member)) {
      return false;
    }
    int length = line.ends[member] - line.starts[member];
    int at = line.starts[member] + (length == TRACEPARENT_CHARS ? 3 : 0);
    boolean valid = length == TRACE_ID_CHARS || length == TRACEPARENT_CHARS;
    byte[] target = events.bytesUpTo(offset + EventBlock.TRACE_ID_BYTES);
    for (int i = 0; valid && i < TRACE_ID_CHARS; i++) {
      valid = HexFormat.isHexDigit(line.bytes[at + i]);
      int digit = valid ? HexFormat.fromHexDigit(line.bytes[at + i]) : 0;
      target[offset + i / 2] = (byte) (target[offset + i / 2] << 4 | digit);
    }
    ignored.traceIds += valid ? 0 : 1;
    return valid;
  }

  private int fields(FieldLayout layout, boolean keysOnly, int start) {
    int[] ids = layout.ids;
    FieldType[] types = layout.types;
    int offset = start;
    int used = 0;
    boolean hasFitted = false;
    for (int field = 0; field < ids.length; field++) {
      Role role = layout.roles[field];
      if (!keysOnly || types[field] == FieldType.KEY) {
        offset =
            switch (role) {
              case REQUIRED, OPTIONAL -> value(layout, field, offset);
              case PRESENCE -> flag(mayHaveValue(ids[field]), offset);
              case ATTEMPT -> {
                int end = attempt(layout, field, offset);
                hasFitted = end >= 0;
                yield hasFitted ? end : write(Values.filler(types[field]), offset);
              }
              case OUTCOME -> flag(hasFitted, offset);
            };
      }
      boolean isRead = role != Role.PRESENCE && role != Role.OUTCOME;
      used += isRead && line.isGiven(ids[field]) && !line.isReserved(ids[field]) ? 1 : 0;
    }
    ignored.fields += Math.max(0, line.values - used);
    return offset;
  }

  /** A member that cannot be read must not pass for an absent one. */
  private boolean mayHaveValue(int id) {
    try {
      return line.hasValue(line.findOptional(id));
    } catch (TraceException unreadable) {
      return true;
    }
  }

  /** Writes a field and gives its end, or gives -1 if the line has no value that fits. */
  private int attempt(FieldLayout layout, int field, int offset) {
    try {
      return mayHaveValue(layout.ids[field]) ? value(layout, field, offset) : -1;
    } catch (TraceException misfit) {
      return -1;
    }
  }

  private int value(FieldLayout layout, int field, int offset) {
    FieldType type = layout.types[field];
    int id = layout.ids[field];
    int member = layout.roles[field] == Role.REQUIRED ? line.find(id) : line.findOptional(id);
    if (!line.hasValue(member)) {
      if (layout.roles[field] == Role.OPTIONAL) {
        return write(Values.filler(type), offset);
      } else if (type != FieldType.TEXT || member < 0 || line.kind(member) != Kind.CELL) {
        throw unread(id, layout.spelling);
      }
    }
    if (line.kind(member) == Kind.ARRAY && layout.sumPaths[field] == null) {
      member = MemberPart.headerValue(line, member);
    }
    if (type == FieldType.KEY && line.kind(member) == Kind.ARRAY) {
      member = MemberPart.onlyElement(line, member);
    }
    if (checksKeys && type == FieldType.TEXT) {
      TableKeys.refuseNoValue(line, member);
    }
    int room = line.ends[member] - line.starts[member] + ValueParser.MAX_GROWTH;
    byte[] target = events.bytesUpTo(offset + room);
    String sumPath = layout.sumPaths[field];
    if (sumPath == null) {
      return ValueParser.encode(type, line, member, target, offset);
    }
    int places = type == FieldType.INT ? 0 : Values.DECIMAL_PLACES;
    return Varints.writeSigned(ArraySums.sum(line, member, sumPath, places), target, offset);
  }

  /** Says why a line has no value for a member that an event of some spelling needs. */
  private TraceException unread(int id, String spelling) {
    int whole = line.withoutPattern(id);
    if (whole != id && line.find(id) == Members.ABSENT && line.hasValue(line.find(whole))) {
      return line.wrong(line.find(whole), "which does not fit its 'like'");
    }
    return missing(whole, line.find(whole), "; '" + spelling + "' declares it");
  }

  private int flag(boolean isTrue, int offset) {
    events.bytesUpTo(offset + 1)[offset] = (byte) (isTrue ? 1 : 0);
    return offset + 1;
  }

  private int write(byte[] value, int offset) {
    System.arraycopy(value, 0, events.bytesUpTo(offset + value.length), offset, value.length);
    return offset + value.length;
  }
}
