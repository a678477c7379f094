package io.slicewatch.engine.paths;

import io.slicewatch.engine.Glimpse;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What an entrance's event may do to one member's instance in one shape. A frame picks the line and
 * computes the values, as it does for the engine. The <em>choice</em> is the line's place among
 * those that the event tries, from 1, or 0 if it takes none.
 */
final class MemberStep {
  /** The choice that stands for any step with no move. */
  static final int REFUSED = -1;

  final int member;

  private final RuleVersion rule;

  /** {@linkplain RowRewrite Located}, or null for a fresh instance. */
  private final @Nullable ShapePart part;

  private final Line[] lines;
  private final @Nullable Line first;
  private final boolean isUnknown;
  private final int choiceOfNoLine;
  private final int[] choiceByLineNumber;
  private final int[] readVariables;
  private final int[] readWords;
  private final long[] initialNumbers;
  private final int[] setVariables;

  /** The word in which the new value of variable 0 waits. */
  private final int firstNewWord;

  /** Looks at a member's lines. Unless it {@code mayOpen}, a fresh instance has none. */
  MemberStep(RowShape shape, Entrance entrance, int member, boolean mayOpen, int firstNewWord) {
    Route route = entrance.route(member);
    ShapePart stored = shape.part(member);
    this.member = member;
    this.rule = route.rule();
    this.part = stored == null ? null : RowRewrite.locate(shape, stored);
    this.firstNewWord = firstNewWord;
    this.lines = stored == null && !mayOpen ? new Line[0] : route.lines(state());
    this.first = lines.length == 0 ? null : lines[0];
    this.isUnknown = Arrays.stream(lines).anyMatch(line -> Obstacles.ofLine(line.source()) != null);

    int watchedState = stored == null ? Glimpse.ABSENT : stored.state();
    boolean isWatched =
        entrance.isWhole()
            && shape.family.interest(member).inUntraced(route.trigger(), watchedState);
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
    int[] words = wordByVariable();
    this.readVariables = read.stream().mapToInt(Integer::intValue).toArray();
    this.readWords = Arrays.stream(readVariables).map(variable -> words[variable]).toArray();
    this.initialNumbers =
        Arrays.stream(readVariables).mapToLong(rule.variables()::initialNumber).toArray();
    this.setVariables = set.stream().mapToInt(Integer::intValue).toArray();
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

  /** The choice of a step that needs no frame. */
  int fixedChoice() {
    return isUnknown ? REFUSED : choiceOf(first);
  }

  private int choiceOf(@Nullable Line line) {
    return line == null ? choiceOfNoLine : choiceByLineNumber[line.number()];
  }

  /** Runs the lines in a frame that has the event, and leaves new values beyond the row. */
  int choose(Frame frame, long[] words) {
    for (int i = 0; i < readVariables.length; i++) {
      int word = readWords[i];
      frame.setNumber(readVariables[i], word == ShapePart.NONE ? initialNumbers[i] : words[word]);
    }
    Line line = frame.step(first);
    for (int variable : setVariables) {
      words[firstNewWord + variable] = frame.number(variable);
    }
    return frame.overflowed() || frame.isLarge() ? REFUSED : choiceOf(line);
  }

  /**
   * Returns the part after a choice, located, or null if there is then no instance.
   *
   * @param wordByValue where other members have put values that depend on the event alone. Members
   *     that store the same one share it
   */
  @Nullable ShapePart after(int choice, Map<SharedValue, Integer> wordByValue) {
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
