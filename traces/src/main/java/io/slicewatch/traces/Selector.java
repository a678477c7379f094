package io.slicewatch.traces;

import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.program.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells whether a line can be an event whose declaration has an {@code if} or a pattern, before its
 * other fields are read. A line of another kind need not have those.
 *
 * <p>Each part that the condition joins with {@code and} is tried alone, on just its own fields. So
 * a line that fails the first part need not have the fields of the second either.
 *
 * <p>Rules test an {@code if} again, and know that a dropped event may have failed it. Nothing
 * tests a pattern again, so a line becomes an event or a drop only once it is known to fit.
 */
final class Selector {
  /** One part of a condition. */
  record Test(FieldLayout fields, Condition condition) {}

  /** What one declaration asks of a line. The IDs are those of the members that are patterns. */
  private record Demands(List<Integer> patternIds, List<Test> tests) {
    boolean mayBeMet(Members line, Predicate<Test> fails) {
      for (int id : patternIds) {
        if (line.surelyMisfits(id)) {
          return false;
        }
      }
      for (Test test : tests) {
        if (fails.test(test)) {
          return false;
        }
      }
      return true;
    }

    int untriedPattern(Members line) {
      for (int id : patternIds) {
        if (!line.surelyFits(id)) {
          return id;
        }
      }
      return Declarations.NONE;
    }
  }

  private final List<Demands> byDeclaration = new ArrayList<>();

  /** The member whose items are the events, or {@link Declarations#NONE}. */
  final int itemsId;

  /** Takes the event's declarations that may want a line, the newest first. */
  Selector(List<EventDeclaration> wantedBy, NameTable members) {
    EventDeclaration newest = wantedBy.getFirst();
    this.itemsId = newest.items() == null ? Declarations.NONE : members.add(newest.items());
    for (EventDeclaration event : wantedBy) {
      List<Test> tests = new ArrayList<>();
      for (Expr part : HandoverSteps.conditions(event.condition())) {
        EventDeclaration read = event.readBy(part);
        tests.add(new Test(new FieldLayout(read, members), new Condition(part, read)));
      }
      List<Integer> patternIds =
          event.patternsBeside(newest).stream().map(MemberPart::nameOf).map(members::add).toList();
      byDeclaration.add(new Demands(patternIds, tests));
    }
  }

  /** Whether the line may be this event for some declaration. */
  boolean mayWant(Members line, Predicate<Test> fails) {
    for (Demands demands : byDeclaration) {
      if (demands.mayBeMet(line, fails)) {
        return true;
      }
    }
    return false;
  }

  /**
   * For a line that {@linkplain #mayWant may be wanted}, a pattern that would decide that and
   * cannot be tried, or else {@link Declarations#NONE}.
   */
  int untriedPattern(Members line, Predicate<Test> fails) {
    int untried = Declarations.NONE;
    for (Demands demands : byDeclaration) {
      if (byDeclaration.size() == 1 || demands.mayBeMet(line, fails)) {
        int id = demands.untriedPattern(line);
        if (id == Declarations.NONE) {
          return id;
        }
        untried = untried == Declarations.NONE ? id : untried;
      }
    }
    return untried;
  }
}
