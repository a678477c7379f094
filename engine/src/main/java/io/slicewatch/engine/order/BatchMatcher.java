package io.slicewatch.engine.order;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.Families;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.rules.program.EventType;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes the {@link BatchMatches} of one engine's families and range, for one thread. */
public final class BatchMatcher {
  /**
   * Where an entrance's keys are among the cells of a {@linkplain EventType#decode decoded} event.
   */
  private static final class KeyCells {
    final Entrance entrance;
    final int[] keys;
    final int[] ofFirstParent;

    /** That of the key whose hash gives the top half of the position, or -1 if none does. */
    final int leading;

    /** Whether the keys follow one another in the event. */
    final boolean areAdjacent;

    KeyCells(Entrance entrance) {
      Route route = entrance.anyRoute();
      int[] parents = entrance.family.parentMasks();
      this.entrance = entrance;
      this.keys = cells(route, entrance.mask);
      this.ofFirstParent = cells(route, entrance.isWhole() && parents.length > 0 ? parents[0] : 0);
      this.leading =
          route.leadingFields().length == 0 ? -1 : EventType.FIELD_CELLS * route.leadingFields()[0];
      this.areAdjacent =
          keys.length > 0
              && IntStream.range(0, keys.length)
                  .allMatch(i -> keys[i] == keys[0] + i * EventType.FIELD_CELLS);
    }

    private static int[] cells(Route route, int mask) {
      return IntStream.range(0, Integer.SIZE)
          .filter(parameter -> (mask >>> parameter & 1) != 0)
          .map(parameter -> EventType.FIELD_CELLS * route.fieldOf(parameter))
          .toArray();
    }
  }

  private record TypeKeys(EventType type, KeyCells[] entrances) {}

  private static final int OUTSIDE = -1;

  final Families families;
  final ByteWriter joinedKeys = new ByteWriter(0);
  long[] hashes = {};
  long[] timesNs = {};
  int[] entrances = {};
  long[] details = {};
  int count;

  private final PositionRange range;
  private final Sources sources;
  private final Unpacked events = new Unpacked();

  /** The top halves of the range's first position, and of its last less that. */
  private final long firstTop;

  private final long topSpan;

  /** Whether the range starts or ends among the positions of one leading key. */
  private final boolean splitsAKey;

  private Program program;
  private @Nullable TypeKeys[] keysByType;
  private long[] cells = {};
  private long[] hashByField = {};

  public BatchMatcher(Families families, PositionRange range, Sources sources) {
    this.families = families;
    this.range = range;
    this.sources = sources;
    this.firstTop = range.first() >>> Integer.SIZE;
    this.topSpan = (range.last() >>> Integer.SIZE) - firstTop;
    this.splitsAKey = (int) range.first() != 0 || (int) range.last() != -1;
    this.program = families.program();
    this.keysByType = new TypeKeys[program.types().size()];
  }

  /** Tells whether this would find the same matches again. */
  @SuppressWarnings("ReferenceEquality")
  boolean made(BatchMatches matches) {
    return matches.matcher == this && matches.program == families.program();
  }

  @SuppressWarnings("ReferenceEquality")
  BatchMatches match(Batch batch) {
    if (program != families.program()) {
      program = families.program();
      keysByType = new TypeKeys[program.types().size()];
    }
    count = 0;
    joinedKeys.clear();
    batch.unpack(0, batch.count, events);
    for (int event = 0; event < batch.count; event++) {
      TypeKeys type = keysByType[(int) events.types[event]];
      type = type != null ? type : addType((int) events.types[event]);
      if (type.entrances.length != 0) {
        matchEvent(type, batch.bytes, event);
      }
    }
    events.clear();
    return new BatchMatches(batch, this);
  }

  private TypeKeys addType(int index) {
    EventType type = program.type(index);
    KeyCells[] keys =
        Arrays.stream(families.entrances(index)).map(KeyCells::new).toArray(KeyCells[]::new);
    cells = new long[Math.max(cells.length, type.usedCells())];
    hashByField = new long[Math.max(hashByField.length, type.fieldTypes().length)];
    TypeKeys added = new TypeKeys(type, keys);
    keysByType[index] = added;
    return added;
  }

  private void matchEvent(TypeKeys type, byte[] bytes, int event) {
    if (count + type.entrances.length > hashes.length) {
      grow(2 * (count + type.entrances.length));
    }
    long timeNs = events.timesNs[event];
    int flags = (int) events.flags[event];
    boolean isAccepted = (flags & (EventBlock.LOST | EventBlock.LATE)) == 0;
    int fieldsAt = events.rowStart(event) + EventRow.fieldsOffset(flags);
    int grade = ErrorGrade.of(Math.max(events.earlyNs(event), events.lateNs(event)));
    type.type.decode(bytes, fieldsAt, !isAccepted, program, cells, 0);
    for (KeyCells keys : type.entrances) {
      Entrance entrance = keys.entrance;
      int place = keys.leading < 0 ? placeExactly(entrance, event) : place(keys, event);
      if (place == OUTSIDE || (isAccepted && entrance.membersAt(timeNs) == 0)) {
        continue;
      }
      int match = count++;
      int origin = RowImage.origin((int) events.sources[event], grade, entrance.slot);
      hashes[match] = hash(keys.keys) ^ entrance.family.salt;
      timesNs[match] = timeNs;
      entrances[match] = entrance.id;
      int at = match * BatchMatches.WORDS;
      details[at + BatchMatches.KEYS] = locate(keys, bytes, fieldsAt) | flags | place;
      details[at + BatchMatches.FIELDS] = halves(fieldsAt, origin);
      details[at + BatchMatches.EVENT] = halves(event, (int) hash(keys.ofFirstParent));
    }
  }

  private static long halves(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }

  /** Returns 0, {@link #OUTSIDE} or {@link BatchMatches#ELSEWHERE}. */
  private int place(KeyCells keys, int event) {
    long top = (cells[keys.leading + 1] >>> Integer.SIZE) - firstTop;
    if (Long.compareUnsigned(top, topSpan) > 0) {
      return OUTSIDE;
    }
    return splitsAKey && (top == 0 || top == topSpan) ? placeExactly(keys.entrance, event) : 0;
  }

  private int placeExactly(Entrance entrance, int event) {
    Route route = entrance.anyRoute();
    for (int field : route.leadingFields()) {
      hashByField[field] = cells[EventType.FIELD_CELLS * field + 1];
    }
    long first = route.firstPosition(hashByField, 0);
    if (!range.overlaps(first, route.lastOfBinding(first))) {
      return OUTSIDE;
    } else if (!route.isReader()) {
      return 0;
    }
    long incarnation = sources.incarnation((int) events.sources[event]);
    long eventHash = Positions.eventHash(incarnation, events.sequences[event]);
    return range.contains(route.firstPosition(hashByField, eventHash)) ? 0 : BatchMatches.ELSEWHERE;
  }

  private long hash(int[] keys) {
    long hash = 0;
    for (int cell : keys) {
      hash = Binding.combine(hash, cells[cell + 1]);
    }
    return hash;
  }

  /** Returns the word {@link BatchMatches#KEYS}, less the event's flags. */
  private long locate(KeyCells keys, byte[] bytes, int fieldsAt) {
    if (keys.areAdjacent) {
      long last = cells[keys.keys[keys.keys.length - 1]];
      int start = (int) (cells[keys.keys[0]] >>> Integer.SIZE);
      int length = (int) (last >>> Integer.SIZE) + (int) last - start;
      return halves(fieldsAt + start, length << BatchMatches.KEY_LENGTH_SHIFT);
    }
    int start = joinedKeys.size();
    for (int cell : keys.keys) {
      joinedKeys.writeRaw(
          bytes, fieldsAt + (int) (cells[cell] >>> Integer.SIZE), (int) cells[cell]);
    }
    int length = joinedKeys.size() - start;
    return halves(start, length << BatchMatches.KEY_LENGTH_SHIFT | BatchMatches.JOINED);
  }

  private void grow(int capacity) {
    hashes = Arrays.copyOf(hashes, capacity);
    timesNs = Arrays.copyOf(timesNs, capacity);
    entrances = Arrays.copyOf(entrances, capacity);
    details = Arrays.copyOf(details, capacity * BatchMatches.WORDS);
  }
}
