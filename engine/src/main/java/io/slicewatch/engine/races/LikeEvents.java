package io.slicewatch.engine.races;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells whether two events of one route agree in every field that their lines read. They then
 * commute, as the events of a {@linkplain Commutation#isFieldless fieldless} trigger do. Two
 * sign-ins from one country are alike under a limit on distinct countries.
 */
final class LikeEvents {
  /** An event is compared with no more than this many that follow it in its slice. */
  static final int MOST_APART = Orders.MOST_EVENTS;

  private final boolean isOfUse;
  private final Map<Route, BitSet> decidingFields = new HashMap<>();

  /**
   * {@link Margins} weighs the races of sums, and values that are not an event's own may differ.
   */
  LikeEvents(RuleVersion rule, Commutation commutation) {
    this.isOfUse = !commutation.hasRoughSums() && !rule.hasWindowsOrLookups();
  }

  boolean areAlike(SliceEvent one, SliceEvent other) {
    if (!isOfUse || one.isLost() || other.isLost() || !one.route().equals(other.route())) {
      return false;
    }
    BitSet deciding = decidingFields.computeIfAbsent(one.route(), LikeEvents::decidingFields);
    FieldType[] types = one.route().type().fieldTypes();
    int at = one.offset();
    int otherAt = other.offset();
    for (int field = 0; field < deciding.length(); field++) {
      int end = at + Values.length(types[field], one.bytes(), at);
      int otherEnd = otherAt + Values.length(types[field], other.bytes(), otherAt);
      if (deciding.get(field)
          && !Arrays.equals(one.bytes(), at, end, other.bytes(), otherAt, otherEnd)) {
        return false;
      }
      at = end;
      otherAt = otherEnd;
    }
    return true;
  }

  private static BitSet decidingFields(Route route) {
    BitSet fields = new BitSet();
    Consumer<Expr> note =
        part -> {
          if (part instanceof Expr.FieldRef field) {
            fields.set(route.type().schema().indexOf(field.name()));
          }
        };
    for (int state = 0; state < route.rule().stateCount(); state++) {
      for (Line line : route.lines(state)) {
        line.source().forEachExpr(note);
      }
    }
    return fields;
  }
}
