package io.slicewatch.engine.judge;

import java.util.List;
import java.util.stream.Stream;

/** All that a binding may be at one time, when no event of it is under way. */
public final class Outlook {
  final Machine machine;
  final List<Possibility> possibilities;

  private Outlook(Machine machine, List<Possibility> possibilities) {
    this.machine = machine;
    this.possibilities = possibilities;
  }

  /** A binding that has had no event before a time. */
  public static Outlook unseen(Machine machine, long timeNs) {
    long[] nothing = RangeSteps.nothing(machine, Machine.ABSENT, machine.levels.length);
    return new Outlook(
        machine, List.of(new Possibility(nothing, timeNs, 0, Long.MIN_VALUE, false)));
  }

  /** Keeps those of some possibilities that can last until a time. */
  static Outlook of(Machine machine, List<Possibility> reached, long timeNs) {
    Possibilities kept = new Possibilities(machine);
    for (Possibility each : reached) {
      if (each.dueByNs(machine) >= timeNs) {
        int credit = each.restsOnLoss() ? Math.max(0, each.credit()) : 0;
        kept.add(
            new Possibility(
                each.notDueBefore(timeNs, machine),
                timeNs,
                credit,
                Long.MIN_VALUE,
                each.restsOnLoss()),
            Long.MIN_VALUE);
      }
    }
    return new Outlook(machine, kept.all);
  }

  public boolean covers(Outlook other) {
    return other.possibilities.stream()
        .allMatch(one ->
            possibilities.stream()
                .anyMatch(own -> own.hasStatesOf(one, machine) && own.covers(one, machine)));
  }

  /** Replaces the histories in which no event is missing by the rows, which are exact for those. */
  public Outlook withRows(Outlook rows) {
    return new Outlook(
        machine,
        Stream.concat(
                rows.possibilities.stream(),
                possibilities.stream().filter(Possibility::restsOnLoss))
            .toList());
  }

  public Outlook withoutCredit() {
    return new Outlook(machine, possibilities.stream().map(each -> each.withCredit(0)).toList());
  }

  public Outlook withAnyVariables() {
    return new Outlook(machine, possibilities.stream().map(this::withAnyVariables).toList());
  }

  private Possibility withAnyVariables(Possibility each) {
    long[] words = each.words().clone();
    int own = words.length - machine.instanceWords;
    for (int i = 0; words[own] >= 0 && i < machine.rule.variables().size(); i++) {
      Machine.any(machine.rule.variables().get(i).type())
          .put(words, own + Machine.VARIABLES + 2 * i);
    }
    return new Possibility(
        words, each.nowNs(), each.credit(), each.failedByNs(), each.restsOnLoss());
  }
}
