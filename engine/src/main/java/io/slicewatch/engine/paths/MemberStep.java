package io.slicewatch.engine.paths;

import io.slicewatch.engine.StepState;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.ColumnFrame;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What an entrance's event may do to one member's instance in one shape. A frame picks the line and
 * computes the values, as it does for the engine. The <em>choice</em> is the line's place among
 * those that the event tries, from 1, or 0 if it takes none.
 */
final class MemberStep {
  /** The choice that stands for any step with no move. */
  static final int REFUSED = -1;

  /**
   * A variable, and its word of the image or else its initial value. They are a linked list, since
   * the compiler's loop over an array costs more than the one turn that it would take.
   */
  private record Transfer(int variable, int word, long initial, @Nullable Transfer next) {}

  final int member;

  /** Its own bit, and those of the members that {@linkplain #repeats repeat} it. */
  long standsFor;

  /** The next member whose step needs a frame. */
  @Nullable MemberStep nextChoosing;

  /** What it chose last, or always chooses if it needs no frame. */
  int choice;

  private final RuleVersion rule;

  /** {@linkplain RowRewrite Located}, or null for a fresh instance. */
  private final @Nullable ShapePart part;

  private final Line[] lines;
  private final @Nullable Line first;
  private final boolean isUnknown;
  private final int choiceOfNoLine;
  private final int[] choiceByLineNumber;
  private final @Nullable Transfer firstLoad;
  private final @Nullable Transfer firstStore;

  /** The word in which the new value of variable 0 waits. */
  private final int firstNewWord;

  /** Looks at a member's lines. Unless it {@code mayOpen}, a fresh instance has none. */
  MemberStep(RowShape shape, Entrance entrance, int member, boolean mayOpen, int firstNewWord) {
    Route route = entrance.route(member);
    ShapePart stored = shape.part(member);
    this.member = member;
    this.standsFor = 1L << member;
    this.rule = route.rule();
    this.part = stored == null ? null : RowRewrite.locate(shape, stored);
    this.firstNewWord = firstNewWord;
    this.lines = stored == null && !mayOpen ? new Line[0] : route.lines(state());
    this.first = lines.length == 0 ? null : lines[0];
    this.isUnknown =
        Arrays.stream(lines).anyMatch(line -> SieveObstacles.ofLine(line.source()) != null);

    int watchedState = stored == null ? StepState.ABSENT : stored.state();
    boolean isWatched =
        route.isLevel() && shape.family.interest(member).inUntraced(route.trigger(), watchedState);
    this.choiceOfNoLine = isWatched ? REFUSED : 0;
    this.choiceByLineNumber = new int[lines.length == 0 ? 0 : lines[lines.length - 1].number() + 1];
    TreeSet<Integer> read = new TreeSet<>();
    TreeSet<Integer> set = new TreeSet<>();
    for (int i = 0; i < lines.length; i++) {
      Line line = lines[i];
      boolean hasMove = line.isSimple() && (line.keepsCopy() || !isWatched);
      choiceByLineNumber[line.number()] = hasMove ? i + 1 : REFUSED;
      line.source()
          .forEachExpr(expr -> {
            if (expr instanceof Expr.VariableRef variable) {
              read.add(variable.index());
            }
          });
      line.source().assignments().forEach(each -> set.add(each.variable().index()));
    }
    // Whether a step is large depends on the totals that it may set, too.
    read.addAll(set);
    int[] words = wordByVariable();
    this.firstLoad = transfers(read, variable -> words[variable]);
    this.firstStore = transfers(set, variable -> firstNewWord + variable);
    this.choice = isUnknown ? REFUSED : choiceOf(first);
  }

  private @Nullable Transfer transfers(Set<Integer> variables, IntUnaryOperator word) {
    Transfer head = null;
    for (int each : variables) {
      head = new Transfer(each, word.applyAsInt(each), rule.variables().initialNumber(each), head);
    }
    return head;
  }

  private int state() {
    return part == null ? 0 : part.state();
  }

  private int[] wordByVariable() {
    if (part != null) {
      return part.numberByVariable().clone();
    }
    int[] words = new int[rule.variables().count()];
    Arrays.fill(words, ShapePart.NONE);
    return words;
  }

  /**
   * Whether it always takes the line that another does, and stores only values that the other has
   * computed from the event. Fifty rules that keep one amount then run one line.
   */
  boolean repeats(MemberStep other) {
    if (!isUnguarded() || !other.isUnguarded() || lines[0].hasLimits()) {
      return false;
    }
    List<@Nullable SharedValue> values = values();
    return !values.contains(null) && other.values().containsAll(values);
  }

  private boolean isUnguarded() {
    return first != null && first.source().guard() == null && first.keepsCopy() && choice == 1;
  }

  private List<@Nullable SharedValue> values() {
    List<@Nullable SharedValue> values = new ArrayList<>();
    lines[0].source().assignments().forEach(each -> values.add(SharedValue.of(each)));
    return values;
  }

  int choiceCount() {
    return lines.length + 1;
  }

  /** Whether there is no line to try, and nobody wants to hear of that. */
  boolean isInert() {
    return first == null && choiceOfNoLine == 0;
  }

  /** Whether the step depends on the event's fields or the row's numbers. */
  boolean needsFrame() {
    return first != null && !first.isBare() && !isUnknown;
  }

  private int choiceOf(@Nullable Line line) {
    return line == null ? choiceOfNoLine : choiceByLineNumber[line.number()];
  }

  /** Runs the lines in a frame that has the event, and leaves new values beyond the row. */
  int choose(Frame frame, long[] words) {
    for (Transfer load = firstLoad; load != null; load = load.next) {
      frame.setNumber(load.variable, load.word == ShapePart.NONE ? load.initial : words[load.word]);
    }
    Line line = frame.step(first);
    for (Transfer store = firstStore; store != null; store = store.next) {
      words[store.word] = frame.number(store.variable);
    }
    choice = frame.overflowed() || frame.isLarge(first) ? REFUSED : choiceOf(line);
    return choice;
  }

  /** Does the same for columns of rows, and returns the choice of the first row. */
  int choose(ColumnFrame frame, long[][] words) {
    for (Transfer load = firstLoad; load != null; load = load.next) {
      boolean isInitial = load.word == ShapePart.NONE;
      frame.setNumbers(load.variable, isInitial ? frame.constant(load.initial) : words[load.word]);
    }
    choice = choiceOf(frame.step(lines[0]));
    for (Transfer store = firstStore; store != null; store = store.next) {
      words[store.word] = frame.numbers(store.variable);
    }
    return choice;
  }

  /**
   * Returns the part after its {@link #choice}, located, or null if there is then no instance.
   *
   * @param wordByValue where other members have put values that depend on the event alone. Members
   *     that store the same one share it
   */
  @Nullable ShapePart after(Map<SharedValue, Integer> wordByValue) {
    if (choice == 0) {
      return part;
    }
    Line line = lines[choice - 1];
    if (!line.keepsCopy()) {
      return line.target() == Line.DONE ? null : part;
    }
    int[] words = wordByVariable();
    for (Transition.Assignment each : line.source().assignments()) {
      int own = firstNewWord + each.variable().index();
      SharedValue value = SharedValue.of(each);
      words[each.variable().index()] =
          value == null
              ? own
              : Objects.requireNonNullElse(wordByValue.putIfAbsent(value, own), own);
    }
    int now = RowImage.NEW_STAMPS;
    int state = line.target() >= 0 ? line.target() : state();
    int opened = part == null ? now : part.opened();
    int openedState = part == null ? state : part.openedState();
    if (line.target() >= 0) {
      long durationNs = rule.timer(state).durationNs();
      return new ShapePart(
          member, state, opened, openedState, now, state(), ShapePart.NONE, durationNs, words);
    } else if (part == null) {
      return new ShapePart(member, state, now, state, ShapePart.NONE, 0, now, 0, words);
    }
    return new ShapePart(
        member,
        state,
        opened,
        openedState,
        part.entered(),
        part.enteredFrom(),
        now,
        part.durationNs(),
        words);
  }
}
