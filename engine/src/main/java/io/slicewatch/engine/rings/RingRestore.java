package io.slicewatch.engine.rings;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.Bytes;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.paths.Families;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RowShape;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads what one {@link RingSnapshot} wrote into an engine that has the snapshot's cuts. Rows go to
 * its rings where they can, and otherwise their instances become rows of the engine.
 */
public final class RingRestore {
  /** One part of the rows that are being read. Its member means nothing here. */
  @SuppressWarnings("ArrayRecordComponent")
  private record SavedPart(RuleVersion rule, ShapePart part, int[] triggerBySlot, long cutNs) {}

  /** Where the values of one word are in a piece. */
  private record Column(long least, int width, int at) {
    long get(byte[] bytes, int row) {
      long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width * Byte.SIZE);
      return least + (Bytes.getLong(bytes, at + row * width) & mask);
    }
  }

  private final EngineCore engine;
  private final Program program;
  private final EngineRows engineRows;
  private final @Nullable RingStore store;
  private final PositionRange range;
  private final boolean overlaps;
  private final RingInstance instance = new RingInstance();
  private final RowKey key = new RowKey();
  private final WideKeys wide = new WideKeys();
  private final RowImage image = new RowImage();
  private final long[] hashes = new long[RingFetcher.MOST];
  private final int[] keyStarts = new int[RingFetcher.MOST + 1];

  /** By a slot of the rows that are being read, that of {@link #shape}. */
  private final int[] slots = new int[RuleFamily.MOST_SLOTS];

  private int[] sourceByNumber = {};
  private List<SavedPart> parts = List.of();
  private int stamps;
  private int keyMask;
  private int ownMask;

  /** A rule that has all the keys of those rows. */
  private @Nullable RuleVersion widest;

  private Column[] columns = {};

  /** The rings' own shape for those rows, if there is one. */
  private @Nullable RowShape shape;

  /**
   * Starts on a snapshot.
   *
   * @param store the engine's rings, if it has any
   * @param range that of the snapshot
   * @param overlaps whether an earlier snapshot had some of that range
   */
  public RingRestore(
      EngineCore engine,
      @Nullable RingStore store,
      EngineRows engineRows,
      PositionRange range,
      boolean overlaps) {
    this.engine = engine;
    this.program = engine.program();
    this.engineRows = engineRows;
    this.store = store;
    this.range = range;
    this.overlaps = overlaps;
  }

  /** Takes a piece. A word may be read past its end. */
  public void read(ByteReader in) {
    while (in.hasMore()) {
      switch (in.readByte()) {
        case RingSnapshot.SHAPE -> readShape(in);
        case RingSnapshot.SOURCE -> readSource(in);
        case RingSnapshot.ROWS -> engineRows.addIdle(() -> readRows(in));
        default -> throw new IllegalArgumentException("a snapshot has rows of an unknown kind");
      }
    }
  }

  private void readShape(ByteReader in) {
    stamps = in.readCount();
    columns = new Column[2 * stamps + in.readCount()];
    keyMask = in.readCount();
    ownMask = in.readCount();
    parts = in.readAll(this::readPart);
    widest =
        parts.stream()
            .map(SavedPart::rule)
            .max(Comparator.comparingInt(RuleVersion::fullMask))
            .orElseThrow();
    shape = store == null ? null : ownShape(store);
  }

  private SavedPart readPart(ByteReader in) {
    int index = in.readCount();
    long ruleKey = in.readLong();
    if (index >= program.rules().size() || program.rule(index).key() != ruleKey) {
      throw new IllegalArgumentException("a snapshot has rows of a rule that the program lacks");
    }
    RuleVersion rule = program.rule(index);
    long cutNs = RingCuts.following(engine, index, engine.cutNs(index));
    int state = (int) in.readSigned();
    int opened = (int) in.readSigned();
    int openedState = (int) in.readSigned();
    int entered = (int) in.readSigned();
    ShapePart part =
        new ShapePart(
            store == null ? 0 : store.families().member(index),
            state,
            opened,
            openedState,
            entered,
            (int) in.readSigned(),
            (int) in.readSigned(),
            entered < 0 || cutNs == RingCuts.STOPPED ? 0 : rule.timer(state).durationNs(),
            readInts(in));
    return new SavedPart(rule, part, readInts(in), cutNs);
  }

  private static int[] readInts(ByteReader in) {
    int[] ints = new int[in.readCount()];
    Arrays.setAll(ints, _ -> (int) in.readSigned());
    return ints;
  }

  /** Returns null if the rules are not all of one family here, or that has too many shapes. */
  private @Nullable RowShape ownShape(RingStore rings) {
    RuleFamily family = rings.families().of(parts.getFirst().rule.index());
    List<ShapePart> own = new ArrayList<>();
    for (SavedPart each : parts) {
      if (family == null
          || !family.equals(rings.families().of(each.rule.index()))
          || each.cutNs == RingCuts.STOPPED
          || Integer.bitCount(family.fullMask()) != Integer.bitCount(ownMask)) {
        return null;
      }
      own.add(each.part);
      for (int slot = 0; slot < each.triggerBySlot.length; slot++) {
        if (each.triggerBySlot[slot] >= 0) {
          slots[slot] = family.slot(each.part.member(), each.triggerBySlot[slot]);
        }
      }
    }
    own.sort(Comparator.comparingInt(ShapePart::member));
    return family == null
        ? null
        : rings
            .families()
            .shape(family, stamps, columns.length - 2 * stamps, own.toArray(ShapePart[]::new));
  }

  private void readSource(ByteReader in) {
    int number = in.readCount();
    int length = in.readCount();
    if (number >= sourceByNumber.length) {
      sourceByNumber = Arrays.copyOf(sourceByNumber, number + number / 2 + 1);
    }
    sourceByNumber[number] =
        engine.sources().intern(in.array(), in.skip(length), length, in.readLong());
  }

  private void readRows(ByteReader in) {
    int count = in.readCount();
    for (int word = 0; word < columns.length; word++) {
      long least = in.readSigned();
      int width = in.readByte();
      columns[word] = new Column(least, width, in.skip(count * width));
    }
    byte[] bytes = in.array();
    RingStore rings = store != null && !engine.spillSpace().budget().isFull() ? store : null;
    RowShape own = shape;
    for (int first = 0; first < count; first += hashes.length) {
      int some = Math.min(hashes.length, count - first);
      for (int i = 0; i < some; i++) {
        keyStarts[i] = in.skip(RowKey.length(bytes, in.position(), keyMask));
        hashes[i] =
            RowKey.hash(program, bytes, keyStarts[i], keyMask, ownMask)
                ^ (own == null ? 0 : own.family.salt);
      }
      keyStarts[some] = in.position();
      if (rings != null && own != null) {
        rings.fetcher.fetchBuckets(hashes, some);
      }
      for (int i = 0; i < some; i++) {
        readRow(bytes, first + i, i, rings);
      }
    }
  }

  /** Takes one row of the columns, whose keys have a place in {@link #keyStarts}. */
  private void readRow(byte[] bytes, int row, int listed, @Nullable RingStore rings) {
    int at = keyStarts[listed];
    int length = keyStarts[listed + 1] - at;
    boolean mayRepeat = overlaps;
    if (!range.equals(engine.range())) {
      RuleVersion rule = Objects.requireNonNull(widest);
      PositionRange positions = key.positions(program, rule.layout(), rule.fullMask(), bytes, at);
      if (!engine.range().overlaps(positions)) {
        return;
      }
      mayRepeat |= !range.contains(positions) && !range.contains(engine.range());
    }
    RowShape own = rings == null || mayRepeat ? null : shape;
    readWords(bytes, row, own != null);
    if (rings != null && own != null) {
      image.shape = own;
      if (putIfNew(rings, hashes[listed], bytes, at, length)) {
        return;
      }
      readWords(bytes, row, false);
    }
    for (SavedPart each : parts) {
      int mask = each.rule.fullMask();
      int start = mask == keyMask ? at : RowKey.start(bytes, at, ownMask);
      int end = start + RowKey.length(bytes, start, mask);
      if (image.deadlineNs(each.part) > each.cutNs
          && !(mayRepeat && isKnown(each.rule, Arrays.copyOfRange(bytes, start, end)))) {
        instance.read(each.rule, each.part, image.words, stamps, each.triggerBySlot);
        instance.setKey(bytes, start);
        addInstance(mayRepeat ? null : rings, end - start);
      }
    }
  }

  /** Another family of the engine that wrote the snapshot may have had a row with these keys. */
  private boolean putIfNew(RingStore rings, long hash, byte[] bytes, int at, int length) {
    int ownAt = RowKey.start(bytes, at, ownMask);
    int ownLength = RowKey.length(bytes, ownAt, ownMask);
    if (rings.find(hash, image.shape.family, bytes, ownAt, ownLength) != RingStore.NONE) {
      return false;
    }
    WideKeys keys =
        ownMask == keyMask
            ? null
            : wide.set(bytes, at, length, (int) RowKey.hash(program, bytes, at, keyMask, keyMask));
    rings.put(hash, RingStore.NONE, bytes, ownAt, ownLength, image, keys);
    return true;
  }

  private void readWords(byte[] bytes, int row, boolean withOwnSlots) {
    long[] words = image.words;
    for (int word = 0; word < columns.length; word++) {
      words[word] = columns[word].get(bytes, row);
    }
    for (int word = 1; word < 2 * stamps; word += 2) {
      int origin = Integer.rotateRight((int) words[word], RingSnapshot.ORIGIN_ROTATION);
      int source = RowImage.source(origin);
      int slot = RowImage.slot(origin);
      words[word] =
          RowImage.origin(
              source == RingInstance.TIMER ? source : sourceByNumber[source],
              RowImage.grade(origin),
              withOwnSlots ? slots[slot] : slot);
    }
  }

  private boolean isKnown(RuleVersion rule, byte[] keys) {
    return engine.find(rule.index(), new Binding(rule.fullMask(), keys)) != null;
  }

  /**
   * Another snapshot's races or gaps may keep something about a binding that both have. So such an
   * instance is given no rings, and goes to the engine.
   */
  private void addInstance(@Nullable RingStore rings, int length) {
    if (rings != null && mayHaveRing(rings.families())) {
      long hash = rings.rowHash(instance.rule, instance.keyBytes, instance.keyAt);
      if (rings.add(instance, hash, instance.keyBytes, instance.keyAt, length)) {
        return;
      }
    }
    engineRows.add(instance);
  }

  /**
   * A row that was found by all its keys may have {@linkplain RuleFamily#steppedByOwnKey siblings}.
   */
  private boolean mayHaveRing(Families families) {
    RuleFamily family = families.of(instance.rule);
    return family != null
        && (ownMask != keyMask
            || (family.steppedByOwnKey >>> families.member(instance.rule) & 1) == 0);
  }
}
