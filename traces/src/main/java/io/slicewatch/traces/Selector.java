package io.slicewatch.traces;

import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.program.Condition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Tells whether a line can be an event whose declaration has an {@code if}, before its other fields
 * are read. A line of another kind need not have those.
 *
 * <p>Each part that the condition joins with {@code and} is tried alone, on just its own fields. So
 * a line that fails the first part need not have the fields of the second either.
 */
final class Selector {
  /** One part of a condition. */
  record Test(FieldLayout fields, Condition condition) {}

  /** For each declaration that may want the line, the tests that it must pass. */
  private final List<List<Test>> byDeclaration = new ArrayList<>();

  /**
   * The members that are patterns. Like spellings, those of the newest declaration hold for all.
   */
  private final int[] patternIds;

  /** The member whose items are the events, or {@link Declarations#NONE}. */
  final int itemsId;

  Selector(List<EventDeclaration> wantedBy, NameTable members) {
    String items = wantedBy.getFirst().items();
    this.itemsId = items == null ? Declarations.NONE : members.add(items);
    this.patternIds =
        wantedBy.getFirst().patterns().stream()
            .map(MemberPart::nameOf)
            .mapToInt(members::add)
            .toArray();
    for (EventDeclaration event : wantedBy) {
      List<Test> tests = new ArrayList<>();
      for (Expr part : HandoverSteps.conditions(event.condition())) {
        EventDeclaration read = event.readBy(part);
        tests.add(new Test(new FieldLayout(read, members), new Condition(part, read)));
      }
      byDeclaration.add(tests);
    }
  }

  boolean wants(Members line, Predicate<Test> fails) {
    for (int id : patternIds) {
      if (line.surelyMisfits(id)) {
        return false;
      }
    }
    for (List<Test> tests : byDeclaration) {
      int passed = 0;
      while (passed < tests.size() && !fails.test(tests.get(passed))) {
        passed++;
      }
      if (passed == tests.size()) {
        return true;
      }
    }
    return false;
  }
}
