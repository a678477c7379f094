package io.slicewatch.engine.scout;

import io.slicewatch.engine.Instance;
import io.slicewatch.engine.scout.EventLists.Lists;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes on those of the engine's rows whose deadlines may still come. Nearly all have met an event
 * in the stall that ended their timers, which the newest cell of their list shows. This only
 * decides where the scout looks, so being wrong here costs time and never a verdict.
 */
final class DueRows {
  /** The lists of this many rows are fetched together. */
  private static final int ROWS = 256;

  private final EventLists eventLists;
  private final RoutesByType routes;
  private final Lists own;
  private final Consumer<Instance> next;
  private final List<Instance> rows = new ArrayList<>();
  private final long[] hashes = new long[ROWS];
  private final int[] cells = new int[ROWS];

  /** {@code own} has the events that bind all of the rule's parameters. */
  DueRows(EventLists eventLists, RoutesByType routes, Lists own, Consumer<Instance> next) {
    this.eventLists = eventLists;
    this.routes = routes;
    this.own = own;
    this.next = next;
  }

  void add(Instance row, long cutNs) {
    if (row.binding().mask() != own.mask()) {
      next.accept(row);
      return;
    }
    hashes[rows.size()] = eventLists.hash(row.binding(), own.keyMask());
    rows.add(row);
    if (rows.size() == ROWS) {
      flush(cutNs);
    }
  }

  void flush(long cutNs) {
    Trail trail = eventLists.trail;
    eventLists.touched += own.heads().touch(hashes, rows.size());
    List<Instance> listed = new ArrayList<>();
    for (int i = 0; i < rows.size(); i++) {
      cells[listed.size()] = own.heads().get((int) hashes[i]);
      if (cells[listed.size()] >= trail.firstCell()) {
        listed.add(rows.get(i));
      } else {
        next.accept(rows.get(i));
      }
    }
    eventLists.touched += trail.touch(cells, listed.size());
    for (int i = 0; i < listed.size(); i++) {
      long body = trail.body(cells[i]);
      Instance row = listed.get(i);
      boolean isInTime = Trail.timeNs(body) > cutNs && Trail.timeNs(body) < row.deadlineNs();
      if (!(isInTime && endsTimer(Trail.type(body), row.state()))) {
        next.accept(row);
      }
    }
    rows.clear();
  }

  private boolean endsTimer(int type, int state) {
    Route[] ofType = routes.of(type);
    Line[] lines = ofType.length == 1 ? ofType[0].lines(state) : new Line[0];
    for (Line line : lines) {
      if (line.target() == Line.STAY) {
        return false;
      }
    }
    return lines.length > 0 && lines[lines.length - 1].source().guard() == null;
  }
}
