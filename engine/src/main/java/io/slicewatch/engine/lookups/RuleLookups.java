package io.slicewatch.engine.lookups;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.StepDigests;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.BindingMap;
import io.slicewatch.engine.gaps.Doubts;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.engine.gaps.Room;
import io.slicewatch.engine.gaps.SavedEntries;
import io.slicewatch.engine.gaps.SpillingMap;
import io.slicewatch.rules.InheritedLookups;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One rule version's look-ups, in the one engine that has the rule. */
final class RuleLookups {
  private static final long SECOND_NS = 1_000_000_000;

  /**
   * The maps of a snapshot. The last has the recent events, and the rest under the empty binding.
   */
  private static final int ORIGINS = 0;

  private static final int MARKS = 1;
  private static final int REST = 2;

  final int rule;
  final MatchDoubts doubts;

  private final EngineCore engine;
  private final Doubts gapDoubts;
  private final IntFunction<RuleLookups> ofRule;
  private final Room room;
  private final StepDigests digests;
  private final BitSet only = new BitSet();
  private final SpillingMap origins;
  private final List<LookupTable> tables;
  private final LateSlices lateSlices;
  private final LookupReports reports;
  private final RecentJoins recent;
  private final Frame frame = new Frame();
  private @Nullable Program program;
  private @Nullable JoinLayout[] layoutByType = {};

  /** The events that were joined last, and how many of them have been shown or given. */
  private List<JoinedEvent> events = List.of();

  private int used;

  /** Whether those were joined for a lookahead, and are the next that the rule is to be given. */
  private boolean isPrepared;

  private long joinedUntilNs = Long.MIN_VALUE;
  private boolean hasHandedOver;

  /** {@code ofRule} gives another version's look-ups. */
  RuleLookups(
      EngineCore engine,
      Doubts gapDoubts,
      int rule,
      Room room,
      StepDigests sink,
      IntFunction<RuleLookups> ofRule) {
    Rule text = engine.program().rule(rule).written();
    this.engine = engine;
    this.gapDoubts = gapDoubts;
    this.rule = rule;
    this.ofRule = ofRule;
    this.room = room;
    this.digests = sink;
    this.origins = new SpillingMap(room, engine.program(), new int[0], engine.spillSpace());
    this.tables =
        IntStream.range(0, text.lookups().size())
            .mapToObj(index -> new LookupTable(text, index, origins))
            .toList();
    this.lateSlices = new LateSlices(tables, this::layoutOf);
    this.reports = new LookupReports(engine, rule, tables, sink);
    this.doubts = new MatchDoubts(engine, gapDoubts, rule, room, reports);
    this.recent = new RecentJoins(engine.sources());
    only.set(rule);
  }

  long keys() {
    return origins.size();
  }

  private void followProgram() {
    if (!engine.program().equals(program)) {
      program = engine.program();
      layoutByType = new JoinLayout[program.types().size()];
      for (Route input : program.rule(rule).arrivals()) {
        layoutByType[input.type().index()] = new JoinLayout(input.rule(), input.type());
      }
    }
  }

  /** Every declaration of an event has the same cells and triggers. */
  private JoinLayout layoutOf(String event) {
    return Arrays.stream(layoutByType)
        .filter(Objects::nonNull)
        .filter(layout -> layout.type.name().equals(event))
        .findFirst()
        .orElseThrow();
  }

  private @Nullable Route inputOf(EventBlock block, int event) {
    JoinLayout layout = layoutByType[block.type(event)];
    return layout == null ? null : layout.inputOf(block, event, frame);
  }

  /**
   * Joins a block's events from one on, and stores nothing.
   *
   * @param horizonNs every later event that is not in the block happened after this time
   * @return the same for the events whose matches are known by now
   */
  long join(EventBlock block, int first, long horizonNs) {
    followProgram();
    doubts.forgetAfter(joinedUntilNs);
    events = new ArrayList<>();
    used = 0;
    for (int event = first; event < block.size(); event++) {
      Route input = inputOf(block, event);
      if (input != null) {
        events.add(
            Objects.requireNonNull(layoutByType[block.type(event)])
                .read(input, block, event, engine.sources()));
      }
    }
    long knownNs = horizonNs;
    for (LookupTable table : tables) {
      knownNs = table.join(events, knownNs);
    }
    for (JoinedEvent event : events) {
      event.fields = event.layout.encode(event, block);
      if (event.isLate) {
        event.lateSlices = lateSlices.of(event);
      }
    }
    return knownNs;
  }

  /** How far the rule may go, so that no event from past a horizon can have come before a step. */
  long stopNs(long horizonNs) {
    for (JoinedEvent event : events) {
      if (event.placeNs + event.time.latestNs() - event.time.stampNs() > horizonNs) {
        return Math.min(horizonNs, event.placeNs - 1);
      }
    }
    return horizonNs;
  }

  /** Adds what the rule's steps get of an event, if anything. Call this for each in turn. */
  void show(EventBlock block, int event, EventBlock shown) {
    if (used < events.size() && events.get(used).index == event) {
      add(events.get(used).input, events.get(used).fields, block, event, shown);
      used++;
    } else if (block.timeNs(event) <= engine.cutNs(rule)) {
      Route input = inputOf(block, event);
      if (input != null) {
        add(input, recent.fieldsOf(block, event), block, event, shown);
      }
    }
  }

  /** No fewer than the events that {@link #show} adds, given how many are before the cut. */
  int mostShown(int beforeCut) {
    return events.size() + beforeCut;
  }

  private static void add(
      Route input, byte @Nullable [] fields, EventBlock block, int event, EventBlock to) {
    if (fields != null) {
      int traceOffset =
          block.traceOffset(event) < 0 ? -1 : fields.length - EventBlock.TRACE_ID_BYTES;
      to.addAs(
          block, event, Objects.requireNonNull(input.joinedType()).index(), fields, 0, traceOffset);
    }
  }

  /**
   * Hears that the rule is about to be given the joined events up to a time.
   *
   * @param racingFromNs no event before this can race with one after that time
   */
  void admit(long racingFromNs, long untilNs) {
    store(untilNs);
    if (untilNs > engine.cutNs(rule)) {
      recent.keep(events, racingFromNs, untilNs);
    }
    isPrepared = true;
    used = 0;
  }

  /** Gives its heir the origins as they are at the edit, if a time is the first from then on. */
  private void handOverBy(long timeNs) {
    RuleVersion old = engine.program().rule(rule);
    long editNs = old.drainFromNs();
    if (old.heir() == RuleVersion.NONE || hasHandedOver || timeNs < editNs) {
      return;
    }
    hasHandedOver = true;
    if (Math.max(engine.cutNs(rule), engine.cutNs(old.heir())) < editNs
        && editNs <= old.untilNs()) {
      RuleLookups heir = ofRule.apply(old.heir());
      Rule next = engine.program().rule(heir.rule).written();
      for (LookupTable table : heir.tables) {
        int index = InheritedLookups.indexInOld(old.latestText(), next, table.lookup);
        table.inherit(tables.get(index), editNs, heir::relieve);
      }
    }
  }

  private void store(long untilNs) {
    handOverBy(untilNs);
    tables.forEach(table -> table.save(untilNs));
    events.forEach(doubts::expect);
    joinedUntilNs = untilNs;
  }

  /** Hears that all that was admitted has been given. */
  void applied() {
    isPrepared = false;
    // An interrupted rule has yet to weigh its failures against the later events that race with
    // them.
    if (!engine.isInterrupted(rule)) {
      doubts.forgetAfter(joinedUntilNs);
    }
    events = List.of();
  }

  /**
   * Gives the rule a block's events as its joined types, using an empty block with room for all.
   */
  void apply(EventBlock block, EventBlock joined) {
    if (!isPrepared) {
      join(block, 0, Long.MAX_VALUE);
      store(block.timeNs(block.size() - 1));
    }
    for (int event = 0; event < block.size() && used < events.size(); event++) {
      JoinedEvent next = events.get(used);
      if (next.input.type().index() == block.type(event) && next.isOf(block, event)) {
        used++;
        if (next.isLate || (next.isDropped && next.fields == null)) {
          flush(joined);
          tellOfDrop(next, block, event);
        } else if (!next.isDropped && next.fields != null) {
          digests.add(next.input.rule(), next.placeNs, next.fields);
        }
        add(next.input, next.fields, block, event, joined);
      }
    }
    flush(joined);
    events = isPrepared ? events : List.of();
  }

  /** See {@link Lookups#storeSteps}. */
  void storeSteps() {
    if (!engine.isInterrupted(rule)) {
      doubts.reach(joinedUntilNs);
    }
  }

  private void flush(EventBlock joined) {
    engine.apply(joined, only);
    joined.clear();
  }

  private void tellOfDrop(JoinedEvent dropped, EventBlock block, int event) {
    EventBlock alone = new EventBlock(1);
    alone.addAll(block, event, event + 1);
    engine.runAt(
        rule,
        dropped.placeNs,
        () -> {
          if (dropped.isLate
              && (dropped.layout.answers != 0
                  || dropped.isUnsure()
                  || !dropped.input.appliesAt(dropped.placeNs)
                  || doubts.mayHaveHiddenMatch(dropped))) {
            Stretch gap = gapOf(dropped);
            Collection<Binding> slices = slicesOf(dropped, gap);
            doubts.notice(gap, () -> gapDoubts.notice(rule, gap, slices));
            if (dropped.input.appliesAt(dropped.placeNs)) {
              reports.tellLate(dropped, gap);
            }
          } else if (dropped.fields == null && dropped.input.appliesAt(dropped.placeNs)) {
            gapDoubts.lost(dropped.input, alone, 0);
          }
        });
  }

  /** A text that has stopped leaves it to this one to withdraw, and may have had other matches. */
  private Collection<Binding> slicesOf(JoinedEvent late, Stretch gap) {
    Program now = engine.program();
    if (now.rulesNamed(now.rule(rule).name()).stream()
        .anyMatch(
            text -> text.untilNs() <= gap.atNs() && text.verdictsUntilNs() > gap.gap().fromNs())) {
      return LateSlices.ALL;
    } else if (!doubts.meetsGap(late)) {
      return late.lateSlices;
    }
    // What it would have passed on to those who look it up is unknown too.
    return late.layout.answers != 0
        ? LateSlices.ALL
        : Stream.concat(late.ownBindings().stream(), late.lateSlices.stream()).distinct().toList();
  }

  /**
   * Which events a late one would have matched is no longer known, so it is a gap with unknown
   * keys. That lasts to the end of its second, and serves for later ones, so that many late events
   * make few gaps.
   */
  private Stretch gapOf(JoinedEvent late) {
    long fromNs = Math.floorDiv(late.time.earliestNs(), SECOND_NS) * SECOND_NS;
    long untilNs =
        Times.plus(Math.floorDiv(late.time.latestNs(), SECOND_NS) * SECOND_NS, SECOND_NS - 1);
    String type = late.layout.type.name();
    String source = engine.sources().name(late.source);
    if (engine.program().rule(rule).isAtSecondLevel(late.placeNs)) {
      fromNs = doubts.lateGapFromNs(source, type, late.time.earliestNs(), untilNs);
    }
    long id =
        Hashing.komihash5_0()
            .hashStream()
            .putLong(engine.sources().fingerprint(late.source))
            .putLong(fromNs)
            .putLong(untilNs)
            .putString(type)
            .getAsLong();
    return new Stretch(
        late.placeNs, new Gap(id | 1, source, List.of(type), fromNs, Gap.Reason.LATE), untilNs);
  }

  /** Forgets what no event after a cut can match. No address of a row may be held. */
  void advance(long cutNs) {
    handOverBy(cutNs);
    doubts.advance(cutNs);
    for (Binding due; (due = origins.firstDueBy(cutNs)) != null; ) {
      tables.get(due.mask()).review(due, cutNs);
    }
    origins.trim();
    relieve();
  }

  void relieve() {
    boolean isShort = engine.spillSpace().budget().isShortForMaps();
    origins.relieve(isShort);
    doubts.marks.relieve(isShort);
  }

  void save(SavedEntries saved) {
    ByteWriter out = new ByteWriter(64);
    reports.write(out);
    doubts.write(out);
    out.writeLong(lateSlices.graceSinceNs);
    BindingMap rest = new BindingMap(room, engine.program(), new int[0]);
    rest.put(Binding.EMPTY, out.toArray(), 0);
    recent.copyTo(rest);
    saved.add(rule, ORIGINS, origins, _ -> true);
    saved.add(rule, MARKS, doubts.marks, _ -> true);
    saved.add(rule, REST, rest, _ -> true);
    rest.clear();
  }

  /** Takes in one piece of what {@link #save} added, after its rule's index. */
  void restore(ByteReader piece) {
    switch (piece.readCount()) {
      case ORIGINS -> origins.read(piece, _ -> true);
      case MARKS -> doubts.marks.read(piece, _ -> true);
      case REST -> restoreRest(piece);
      default -> throw new IllegalArgumentException("a snapshot has an unknown map of look-ups");
    }
    relieve();
  }

  private void restoreRest(ByteReader piece) {
    BindingMap rest = new BindingMap(room, engine.program(), new int[0]);
    SavedEntries.read(piece, rest::put, _ -> true);
    rest.forEach((key, value, _) -> {
      ByteReader in = new ByteReader(value, 0, value.length);
      if (key.equals(Binding.EMPTY)) {
        reports.read(in);
        doubts.read(in);
        // Releases before 0.4.0 end here.
        lateSlices.graceSinceNs = in.hasMore() ? in.readLong() : engine.cutNs(rule);
      } else {
        recent.read(in);
      }
    });
    rest.clear();
  }

  void close() {
    origins.clear();
    doubts.marks.clear();
  }
}
