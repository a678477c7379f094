package io.slicewatch.engine.scout;

import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.scout.EventLists.Lists;
import io.slicewatch.engine.scout.EventLists.Strand;
import io.slicewatch.rules.program.Route;
import java.util.Arrays;

/**
 * Finds those of one route's threaded events that may fail, and has them replayed. Most are ruled
 * out by the types on their lists, and by the index of the engine's rows.
 */
final class ScoutedRoute {
  /** The signs of a binding with an abandoned list, which is left to the engine. */
  private static final int GIVEN_UP = -1;

  /** A longer list is not worth reading twice, so its binding is replayed at once. */
  private static final int MOST_CELLS_READ = 6;

  final Route route;
  final Strand[] strands;
  private final RuleScout ruleScout;
  private final Engine engine;
  private final EventLists eventLists;
  private final Trail trail;
  private final long openBits;
  private final int rule;
  private final Prospects prospects;

  /** Whether an event steps one instance, which no other is copied into. */
  private final boolean stepsOne;

  /** The lists that bear on an event, and for each the fields that choose it. */
  private final Lists[] lists;

  private final int[][] fieldsByList;
  private final long[] hashByField;

  ScoutedRoute(Route route, RuleScout ruleScout, RuleScout.Camp camp) {
    this.route = route;
    this.ruleScout = ruleScout;
    this.engine = camp.engine();
    this.eventLists = camp.eventLists();
    this.trail = eventLists.trail;
    this.strands = ruleScout.strands(route);
    this.openBits = route.rule().layout().openBits(route.mask());
    this.prospects = new Prospects(route);
    this.stepsOne = route.mask() == route.rule().fullMask() && route.rule().levels().length == 1;
    this.lists = ruleScout.listsInside(route);
    this.fieldsByList =
        Arrays.stream(lists).map(each -> EventLists.fields(route, each)).toArray(int[][]::new);
    this.hashByField = new long[route.type().fieldTypes().length];
    this.rule = route.rule().index();
  }

  boolean looks() {
    return ruleScout.failurePoints.mayFailOn(route.trigger());
  }

  /** The event may be here for another rule, and this one's rows for it elsewhere. */
  private boolean isHere(long[] hashes, long timeNs) {
    long first = route.firstPosition(hashes, 0);
    return engine.range().overlaps(first, first | openBits) && route.appliesAt(timeNs);
  }

  void takeLost(EventBlock block, int event, long[] hashes) {
    long timeNs = block.timeNs(event);
    if (isHere(hashes, timeNs)) {
      ruleScout.blockUntil(ruleScout.isWriter(route) ? timeNs : Long.MIN_VALUE);
      if ((block.flags(event) & EventBlock.LATE) != 0) {
        ruleScout.lateAt(timeNs);
      }
    }
  }

  /** Looks at some events, which have been threaded. */
  void look(EventBlock block, Picks picks, LookColumns columns) {
    int leastSigns = stepsOne ? prospects.leastSigns() : Prospects.LEADS_THERE;
    Arrays.fill(columns.signs, 0, picks.size, leastSigns);
    for (int list = 0; list < lists.length; list++) {
      picks.hash(fieldsByList[list], columns.hashes, 0);
      readSigns(block, picks, columns, findHeads(lists[list], picks.size, columns));
    }
    if (stepsOne) {
      readRowSigns(picks, columns);
    }
    replay(block, picks, columns);
  }

  /** Starts to work on the picks whose lists have cells, and returns how many they are. */
  private int findHeads(Lists some, int picks, LookColumns columns) {
    int abandonedSigns = stepsOne || some.mask() == route.mask() ? GIVEN_UP : 0;
    int firstCell = trail.firstCell();
    ListHeads heads = some.heads();
    int count = 0;
    for (int pick = 0; pick < picks; pick++) {
      int cell = heads.get((int) columns.hashes[pick]);
      columns.signs[pick] |= cell == ListHeads.ABANDONED ? abandonedSigns : 0;
      columns.working[count] = pick;
      columns.cells[count] = cell;
      count += cell >= firstCell ? 1 : 0;
    }
    return count;
  }

  /** Follows the lists side by side, a cell at a time, so that their cache misses overlap. */
  private void readSigns(EventBlock block, Picks picks, LookColumns columns, int lists) {
    long cutNs = ruleScout.cutNs();
    int firstCell = trail.firstCell();
    int count = lists;
    for (int read = 0; read < MOST_CELLS_READ && count > 0; read++) {
      eventLists.touched += trail.touch(columns.cells, count);
      int kept = 0;
      for (int i = 0; i < count; i++) {
        int pick = columns.working[i];
        int event = picks.event(pick);
        long body = trail.body(columns.cells[i]);
        long otherNs = Trail.timeNs(body);
        long timeNs = block.timeNs(event);
        boolean isEarlier =
            otherNs < timeNs
                || (otherNs == timeNs && Trail.sequence(body) != block.sequence(event));
        columns.signs[pick] |=
            isEarlier && otherNs > cutNs ? prospects.signsOf(Trail.type(body)) : 0;
        int previous = trail.previous(columns.cells[i]);
        columns.working[kept] = pick;
        columns.cells[kept] = previous;
        kept += previous >= firstCell ? 1 : 0;
      }
      count = kept;
    }
    for (int i = 0; i < count; i++) {
      int pick = columns.working[i];
      columns.signs[pick] = columns.signs[pick] == GIVEN_UP ? GIVEN_UP : Prospects.LEADS_THERE;
    }
  }

  /** Where the lists show nothing, the engine may have a row that is near to failing. */
  private void readRowSigns(Picks picks, LookColumns columns) {
    int count = 0;
    for (int pick = 0; pick < picks.size; pick++) {
      columns.working[count] = pick;
      count += columns.signs[pick] == 0 ? 1 : 0;
    }
    engine.markRows(rule, prospects.near, keyHashes(picks, columns, count), count, columns.marks);
    for (int i = 0; i < count; i++) {
      columns.signs[columns.working[i]] = columns.marks[i] ? Prospects.LEADS_THERE : 0;
    }
  }

  /** Returns by parameter the hashes of the picks that are being worked on. */
  private long[][] keyHashes(Picks picks, LookColumns columns, int count) {
    long[][] hashesByParameter = columns.hashesByParameter(route.rule().parameterCount());
    for (int rest = route.mask(); rest != 0; rest &= rest - 1) {
      int parameter = Integer.numberOfTrailingZeros(rest);
      long[] hashes = picks.from.hashesByField[route.fieldOf(parameter)];
      for (int i = 0; i < count; i++) {
        hashesByParameter[parameter][i] = hashes[picks.indexes[columns.working[i]]];
      }
    }
    return hashesByParameter;
  }

  /** Rows that the replays need are fetched together. */
  private void replay(EventBlock block, Picks picks, LookColumns columns) {
    int needingRows = 0;
    for (int pick = 0; pick < picks.size; pick++) {
      int signs = columns.signs[pick];
      if (signs == GIVEN_UP || (signs & Prospects.LEADS_THERE) == 0) {
        continue;
      }
      int event = picks.event(pick);
      for (int field : route.leadingFields()) {
        hashByField[field] = picks.from.hashesByField[field][picks.indexes[pick]];
      }
      if (!isHere(hashByField, block.timeNs(event))) {
        continue;
      }
      if (stepsOne && prospects.leastSigns() == 0 && (signs & Prospects.OPENS) != 0) {
        ruleScout.look(route, block, event, true);
      } else {
        columns.working[needingRows++] = pick;
      }
    }
    engine.fetchRows(rule, route.mask(), keyHashes(picks, columns, needingRows), needingRows);
    for (int i = 0; i < needingRows; i++) {
      ruleScout.look(route, block, picks.event(columns.working[i]), false);
    }
  }
}
