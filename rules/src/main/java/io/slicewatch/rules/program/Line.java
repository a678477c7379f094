package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One {@code on} or {@code after} line, compiled for one event type. {@link Frame} runs it. */
public final class Line {
  /** The target of a line with no arrow. */
  public static final int STAY = Transition.STAY;

  /** The target of {@code -> done}. */
  public static final int DONE = Transition.DONE;

  final @Nullable ExprNode guard;
  final int[] assignedVariables;
  final ExprNode[] assignedValues;
  final ExprNode[] messageParts;
  final @Nullable Timer enteredTimer;
  final boolean isTimer;

  private final boolean isSimple;
  private final boolean isBare;

  /** Of the state that the arrow enters. See {@link Timer#durationNs}. */
  private final long durationNs;

  /** The value, if the line sets just one variable and that is a number. */
  final @Nullable ExprNode onlyNumber;

  final int onlyVariable;

  /** The line to try if this one's guard does not hold. */
  @Nullable Line next;

  /** On the first of an event's lines, what makes a step {@linkplain Frame#isLarge large}. */
  @Nullable ValueLimit limit;

  private final Transition source;
  private final int state;
  private final int number;
  private final int target;
  private final boolean fails;
  private final boolean givesUp;
  private final boolean sets;
  private final @Nullable String fixedMessage;
  private boolean readsVariables;
  private boolean readsFields;

  Line(Transition source, int state, int number, EventSchema event, Timer[] timers) {
    this.source = source;
    this.state = state;
    this.number = number;
    this.target = source.target();
    this.isTimer = source.triggers().isEmpty();
    this.enteredTimer = target >= 0 ? timers[target] : null;
    this.guard = source.guard() == null ? null : ExprNode.compile(source.guard(), event);
    this.assignedVariables = new int[source.assignments().size()];
    this.assignedValues = new ExprNode[assignedVariables.length];
    for (int i = 0; i < assignedVariables.length; i++) {
      Transition.Assignment assignment = source.assignments().get(i);
      ExprNode value = ExprNode.compile(assignment.value(), event);
      boolean widens = assignment.variable().type() == FieldType.DECIMAL;
      assignedVariables[i] = assignment.variable().index();
      assignedValues[i] = widens ? ExprNode.toDecimal(value) : value;
    }
    this.sets = assignedVariables.length > 0;
    this.onlyNumber =
        assignedValues.length == 1 && !assignedValues[0].isText ? assignedValues[0] : null;
    this.onlyVariable = sets ? assignedVariables[0] : -1;
    List<Expr> parts = source.failure() == null ? List.of() : source.failure();
    this.fails = source.failure() != null;
    this.durationNs = enteredTimer == null ? 0 : enteredTimer.durationNs();
    this.givesUp =
        isTimer && target == DONE && !source.resolves() && timers[state].awaitsResolution;
    this.isSimple =
        !isReported()
            && Arrays.stream(assignedValues).noneMatch(value -> value.isText)
            && (enteredTimer == null || !enteredTimer.isComputed());
    this.isBare = isSimple && guard == null && !sets;
    this.messageParts = new ExprNode[parts.size()];
    for (int i = 0; i < messageParts.length; i++) {
      messageParts[i] = ExprNode.compile(parts.get(i), event);
    }
    this.fixedMessage =
        parts.size() == 1 && parts.getFirst() instanceof Expr.TextLiteral text
            ? text.value()
            : null;
    source.forEachExpr(expr -> {
      readsVariables |= expr instanceof Expr.VariableRef;
      readsFields |= expr instanceof Expr.FieldRef;
    });
    readsVariables |= enteredTimer != null && enteredTimer.isComputed();
  }

  /** Makes each line lead to the next, and returns the first. */
  static @Nullable Line chain(Line[] lines) {
    for (int i = 1; i < lines.length; i++) {
      lines[i - 1].next = lines[i];
    }
    return lines.length == 0 ? null : lines[0];
  }

  /** Whether a part of the message belongs to the wording that is in force at a time. */
  boolean showsPart(int part, long timeNs) {
    return !(Objects.requireNonNull(source.failure()).get(part) instanceof Expr.During during)
        || during.includes(timeNs);
  }

  /** The line as it was checked, for reasoning about it. */
  public Transition source() {
    return source;
  }

  /** The state that the line is in. */
  public int state() {
    return state;
  }

  /** The line's index among its state's lines, {@code on} lines first. */
  public int number() {
    return number;
  }

  /** The index of the state that the arrow enters, {@link #STAY} or {@link #DONE}. */
  public int target() {
    return target;
  }

  public boolean sets() {
    return sets;
  }

  public boolean fails() {
    return fails;
  }

  public boolean resolves() {
    return source.resolves();
  }

  /** Whether it is the timer that stops waiting for a violation to be resolved. */
  public boolean givesUp() {
    return givesUp;
  }

  /** Whether each instance that takes it is reported or counted, and so must take it by itself. */
  public boolean isReported() {
    return fails || resolves() || givesUp;
  }

  /** Whether a copy that takes this line becomes an instance. */
  public boolean keepsCopy() {
    return target >= 0 || (target == STAY && sets());
  }

  /** Whether the line is not reported, sets no text, and computes no deadline. */
  public boolean isSimple() {
    return isSimple;
  }

  /** Whether it is simple, and has no guard and no {@code set}, so that it needs no frame. */
  public boolean isBare() {
    return isBare;
  }

  /** Whether a step that tries this line first may be {@linkplain Frame#isLarge large}. */
  public boolean hasLimits() {
    return limit != null;
  }

  /** Whether that may be because of a decimal's places. */
  public boolean limitsPlaces() {
    return limit != null && limit.limitsPlaces();
  }

  /** The deadline after a simple line's arrow. */
  public long deadlineNs(long timeNs) {
    return Timer.fixedDeadlineNs(timeNs, durationNs);
  }

  /** Whether the line does nothing but end the instance, whatever the variables and fields are. */
  public boolean onlyEnds() {
    return isBare && target == DONE;
  }

  /** The message, if the line fails and its message shows no values. */
  public @Nullable String fixedMessage() {
    return fixedMessage;
  }

  /** Whether the guard, a value, the message or the deadline that follows depends on variables. */
  public boolean readsVariables() {
    return readsVariables;
  }

  /** Whether a step that tries the lines from this one may be {@linkplain Frame#isLarge large}. */
  public boolean mayBeLarge() {
    return limit != null;
  }

  /** Whether the guard, a value or the message depends on the event's fields. */
  public boolean readsFields() {
    return readsFields;
  }

  /** Which of its assignments sets a variable, or -1. */
  int assignmentOf(int variable) {
    int found = assignedVariables.length - 1;
    while (found >= 0 && assignedVariables[found] != variable) {
      found--;
    }
    return found;
  }
}
