package io.slicewatch.rules.syntax;

import io.slicewatch.rules.RuleText;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.Syntax.Assign;
import io.slicewatch.rules.syntax.Syntax.EventRef;
import io.slicewatch.rules.syntax.Syntax.LineDecl;
import io.slicewatch.rules.syntax.Syntax.Machine;
import io.slicewatch.rules.syntax.Syntax.StateDecl;
import io.slicewatch.rules.syntax.Syntax.Term;
import io.slicewatch.rules.syntax.Token.Kind;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Parses the one-line forms that follow {@code expect}, and writes out the states that each stands
 * for. The result goes through the same checks as a machine written by hand, and nothing after the
 * parser knows that shorthands exist. Names made here start with {@code _}, which no user's can.
 *
 * <p>What is written out here is part of a rule's version: a change to it changes users' rules.
 */
final class Shorthands {
  private static final Set<String> VERBS = Set.of("followed", "only", "at", "every");
  private static final String FORMS =
      "the forms are 'A followed by B within T', 'never both A and B', 'B only after A',"
          + " 'no B after A until C', 'A at most N times in any T' and 'A every T'";
  private static final String DONE = "done";

  /** Events with an optional {@code if}. */
  private record Events(List<EventRef> refs, @Nullable Term guard) {
    String names() {
      return refs.stream()
          .map(ref -> ref.name().text())
          .distinct()
          .collect(Collectors.joining(" or "));
    }
  }

  private final Tokens tokens;
  private final TermParser terms;
  private final Parser parser;
  private final Token origin;
  private final Machine machine =
      new Machine(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  private @Nullable List<Term> ownMessage;

  Shorthands(Tokens tokens, TermParser terms, Parser parser) {
    this.tokens = tokens;
    this.terms = terms;
    this.parser = parser;
    this.origin = tokens.take();
  }

  Machine parse() {
    Token second = tokens.peek(1);
    if (tokens.at("never") && second.is("both")) {
      neverBoth();
    } else if (tokens.at("no") && second.kind() == Kind.NAME && !VERBS.contains(second.text())) {
      forbidden();
    } else {
      Events subject = events();
      if (tokens.accept("followed")) {
        followedBy(subject);
      } else if (tokens.accept("only")) {
        onlyAfter(subject);
      } else if (tokens.accept("at")) {
        atMost(subject);
      } else if (tokens.accept("every")) {
        every(subject);
      } else {
        throw tokens.expected(
            "'followed by', 'only after', 'at most' or 'every'",
            List.of("followed", "only", "every"),
            FORMS);
      }
    }
    return machine;
  }

  /** {@code A followed by B or C within T [, never both [for T]]}. */
  private void followedBy(Events first) {
    words("by");
    Events next = events();
    words("within");
    long withinNs = terms.timerDurationNs();
    boolean exclusive = tokens.accept(",");
    if (exclusive) {
      words("never", "both");
      if (next.refs().size() != 2) {
        throw tokens.abandon(
            tokens.previous(), "'never both' needs two outcomes", "write 'followed by B or C'");
      }
    }
    long memoryNs = exclusive ? durationAfter("for") : 0;
    ownMessage();
    state("start");
    on(first, null, "waiting");
    state("waiting");
    List<Events> outcomes =
        next.refs().stream().map(ref -> new Events(List.of(ref), next.guard())).toList();
    if (exclusive) {
      on(outcomes.get(0), null, seen(outcomes, 0));
      on(outcomes.get(1), null, seen(outcomes, 1));
    } else {
      on(next, null, DONE);
    }
    String late = "no " + next.names() + " within " + RuleText.duration(withinNs);
    timeOut(withinNs, late + " of " + first.names());
    for (int i = 0; exclusive && i < 2; i++) {
      Events other = outcomes.get(1 - i);
      state(seen(outcomes, i));
      on(other, other.names() + " after " + outcomes.get(i).names(), DONE);
      timeOut(memoryNs, null);
    }
  }

  /** {@code never both A and B [within T]}. */
  private void neverBoth() {
    words("never", "both");
    Events first = new Events(parser.eventRefs(), null);
    words("and");
    List<Events> sides = List.of(first, events());
    long withinNs = durationAfter("within");
    ownMessage();
    state("start");
    on(sides.get(0), null, seen(sides, 0));
    on(sides.get(1), null, seen(sides, 1));
    for (int i = 0; i < 2; i++) {
      Events other = sides.get(1 - i);
      state(seen(sides, i));
      on(other, other.names() + " after " + sides.get(i).names(), seen(sides, 1 - i));
      renewFor(withinNs, sides.get(i));
    }
  }

  /** {@code B only after A [within T] [until C]}. */
  private void onlyAfter(Events later) {
    words("after");
    Events earlier = events();
    long withinNs = durationAfter("within");
    Events until = tokens.accept("until") ? events() : null;
    ownMessage();
    for (EventRef needs : later.refs()) {
      earlier.refs().forEach(needed -> machine.covers().add(new Syntax.Covers(needs, needed)));
    }
    String when = withinNs == 0 ? "before it" : "in the " + RuleText.duration(withinNs) + " before";
    state("start");
    on(earlier, null, "allowed");
    on(later, later.names() + " with no " + earlier.names() + " " + when, null);
    state("allowed");
    if (until != null) {
      on(until, null, DONE);
    }
    renewFor(withinNs, earlier);
  }

  /** {@code no B after A [until C] [for T]}. */
  private void forbidden() {
    words("no");
    Events banned = events();
    words("after");
    Events cause = events();
    Events until = tokens.accept("until") ? events() : null;
    long forNs = durationAfter("for");
    ownMessage();
    state("start");
    on(cause, null, "forbidden");
    state("forbidden");
    on(banned, banned.names() + " after " + cause.names(), null);
    if (until != null) {
      on(until, null, DONE);
    }
    renewFor(forNs, cause);
  }

  /** {@code A every T [from B] [until C]}. */
  private void every(Events beat) {
    long periodNs = terms.timerDurationNs();
    Events from = tokens.accept("from") ? events() : beat;
    Events until = tokens.accept("until") ? events() : null;
    ownMessage();
    state("start");
    on(from, null, "alive");
    state("alive");
    if (until != null) {
      on(until, null, DONE);
    }
    on(beat, null, "alive");
    timeOut(periodNs, "no " + beat.names() + " for " + RuleText.duration(periodNs));
  }

  /** {@code A at most (once | N times) [in any T]}. */
  private void atMost(Events counted) {
    words("most");
    Token number = tokens.peek();
    long limit = tokens.accept("once") ? 1 : times();
    long windowNs = 0;
    if (tokens.accept("in")) {
      words("any");
      windowNs = terms.timerDurationNs();
    }
    ownMessage();
    if (windowNs != 0 && limit > Rule.MAX_VARIABLES) {
      throw tokens.abandon(
          number,
          "a sliding window remembers at most " + Rule.MAX_VARIABLES + " events",
          "use a shorter window with a lower limit, or a token bucket in variables");
    }
    String message =
        counted.names()
            + (limit == 1 ? " more than once" : " more than " + limit + " times")
            + (windowNs == 0 ? "" : " in " + RuleText.duration(windowNs));
    state("start");
    if (limit == 1) {
      on(counted, null, "seen");
      state("seen");
      on(counted, message, windowNs == 0 ? null : "seen");
    } else if (windowNs == 0) {
      counter(counted, limit, message);
    } else {
      window(counted, (int) limit, windowNs, message);
    }
    timeOut(windowNs, null);
  }

  private long times() {
    String fix = "write 'at most once', or a whole number above 0 as in 'at most 5 times'";
    Token number = tokens.expect(Kind.NUMBER, "a count", fix);
    if (!number.text().matches("0*[1-9][0-9]{0,17}")) {
      throw tokens.abandon(number, number.describe() + " is not a count", fix);
    }
    words("times");
    return Long.parseLong(number.text());
  }

  private void counter(Events counted, long limit, String message) {
    Token count = variable("_count", 0);
    Term value = new Syntax.Name(count);
    List<Assign> add = List.of(new Assign(count, binary(Operator.ADD, value, number(1, false))));
    on(counted, null, List.of(new Assign(count, number(1, false))), null, "counting");
    state("counting");
    on(counted, binary(Operator.LESS, value, number(limit, false)), add, null, null);
    on(counted, message, null);
  }

  /** Keeps the times of the last {@code limit} events, newest first. */
  private void window(Events counted, int limit, long windowNs, String message) {
    List<Assign> shift = new ArrayList<>();
    Term older = new Syntax.Now(origin);
    for (int i = 1; i <= limit; i++) {
      Token slot = variable("_time" + i, Long.MIN_VALUE);
      shift.add(new Assign(slot, older));
      older = new Syntax.Name(slot);
    }
    Term windowStart = binary(Operator.SUBTRACT, new Syntax.Now(origin), number(windowNs, true));
    on(counted, null, shift.subList(0, 1), null, "counting");
    state("counting");
    on(counted, binary(Operator.GREATER_OR_EQUAL, older, windowStart), shift, message, "counting");
    on(counted, null, shift, null, "counting");
  }

  private Events events() {
    List<EventRef> refs = parser.eventRefs();
    return new Events(refs, tokens.accept("if") ? terms.expression() : null);
  }

  private void words(String... words) {
    for (String word : words) {
      tokens.expect(word, FORMS);
    }
  }

  /** The duration after an optional word, or 0. */
  private long durationAfter(String word) {
    return tokens.accept(word) ? terms.timerDurationNs() : 0;
  }

  private void ownMessage() {
    if (tokens.accept("else")) {
      tokens.expect("fail", "write else fail \"what went wrong\"");
      ownMessage = terms.message();
    }
  }

  private static String seen(List<Events> pair, int side) {
    String name = pair.get(side).refs().getFirst().name().text();
    boolean same = name.equals(pair.get(1 - side).refs().getFirst().name().text());
    return "after_" + name + (same ? "_" + (side + 1) : "");
  }

  private void state(String name) {
    machine.states().add(new StateDecl(name(name), new ArrayList<>(), new ArrayList<>()));
  }

  private void on(Events events, @Nullable String failure, @Nullable String target) {
    on(events, null, List.of(), failure, target);
  }

  private void on(
      Events events,
      @Nullable Term also,
      List<Assign> assignments,
      @Nullable String failure,
      @Nullable String target) {
    Term guard = events.guard();
    if (also != null) {
      guard = guard == null ? also : binary(Operator.AND, guard, also);
    }
    Token arrow = target == null ? null : name(target);
    LineDecl line =
        new LineDecl(origin, events.refs(), null, guard, assignments, message(failure), arrow);
    machine.states().getLast().on().add(line);
  }

  /** Ends the instance this long after the last of these events, unless the duration is 0. */
  private void renewFor(long durationNs, Events renewing) {
    if (durationNs != 0) {
      on(renewing, null, machine.states().getLast().name().text());
      timeOut(durationNs, null);
    }
  }

  /** Ends the instance after a duration in the last state, unless the duration is 0. */
  private void timeOut(long durationNs, @Nullable String failure) {
    if (durationNs != 0) {
      Syntax.Wait waits = new Syntax.Fixed(durationNs, null);
      LineDecl line =
          new LineDecl(origin, List.of(), waits, null, List.of(), message(failure), name(DONE));
      machine.states().getLast().after().add(line);
    }
  }

  private @Nullable List<Term> message(@Nullable String usual) {
    if (usual == null) {
      return null;
    }
    return ownMessage != null ? ownMessage : List.of(TermParser.text(origin, usual));
  }

  private Token variable(String name, long initial) {
    Syntax.Typed variable = new Syntax.Typed(name(name), FieldType.INT);
    machine.variables().add(new Syntax.VarDecl(variable, number(initial, false)));
    return variable.name();
  }

  private Token name(String name) {
    return origin.standingFor(Kind.NAME, name);
  }

  private Syntax.Constant number(long value, boolean isDuration) {
    return new Syntax.Constant(origin, new Expr.IntLiteral(value, isDuration));
  }

  private Term binary(Operator operator, Term left, Term right) {
    return new Syntax.Binary(origin, operator, left, right);
  }
}
