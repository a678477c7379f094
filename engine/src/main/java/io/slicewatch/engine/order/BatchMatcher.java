package io.slicewatch.engine.order;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.ErrorGrade;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.order.KeyPlan.KeyPlaces;
import io.slicewatch.engine.order.KeyPlan.Way;
import io.slicewatch.engine.paths.Families;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.Protocol;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Makes the {@link BatchMatches} of one engine's families and range, for one thread. */
public final class BatchMatcher {
  private static final int OUTSIDE = -1;
  private static final int NOT_ACCEPTED = EventBlock.LOST | EventBlock.LATE;
  private static final byte[] GRADE_BY_PACKED_BOUND =
      new byte[PackedBounds.pack((int) Protocol.MAX_ERROR_NS) + 1];

  static {
    for (int packed = 0; packed < GRADE_BY_PACKED_BOUND.length; packed++) {
      GRADE_BY_PACKED_BOUND[packed] = (byte) ErrorGrade.of(PackedBounds.unpack(packed));
    }
  }

  final Families families;
  final ByteWriter joinedKeys = new ByteWriter(0);
  long[] hashes = {};
  long[] timesNs = {};
  int[] entrances = {};
  long[] details = {};
  int count;

  /** The flags that any match has. */
  int allFlags;

  private final PositionRange range;
  private final Sources sources;
  private final KeyHasher hasher;
  private final Map<List<Integer>, KeyPlaces> knownPlaces = new HashMap<>();
  private final Unpacked events = new Unpacked();

  /** The top halves of the range's first position, and of its last less that. */
  private final long firstTop;

  private final long topSpan;

  /** Whether the range starts or ends among the positions of one leading key. */
  private final boolean splitsAKey;

  private Program program;
  private @Nullable KeyPlan[] planByType;

  public BatchMatcher(Families families, PositionRange range, Sources sources) {
    this.families = families;
    this.range = range;
    this.sources = sources;
    this.firstTop = range.first() >>> Integer.SIZE;
    this.topSpan = (range.last() >>> Integer.SIZE) - firstTop;
    this.splitsAKey = (int) range.first() != 0 || (int) range.last() != -1;
    this.program = families.program();
    this.hasher = new KeyHasher(program.keyHasher());
    this.planByType = new KeyPlan[program.types().size()];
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
      planByType = new KeyPlan[program.types().size()];
    }
    count = 0;
    allFlags = 0;
    joinedKeys.clear();
    batch.unpack(0, batch.count, events);
    for (int event = 0; event < batch.count; event++) {
      KeyPlan plan = planByType[events.type(event)];
      matchEvent(plan != null ? plan : addPlan(events.type(event)), batch.bytes, event);
    }
    events.clear();
    return new BatchMatches(batch, this);
  }

  private KeyPlan addPlan(int type) {
    KeyPlan plan =
        new KeyPlan(program.type(type).fieldTypes(), families.entrances(type), hasher, knownPlaces);
    planByType[type] = plan;
    return plan;
  }

  private void matchEvent(KeyPlan plan, byte[] bytes, int event) {
    if (count + plan.ways > hashes.length) {
      grow(2 * (count + plan.ways));
    }
    int flags = events.flags(event);
    int fieldsAt = events.rowStart(event) + EventRow.fieldsOffset(flags);
    hasher.hash(plan.firstField, bytes, fieldsAt, (flags & NOT_ACCEPTED) != 0);
    long[] keyHashes = hasher.hashes;
    long timeNs = events.timesNs[event];
    int source = events.source(event);
    int grade = grade(event, flags);
    for (Way way = plan.firstWay; way != null; ) {
      long top = way.leading == 0 ? 0 : (keyHashes[way.leading] >>> Integer.SIZE) - firstTop;
      if (Long.compareUnsigned(top, topSpan) > 0) {
        way = way.nextLeading;
        continue;
      }
      int place = splitsAKey && (top == 0 || top == topSpan) ? placeExactly(way, event) : 0;
      if (place != OUTSIDE && (timeNs >= way.openFromNs || applies(way, timeNs, flags))) {
        add(
            way,
            event,
            bytes,
            flags | place,
            halves(fieldsAt, RowImage.origin(source, grade, way.slot)));
      }
      way = way.next;
    }
  }

  /** A late event may be news for a version that has stopped. */
  private static boolean applies(Way way, long timeNs, int flags) {
    return (flags & NOT_ACCEPTED) != 0 || way.entrance.membersAt(timeNs) != 0;
  }

  private void add(Way way, int event, byte[] bytes, int flags, long fields) {
    long[] keyHashes = hasher.hashes;
    int match = count++;
    long hash = hash(way.keys, keyHashes);
    long keys = locate(way, bytes);
    int length = (int) keys >>> BatchMatches.KEY_LENGTH_SHIFT;
    long wide = halves((int) hash, length);
    if (way.own != 0) {
      int offset = offsetOfOwn(way);
      hash = keyHashes[way.own];
      keys +=
          ((long) offset << Integer.SIZE)
              + ((length(way.own) - length) << BatchMatches.KEY_LENGTH_SHIFT);
      wide |= offset << BatchMatches.KEY_LENGTH_SHIFT;
    }
    allFlags |= flags;
    hashes[match] = hash ^ way.salt;
    timesNs[match] = events.timesNs[event];
    entrances[match] = way.id;
    int words = match * BatchMatches.WORDS;
    long[] into = details;
    into[words + BatchMatches.WIDE] = wide;
    into[words + BatchMatches.EVENT] = halves(event, (int) hash(way.firstParent, keyHashes));
    into[words + BatchMatches.FIELDS] = fields;
    into[words + BatchMatches.KEYS] = keys | flags;
  }

  private int start(int place) {
    return (int) (hasher.spans[place] >>> Integer.SIZE);
  }

  private int length(int place) {
    return (int) hasher.spans[place] - start(place);
  }

  /** How far into the wide keys the family's own starts. */
  private int offsetOfOwn(Way way) {
    if (way.start != 0) {
      return start(way.own) - start(way.start);
    }
    int offset = 0;
    for (int i = 0; way.keys.all()[i] != way.own; i++) {
      offset += length(way.keys.all()[i]);
    }
    return offset;
  }

  private int grade(int event, int flags) {
    long sender = events.senders[event];
    return (flags & Batch.ODD_BOUNDS) == 0
        ? GRADE_BY_PACKED_BOUND[
            Math.max(EventHead.packedEarly(sender), EventHead.packedLate(sender))]
        : ErrorGrade.of(Math.max(events.earlyNs(event), events.lateNs(event)));
  }

  private static long halves(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }

  /** Returns 0, {@link #OUTSIDE} or {@link BatchMatches#ELSEWHERE}. */
  private int placeExactly(Way way, int event) {
    Route route = way.entrance.anyRoute();
    long first = hasher.firstPosition(route, 0);
    if (!range.overlaps(first, route.lastOfBinding(first))) {
      return OUTSIDE;
    } else if (!route.isReader()) {
      return 0;
    }
    long incarnation = sources.incarnation(events.source(event));
    long eventHash = Positions.eventHash(incarnation, events.sequences[event]);
    return range.contains(hasher.firstPosition(route, eventHash)) ? 0 : BatchMatches.ELSEWHERE;
  }

  private static long hash(KeyPlaces keys, long[] keyHashes) {
    return keys.areFew()
        ? Binding.combine(keyHashes[keys.former()], keyHashes[keys.last()])
        : hashOfMany(keys, keyHashes);
  }

  private static long hashOfMany(KeyPlaces keys, long[] keyHashes) {
    long hash = 0;
    for (int place : keys.all()) {
      hash = Binding.combine(hash, keyHashes[place]);
    }
    return hash;
  }

  /** Returns the word {@link BatchMatches#KEYS}, less the event's flags. */
  private long locate(Way way, byte[] bytes) {
    if (way.start == 0) {
      return join(way.keys, bytes);
    }
    int start = start(way.start);
    int length = (int) hasher.spans[way.keys.last()] - start;
    return halves(start, length << BatchMatches.KEY_LENGTH_SHIFT);
  }

  private long join(KeyPlaces keys, byte[] bytes) {
    int start = joinedKeys.size();
    for (int place : keys.all()) {
      joinedKeys.writeRaw(bytes, start(place), length(place));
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
