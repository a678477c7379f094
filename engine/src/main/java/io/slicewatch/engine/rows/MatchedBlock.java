package io.slicewatch.engine.rows;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.rows.TypePlan.Gate;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A block's events, decoded and matched to the routes that touch the engine's range.
 *
 * <p>Rules do not affect each other, so the matches are taken rule by rule. With thousands of rules
 * their own tables and compiled lines do not fit the cache, and taking events in order costs
 * several times as much.
 */
final class MatchedBlock {
  private static final int CACHED_PLANS = 256;
  private static final int PART_BYTES_A_PLAN = 4 << 10;
  private static final int MIN_PART_BYTES = 64 << 10;

  /** A match has room for the numbers of twice this many cells. */
  private static final int MAX_PART_BYTES = 4 << 20;

  final DecodedEvents events = new DecodedEvents();
  final Matches matches = new Matches();

  /** By the numbers that matches have for them. */
  RoutePlan[] plans = {};

  private final RowEngine engine;

  /** The top halves of the range's first position, and of its last less that. */
  private final long firstTop;

  private final long topSpan;

  private @Nullable TypePlan[] typePlans = {};
  private int planCount;
  private long[] hashByField = {};

  MatchedBlock(RowEngine engine, PositionRange range) {
    this.engine = engine;
    this.firstTop = range.first() >>> Integer.SIZE;
    this.topSpan = (range.last() >>> Integer.SIZE) - firstTop;
  }

  /** Call when the program has changed, or a rule's tables are gone. */
  void forgetPlans() {
    typePlans = new TypePlan[engine.program().types().size()];
    plans = new RoutePlan[8];
    planCount = 0;
  }

  /** Takes a block's events from one on, and returns the event after the last that it took. */
  int fill(EventBlock block, int from, BitSet rules) {
    Program program = engine.program();
    matches.clear(program.rules().size());
    events.clear();
    int event = from;
    for (; event < block.size() && events.sizeBytes() < partBytes() && !matches.isFull(); event++) {
      TypePlan type = typePlan(block.type(event));
      match(type, events.add(block, event, type, program), block, rules);
    }
    matches.sort(rules);
    return event;
  }

  /** Returns the hash by which a match's binding is indexed. */
  int hash(long match) {
    return (int) events.cells[Matches.cell(match) + BoundKeys.HASH];
  }

  /** Whether a step that was just {@linkplain #run run} has something to report on its numbers. */
  static boolean isExtreme(@Nullable Line first, Frame frame) {
    return first != null && !first.isBare() && (frame.overflowed() || frame.isLarge(first));
  }

  /** Does what {@link Frame#step} does, for a match's event. A bare line leaves the frame alone. */
  @Nullable Line run(@Nullable Line first, long match, Frame frame) {
    if (first == null || first.isBare()) {
      return first;
    }
    int record = Matches.record(match);
    frame.event(
        events.bytes,
        events.offset(record),
        events.cells,
        record + DecodedEvents.FIELDS,
        events.timeNs(record));
    return frame.step(first);
  }

  /** A few rules take a block in parts that stay in the cache. Many need long runs each. */
  private int partBytes() {
    return Math.clamp((long) planCount * PART_BYTES_A_PLAN, MIN_PART_BYTES, MAX_PART_BYTES);
  }

  /**
   * Tells whether there are too many plans for them and the block's events to stay in the cache.
   */
  boolean isScattered() {
    return planCount > CACHED_PLANS;
  }

  /**
   * Reads what some matches will need of their events and rules, one link of each chain at a time.
   */
  long touch(int from, int to) {
    long[] all = matches.byRule;
    long sum = 0;
    for (int i = from; i < to; i++) {
      sum += events.timeNs(Matches.record(all[i])) + events.length(Matches.cell(all[i]));
      sum += plans[Matches.plan(all[i])].mask;
    }
    for (int i = from; i < to; i++) {
      int offset = events.offset(Matches.record(all[i]), Matches.cell(all[i]));
      sum += events.bytes[offset] + events.bytes[offset + events.length(Matches.cell(all[i]))];
      RoutePlan plan = plans[Matches.plan(all[i])];
      sum += plan.run.index + plan.firstLines.length + (plan.table == null ? 0 : plan.table.level);
    }
    for (int i = from; i < to; i++) {
      Table table = plans[Matches.plan(all[i])].table;
      if (table != null) {
        sum += table.run.timers.firstDueNs() + table.layout.shape + table.index.size();
      }
    }
    return sum;
  }

  private void match(TypePlan type, int record, EventBlock block, BitSet rules) {
    long[] cells = events.cells;
    long timeNs = events.timeNs(record);
    boolean joins = false;
    for (Gate gate = type.first; gate != null; ) {
      boolean onEdge = gate.leadingCell == 0;
      if (gate.leadingCell != 0) {
        long top = (cells[record + gate.leadingCell + BoundKeys.HASH] >>> Integer.SIZE) - firstTop;
        if (Long.compareUnsigned(top, topSpan) > 0) {
          gate = gate.nextKey;
          continue;
        }
        onEdge = top == 0 || top == topSpan;
      }
      if ((gate.isOpen(timeNs) || isLateNews(gate.route, events.event(record), block))
          && (!onEdge || touches(gate.route, record, block))
          && (gate.plan != Gate.NO_PLAN || addPlan(type, gate, rules))) {
        matches.add(gate.plan, record, gate.rule);
        joins |= gate.joins;
      }
      gate = gate.next;
    }
    if (joins) {
      events.join(type, record);
    }
  }

  private static boolean isLateNews(Route route, int event, EventBlock block) {
    return (block.flags(event) & EventBlock.LATE) != 0
        && route.takesLateNews(block.timeNs(event), block.originalTimeNs(event))
        && Route.earliestNs(route.rule().fromNs()) - block.originalTimeNs(event)
            <= block.latestNs(event) - block.timeNs(event);
  }

  /** Works out all of an event's positions, for a range that ends inside its first key's. */
  private boolean touches(Route route, int record, EventBlock block) {
    if (hashByField.length < route.type().fieldTypes().length) {
      hashByField = new long[route.type().fieldTypes().length];
    }
    for (int field : route.leadingFields()) {
      hashByField[field] = events.hash(record, DecodedEvents.cellOf(field));
    }
    long eventHash =
        route.isReader()
            ? Positions.eventHash(
                engine.sources().incarnation(events.source(record)),
                block.sequence(events.event(record)))
            : 0;
    long first = route.firstPosition(hashByField, eventHash);
    return engine.range().overlaps(first, route.lastPosition(first));
  }

  private TypePlan typePlan(int type) {
    TypePlan plan = typePlans[type];
    return plan != null ? plan : addTypePlan(type);
  }

  private TypePlan addTypePlan(int type) {
    TypePlan plan = new TypePlan(engine.program().type(type));
    typePlans[type] = plan;
    return plan;
  }

  /** Gives a gate its plan, unless that would start a rule that is not wanted. */
  private boolean addPlan(TypePlan type, Gate gate, BitSet rules) {
    if (!rules.get(gate.rule)) {
      return false;
    }
    if (planCount == plans.length) {
      plans = Arrays.copyOf(plans, 2 * planCount);
    }
    plans[planCount] = new RoutePlan(gate.route, type, engine.run(gate.rule));
    gate.plan = Matches.of(planCount++, type.bindingCell(gate.route, gate.route.mask()));
    return true;
  }
}
