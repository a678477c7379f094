package io.slicewatch.engine.judge;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.wire.EventSchema.Field;
import io.slicewatch.wire.FieldType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A rule as the bindings of one level meet it: its lines by state and trigger, and where a {@link
 * Possibility} and a step keep each value.
 *
 * <p>A <em>scope</em> is an array with the two ends of each variable, and then of each field.
 */
public final class Machine {
  static final int ABSENT = -1;
  static final int FROZEN = -2;

  /** Where an instance has its deadline and its variables, after its state. */
  static final int DEADLINE = 1;

  static final int VARIABLES = 3;

  static final long MILLION = 1_000_000;
  private static final long MOST_DECIMAL = MILLION * MILLION * MILLION - 1;

  public final Rule rule;

  /** The masks of the instances that the binding may copy, and last its own. */
  final int[] levels;

  /**
   * Whether a possibility that rests on no loss may not stand for one that does. Only the latter
   * has hidden events in its windows, and only the former is replaced by the rows.
   */
  final boolean keepsLossApart;

  final int[] masks;
  final int instanceWords;
  final int variableWords;

  /**
   * By the time from which they hold, and then by state and trigger. The last trigger is the timer.
   */
  final NavigableMap<Long, Transition[][][]> lines = new TreeMap<>();

  private final Map<Expr.FieldRef, Integer> fieldIndexes = new HashMap<>();
  private final Map<String, Long> textNumbers = new HashMap<>();
  private final List<String> texts = new ArrayList<>();
  private final long[] anyFields;
  private final long[] fresh;

  /**
   * @param binding the mask of the binding's parameters
   * @param edits by time, the texts that adjust its limits and messages
   * @param isRemembered whether every step is given with its fields, so that {@link
   *     Outlook#withRows} is never needed
   */
  public Machine(Rule rule, int binding, Map<Long, Rule> edits, boolean isRemembered) {
    if (rule.triggers().size() > Long.SIZE) {
      throw new IllegalArgumentException("the rule has more triggers than a mask has bits");
    }
    this.rule = rule;
    this.keepsLossApart = !isRemembered || !rule.windows().isEmpty();
    this.levels = Arrays.stream(rule.levels()).filter(level -> (level & ~binding) == 0).toArray();
    this.masks = rule.triggers().stream().mapToInt(rule::mask).toArray();
    this.variableWords = 2 * rule.variables().size();
    this.instanceWords = VARIABLES + variableWords;
    addText(Long.MIN_VALUE, rule);
    edits.forEach(this::addText);
    this.anyFields = new long[variableWords + 2 * fieldIndexes.size()];
    fieldIndexes.forEach((field, index) -> any(field.type()).put(anyFields, index));
    this.fresh = new long[instanceWords];
    Range.NEVER.put(fresh, DEADLINE);
    for (int i = 0; i < rule.variables().size(); i++) {
      Range.of(number(rule.variables().get(i).initial())).put(fresh, VARIABLES + 2 * i);
    }
  }

  private void addText(long fromNs, Rule text) {
    Consumer<Expr> index =
        expr -> {
          if (expr instanceof Expr.FieldRef field) {
            fieldIndexes.putIfAbsent(field, variableWords + 2 * fieldIndexes.size());
          }
        };
    text.states().forEach(state -> state.on().forEach(line -> line.forEachExpr(index)));
    for (Window window : text.windows()) {
      window.fields().forEach(field -> index.accept(reference(field)));
      window.feeds().stream()
          .flatMap(feed -> Stream.of(feed.field(), feed.condition()))
          .filter(Objects::nonNull)
          .forEach(expr -> expr.forEach(index));
    }
    lines.put(fromNs, text.states().stream().map(this::linesOf).toArray(Transition[][][]::new));
  }

  private Transition[][] linesOf(State state) {
    return Stream.concat(
            rule.triggers().stream()
                .map(trigger -> state.on().stream().filter(on -> on.triggers().contains(trigger))),
            Stream.of(state.after().stream()))
        .map(some -> some.toArray(Transition[]::new))
        .toArray(Transition[][]::new);
  }

  static Expr.FieldRef reference(Field field) {
    return new Expr.FieldRef(field.name(), field.type());
  }

  int timer() {
    return masks.length;
  }

  int indexOf(Expr.FieldRef field) {
    return Objects.requireNonNull(fieldIndexes.get(field));
  }

  /** The triggers through which events of some types step the binding, in turn. */
  public int[] triggersOf(List<String> types) {
    int own = levels[levels.length - 1];
    return rule.turns().stream()
        .filter(trigger -> types.contains(trigger.event()) && (rule.mask(trigger) & ~own) == 0)
        .mapToInt(rule.triggers()::indexOf)
        .toArray();
  }

  Trigger trigger(int index) {
    return rule.triggers().get(index);
  }

  /** Makes a scope with an event's fields. One for which there is no value may have any. */
  public long[] fields(Function<Field, @Nullable Object> values) {
    long[] scope = anyFields.clone();
    fieldIndexes.forEach((field, index) -> {
      Object value = values.apply(field.field());
      if (value != null
          && typeOf(value) == (field.type() == FieldType.KEY ? FieldType.TEXT : field.type())) {
        Range.of(number(value)).put(scope, index);
      }
    });
    return scope;
  }

  private static FieldType typeOf(Object value) {
    return switch (value) {
      case String _ -> FieldType.TEXT;
      case BigDecimal _ -> FieldType.DECIMAL;
      case Boolean _ -> FieldType.BOOL;
      default -> FieldType.INT;
    };
  }

  /** Nobody changes this array, or the next. */
  long[] anyFields() {
    return anyFields;
  }

  long[] fresh() {
    return fresh;
  }

  /** The number that stands for a value or a literal. */
  public long number(Object value) {
    return switch (value) {
      case Expr.IntLiteral literal -> literal.value();
      case Expr.DecimalLiteral literal -> literal.millionths();
      case Expr.BoolLiteral literal -> literal.value() ? 1 : 0;
      case Expr.TextLiteral literal -> number(literal.value());
      case String text ->
          textNumbers.computeIfAbsent(
              text,
              _ -> {
                texts.add(text);
                return texts.size() - 1L;
              });
      case BigDecimal decimal -> decimal.movePointRight(6).longValueExact();
      case Boolean truth -> truth ? 1 : 0;
      default -> (Long) value;
    };
  }

  /** The text that has a number, if any has yet. */
  @Nullable String text(long number) {
    return number >= 0 && number < texts.size() ? texts.get((int) number) : null;
  }

  static Range any(FieldType type) {
    return switch (type) {
      case BOOL -> new Range(0, 1);
      case DECIMAL -> new Range(-MOST_DECIMAL, MOST_DECIMAL);
      default -> Range.ANY;
    };
  }
}
