package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Expr.Operator;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.rules.syntax.Form.Events;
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
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Writes out the states that a one-line form stands for. They go through the same checks as a
 * machine written by hand. Names made here start with {@code _}, which no user's can.
 *
 * <p>Each form is written out twice. Its <em>outline</em> needs no declarations, and gives the key
 * of the rule's version, which is in checkpoints and verdict IDs: so the outline is a stored
 * format. The <em>exact</em> machine is the one that runs. It adds lines, and states at the end,
 * for an event that plays two parts in the sentence and for the like. It keeps the outline's
 * variables and states, so it can be corrected without any rule losing its instances or IDs.
 */
final class FormMachine {
  private static final String DONE = "done";
  static final String OVERDUE = "overdue";

  private final Form form;

  /** Null for the outline. */
  private final @Nullable Triggers triggers;

  private final Machine machine =
      new Machine(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());

  private FormMachine(Form form, @Nullable Triggers triggers, Map<String, FieldType> types) {
    this.form = form;
    this.triggers = triggers;
    state("start");
    switch (form.sentence()) {
      case Form.FollowedBy sentence -> followedBy(sentence);
      case Form.MatchedBy sentence -> matchedBy(sentence, types);
      case Form.NeverBoth sentence -> neverBoth(sentence);
      case Form.OnlyAfter sentence -> onlyAfter(sentence);
      case Form.NoneAfter sentence -> noneAfter(sentence);
      case Form.Every sentence -> every(sentence);
      case Form.Distinct sentence -> distinct(sentence);
      case Form.AtMost sentence -> atMost(sentence);
    }
    if (form.open() != null) {
      overdue(form.open());
    }
  }

  /** The state after a missed deadline. It acts as the first state does, and also resolves. */
  private void overdue(Form.Open open) {
    List<LineDecl> starting = machine.states().getFirst().on();
    state(OVERDUE);
    for (LineDecl start : starting) {
      Events both = both(open.until(), new Events(start.events(), start.guard()));
      resolveOn(both, Objects.requireNonNull(start.target()).text());
    }
    resolveOn(open.until(), DONE);
    for (LineDecl start : starting) {
      on(
          new Events(start.events(), start.guard()),
          null,
          Objects.requireNonNull(start.target()).text());
    }
    timeOut(open.forNs(), null);
  }

  private void resolveOn(Events events, String target) {
    addLine(events, null, List.of(), null, true, target);
  }

  /** The outline, given the types of the fields that it keeps, as far as they are known. */
  static Machine outline(Form form, Map<String, FieldType> types) {
    return new FormMachine(form, null, types).machine;
  }

  /** The machine that runs, given the triggers of an outline that has no errors. */
  static Machine exact(Form form, Triggers triggers, Map<String, FieldType> types) {
    return new FormMachine(form, triggers, types).machine;
  }

  private void followedBy(Form.FollowedBy sentence) {
    Events first = sentence.first();
    Events next = sentence.next();
    List<Events> outcomes =
        next.refs().stream().map(ref -> new Events(List.of(ref), next.guard())).toList();
    on(first, null, "waiting");
    state("waiting");
    on(both(next, first), null, "waiting");
    if (sentence.neverBoth()) {
      on(outcomes.get(0), null, seen(outcomes, 0));
      on(outcomes.get(1), null, seen(outcomes, 1));
    } else {
      on(next, null, DONE);
    }
    String late = "no " + next.names() + " within " + RuleText.duration(sentence.withinNs());
    timeOut(sentence.withinNs(), late + " of " + first.names());
    for (int i = 0; sentence.neverBoth() && i < 2; i++) {
      Events other = outcomes.get(1 - i);
      String message = other.names() + " after " + outcomes.get(i).names();
      state(seen(outcomes, i));
      on(both(other, first), message, "waiting");
      on(other, message, DONE);
      on(triggers == null ? Events.NONE : first, null, "waiting");
      timeOut(sentence.forNs(), null);
    }
  }

  /** Whichever record comes first is kept, and a repeat of it is ignored. */
  private void matchedBy(Form.MatchedBy sentence, Map<String, FieldType> types) {
    List<Events> sides = List.of(sentence.one(), sentence.other());
    List<Assign> keep = new ArrayList<>();
    for (Token field : sentence.fields()) {
      FieldType type = types.getOrDefault(field.text(), FieldType.INT);
      Expr.Literal initial =
          switch (type) {
            case KEY, TEXT -> new Expr.TextLiteral("");
            case INT, DECIMAL -> new Expr.IntLiteral(0);
            case BOOL -> new Expr.BoolLiteral(false);
          };
      keep.add(new Assign(variable("_" + field.text(), type, initial), new Syntax.Name(field)));
    }
    on(sides.get(0), null, keep, null, seen(sides, 0));
    on(sides.get(1), null, keep, null, seen(sides, 1));
    for (int i = 0; i < 2; i++) {
      Events awaited = sides.get(1 - i);
      state(seen(sides, i));
      for (Assign kept : keep) {
        Term differs =
            new Syntax.Binary(
                kept.value().token(),
                Operator.NOT_EQUAL,
                kept.value(),
                new Syntax.Name(kept.variable()));
        String message =
            "%s and %s differ in %s"
                .formatted(sides.get(0).names(), sides.get(1).names(), kept.value().token().text());
        on(awaited, differs, List.of(), message, DONE);
      }
      on(awaited, null, DONE);
      String late = "no " + awaited.names() + " within " + RuleText.duration(sentence.withinNs());
      timeOut(sentence.withinNs(), late + " of " + sides.get(i).names());
    }
  }

  private void neverBoth(Form.NeverBoth sentence) {
    List<Events> sides = List.of(sentence.one(), sentence.other());
    List<String> messages =
        List.of(
            sentence.one().names() + " after " + sentence.other().names(),
            sentence.other().names() + " after " + sentence.one().names());
    Events both = both(sentence.one(), sentence.other());
    on(both, null, "_both");
    on(sides.get(0), null, seen(sides, 0));
    on(sides.get(1), null, seen(sides, 1));
    for (int i = 0; i < 2; i++) {
      state(seen(sides, i));
      on(both, messages.get(1 - i), "_both");
      on(sides.get(1 - i), messages.get(1 - i), seen(sides, 1 - i));
      renewFor(sentence.withinNs(), sides.get(i));
    }
    if (!both.refs().isEmpty()) {
      state("_both");
      on(both, messages.get(1), "_both");
      on(sides.get(0), messages.get(0), seen(sides, 0));
      on(sides.get(1), messages.get(1), seen(sides, 1));
      timeOut(sentence.withinNs(), null);
    }
  }

  private void onlyAfter(Form.OnlyAfter sentence) {
    Events later = sentence.later();
    Events earlier = sentence.earlier();
    for (EventRef needs : later.refs()) {
      earlier.refs().forEach(needed -> machine.covers().add(new Syntax.Covers(needs, needed)));
    }
    Ends ends = ends(sentence.until(), earlier);
    notAllowed(sentence);
    state("allowed");
    on(ends.ofChild(), null, "revoked");
    on(ends.ofAll(), null, DONE);
    renewFor(sentence.withinNs(), earlier);
    if (!ends.ofChild().refs().isEmpty()) {
      state("revoked");
      notAllowed(sentence);
      on(ends.ofAll(), null, DONE);
      timeOut(sentence.withinNs(), null);
    }
  }

  private void notAllowed(Form.OnlyAfter sentence) {
    long withinNs = sentence.withinNs();
    String when = withinNs == 0 ? "before it" : "in the " + RuleText.duration(withinNs) + " before";
    String message =
        sentence.later().names() + " with no " + sentence.earlier().names() + " " + when;
    for (Events start : starts(sentence.earlier(), sentence.until())) {
      on(both(sentence.later(), start), message, "allowed");
      on(start, null, "allowed");
    }
    on(sentence.later(), message, null);
  }

  private void noneAfter(Form.NoneAfter sentence) {
    Events banned = sentence.banned();
    String message = banned.names() + " after " + sentence.cause().names();
    List<Events> starts = starts(sentence.cause(), sentence.until());
    Ends ends = ends(sentence.until(), sentence.cause());
    starts.forEach(start -> on(start, null, "forbidden"));
    state("forbidden");
    on(both(banned, ends.ofChild()), message, "lifted");
    on(both(banned, ends.ofAll()), message, DONE);
    on(sentence.forNs() == 0 ? Events.NONE : both(banned, sentence.cause()), message, "forbidden");
    on(banned, message, null);
    on(ends.ofChild(), null, "lifted");
    on(ends.ofAll(), null, DONE);
    renewFor(sentence.forNs(), sentence.cause());
    if (!ends.ofChild().refs().isEmpty()) {
      state("lifted");
      starts.forEach(start -> on(start, null, "forbidden"));
      on(ends.ofAll(), null, DONE);
      timeOut(sentence.forNs(), null);
    }
  }

  private void every(Form.Every sentence) {
    starts(sentence.from(), sentence.until()).forEach(start -> on(start, null, "alive"));
    state("alive");
    on(sentence.until(), null, DONE);
    on(sentence.beat(), null, "alive");
    long periodNs = sentence.periodNs();
    timeOut(periodNs, "no " + sentence.beat().names() + " for " + RuleText.duration(periodNs));
  }

  private void atMost(Form.AtMost sentence) {
    Events counted = sentence.counted();
    long limit = sentence.limit();
    long windowNs = sentence.windowNs();
    String message =
        counted.names()
            + (limit == 1 ? " more than once" : " more than " + limit + " times")
            + inWindow(windowNs);
    if (windowNs != 0 && limit > Rule.MAX_VARIABLES) {
      Token count = name("times_in_window");
      machine
          .windows()
          .add(
              new Syntax.WindowDecl(
                  count, Window.Kind.COUNT, counted.refs(), null, counted.guard(), windowNs));
      on(
          counted,
          binary(Operator.GREATER, new Syntax.Name(count), number(limit, false)),
          List.of(),
          message,
          null);
      return;
    } else if (limit == 1) {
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

  /** The exact machine has its limit in a failing line only, so that an edit applies at once. */
  private void counter(Events counted, long limit, String message) {
    Token count = variable("_count", 0);
    Term value = new Syntax.Name(count);
    List<Assign> add = List.of(new Assign(count, binary(Operator.ADD, value, number(1, false))));
    on(counted, null, List.of(new Assign(count, number(1, false))), null, "counting");
    state("counting");
    if (triggers == null) {
      on(counted, binary(Operator.LESS, value, number(limit, false)), add, null, null);
      on(counted, message, null);
    } else {
      Term isFull = binary(Operator.GREATER_OR_EQUAL, value, number(limit, false));
      on(counted, isFull, add, message, null);
      on(counted, null, add, null, null);
    }
  }

  /** Keeps the times of the last {@code limit} events in variables, newest first. */
  private void window(Events counted, int limit, long windowNs, String message) {
    List<Assign> shift = new ArrayList<>();
    Term older = new Syntax.Now(form.origin());
    for (int i = 1; i <= limit; i++) {
      Token slot = variable("_time" + i, Long.MIN_VALUE);
      shift.add(new Assign(slot, older));
      older = new Syntax.Name(slot);
    }
    on(counted, null, shift.subList(0, 1), null, "counting");
    state("counting");
    on(counted, isInWindow(older, windowNs), shift, message, "counting");
    on(counted, null, shift, null, "counting");
  }

  /**
   * Keeps the last {@code limit} distinct values, newest first, with the time at which each was
   * last seen, and that time for one value more. An event fails if, apart from its own value,
   * {@code limit} others are in the window.
   */
  private void distinct(Form.Distinct sentence) {
    Events counted = sentence.counted();
    long windowNs = sentence.windowNs();
    int limit = sentence.limit();
    Term field = new Syntax.Name(sentence.field());
    List<Term> values = new ArrayList<>(List.of(field));
    List<Term> times = new ArrayList<>(List.of(new Syntax.Now(form.origin())));
    List<Assign> shift = new ArrayList<>();
    for (int i = 1; i <= limit + 1; i++) {
      Token time = variable("_time" + i, Long.MIN_VALUE);
      shift.add(new Assign(time, times.getLast()));
      times.add(new Syntax.Name(time));
      if (i <= limit) {
        Token value = variable("_value" + i, FieldType.TEXT, new Expr.TextLiteral(""));
        shift.add(new Assign(value, values.getLast()));
        values.add(new Syntax.Name(value));
      }
    }
    String message =
        "%s with more than %d distinct %s%s"
            .formatted(counted.names(), limit, sentence.field().text(), inWindow(windowNs));
    on(counted, null, shift.subList(0, 2), null, "counting");
    state("counting");
    Term isOver = isInWindow(times.get(limit + 1), windowNs);
    for (int i = 1; i <= limit; i++) {
      Term repeats = binary(Operator.EQUAL, field, values.get(i));
      on(counted, and(isOver, repeats), shift.subList(0, 2 * i), message, "counting");
      on(counted, repeats, shift.subList(0, 2 * i), null, "counting");
    }
    on(counted, isInWindow(times.get(limit), windowNs), shift, message, "counting");
    on(counted, null, shift, null, "counting");
    timeOut(windowNs, null);
  }

  /** Whether a time that starts as the least int has been set, and is in the window if any. */
  private Term isInWindow(Term time, long windowNs) {
    if (windowNs == 0) {
      return binary(Operator.GREATER, time, number(Long.MIN_VALUE, false));
    }
    Term start = binary(Operator.SUBTRACT, new Syntax.Now(form.origin()), number(windowNs, true));
    return binary(Operator.GREATER_OR_EQUAL, time, start);
  }

  private static String inWindow(long windowNs) {
    return windowNs == 0 ? "" : " in " + RuleText.duration(windowNs);
  }

  /** The events that play both of two parts. The outline knows of none. */
  private Events both(Events one, Events other) {
    return new Events(select(one, ref -> names(other, ref)), and(one.guard(), other.guard()));
  }

  /** The events that start something, less those that the {@code if} of an {@code until} picks. */
  private List<Events> starts(Events start, Events until) {
    List<EventRef> shared = select(start, ref -> names(until, ref));
    if (until.guard() == null || shared.isEmpty()) {
      return List.of(start);
    }
    Term goesOn = new Syntax.Unary(form.origin().standingFor(Kind.KEYWORD, "not"), until.guard());
    return List.of(without(start, shared), new Events(shared, and(start.guard(), goesOn)));
  }

  /**
   * The events of an {@code until}.
   *
   * @param ofChild those with a key that some starting event lacks. They must leave an instance, or
   *     the child's next event would copy its parent again
   */
  private record Ends(Events ofAll, Events ofChild) {}

  private Ends ends(Events until, Events start) {
    List<EventRef> ofChild =
        select(
            until, end -> start.refs().stream().anyMatch(ref -> !keys(ref).containsAll(keys(end))));
    return new Ends(without(until, ofChild), new Events(ofChild, until.guard()));
  }

  private List<EventRef> select(Events events, Predicate<EventRef> test) {
    return triggers == null ? List.of() : events.refs().stream().filter(test).toList();
  }

  private static Events without(Events events, List<EventRef> refs) {
    return new Events(
        events.refs().stream().filter(ref -> !refs.contains(ref)).toList(), events.guard());
  }

  private boolean names(Events events, EventRef ref) {
    return events.refs().stream().anyMatch(named -> trigger(named).equals(trigger(ref)));
  }

  private Set<String> keys(EventRef ref) {
    return trigger(ref).fieldByParameter().keySet();
  }

  private Trigger trigger(EventRef ref) {
    return Objects.requireNonNull(Objects.requireNonNull(triggers).resolve(ref));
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
    addLine(events, also, assignments, failure, false, target);
  }

  /** Adds a line to the last state, for those of the events that can get as far as it. */
  private void addLine(
      Events events,
      @Nullable Term also,
      List<Assign> assignments,
      @Nullable String failure,
      boolean resolves,
      @Nullable String target) {
    List<LineDecl> lines = machine.states().getLast().on();
    List<EventRef> taken =
        lines.stream()
            .filter(line -> line.guard() == null)
            .flatMap(line -> line.events().stream())
            .toList();
    List<EventRef> refs =
        without(events, select(events, ref -> names(new Events(taken, null), ref))).refs();
    if (!refs.isEmpty()) {
      Term guard = and(events.guard(), also);
      Token arrow = target == null ? null : name(target);
      lines.add(
          new LineDecl(
              form.origin(), refs, null, guard, assignments, message(failure), resolves, arrow));
    }
  }

  /** Ends the instance this long after the last of these events, unless the duration is 0. */
  private void renewFor(long durationNs, Events renewing) {
    if (durationNs != 0) {
      on(renewing, null, machine.states().getLast().name().text());
      timeOut(durationNs, null);
    }
  }

  /** Leaves the last state after a duration, unless that is 0. */
  private void timeOut(long durationNs, @Nullable String failure) {
    if (durationNs != 0) {
      Syntax.Wait waits = new Syntax.Fixed(durationNs, null);
      String target = failure != null && form.open() != null ? OVERDUE : DONE;
      LineDecl line =
          new LineDecl(
              form.origin(),
              List.of(),
              waits,
              null,
              List.of(),
              message(failure),
              false,
              name(target));
      machine.states().getLast().after().add(line);
    }
  }

  private @Nullable List<Term> message(@Nullable String usual) {
    if (usual == null) {
      return null;
    }
    return form.message() != null ? form.message() : List.of(TermParser.text(form.origin(), usual));
  }

  private Token variable(String name, long initial) {
    return variable(name, FieldType.INT, new Expr.IntLiteral(initial));
  }

  private Token variable(String name, FieldType type, Expr.Literal initial) {
    Syntax.Typed variable = new Syntax.Typed(name(name), type);
    machine
        .variables()
        .add(new Syntax.VarDecl(variable, new Syntax.Constant(form.origin(), initial)));
    return variable.name();
  }

  private Token name(String name) {
    return form.origin().standingFor(Kind.NAME, name);
  }

  private Syntax.Constant number(long value, boolean isDuration) {
    return new Syntax.Constant(form.origin(), new Expr.IntLiteral(value, isDuration));
  }

  private @Nullable Term and(@Nullable Term left, @Nullable Term right) {
    if (left == null || right == null) {
      return left == null ? right : left;
    }
    return binary(Operator.AND, left, right);
  }

  private Term binary(Operator operator, Term left, Term right) {
    return new Syntax.Binary(form.origin(), operator, left, right);
  }
}
