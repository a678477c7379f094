package io.slicewatch.rules.ast;

import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * A sliding window over one binding's events. Lines read it as they read a field: an engine works
 * out its value before each step, and appends that to the event as {@link #fields()}.
 *
 * @param type that of its value
 * @param feeds the events that it covers
 */
public record Window(String name, Kind kind, FieldType type, List<Feed> feeds, long durationNs) {
  private static final String EXCESS_MARK = "!";

  /** What a window makes of its events. */
  public enum Kind {
    COUNT,
    SUM,
    MIN,
    MAX;

    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** Whether it is absent when it is empty. */
    public boolean mayBeAbsent() {
      return this == MIN || this == MAX;
    }
  }

  /**
   * One way in which events enter a window.
   *
   * @param field null for a count
   * @param condition the event's {@code if} and the window's own
   */
  public record Feed(Trigger trigger, Expr.@Nullable FieldRef field, @Nullable Expr condition) {}

  /** Its value, and for a min or a max its presence, and for a sum its {@link #excess}. */
  public List<EventSchema.Field> fields() {
    EventSchema.Field value = new EventSchema.Field(name, type);
    return switch (kind) {
      case COUNT -> List.of(value);
      case SUM -> List.of(value, excess().field());
      case MIN, MAX -> List.of(value, EventSchema.Field.presenceOf(name));
    };
  }

  /**
   * It is 0, unless a sum does not fit its type. The value then stops at the type's end, and this
   * is the same again. A line reads the two added together, and so overflows.
   */
  public Expr.FieldRef excess() {
    return new Expr.FieldRef(name + EXCESS_MARK, type);
  }

  public static boolean isExcess(Expr expr) {
    return expr instanceof Expr.FieldRef field && field.name().endsWith(EXCESS_MARK);
  }

  /** Whether an expression, and not only something inside it, reads this window. */
  public boolean isReadAs(Expr expr) {
    return expr instanceof Expr.FieldRef read && read.field().declaredName().equals(name);
  }

  public boolean isReadIn(@Nullable Expr expr) {
    List<Expr> parts = new ArrayList<>();
    if (expr != null) {
      expr.forEach(parts::add);
    }
    return parts.stream().anyMatch(this::isReadAs);
  }

  public boolean isInDivisorOf(Transition line) {
    List<Expr> parts = new ArrayList<>();
    line.forEachExpr(parts::add);
    return parts.stream()
        .anyMatch(part ->
            part instanceof Expr.Binary binary
                && binary.operator() == Expr.Operator.DIVIDE
                && isReadIn(binary.right()));
  }

  public @Nullable Feed feedOf(Trigger trigger) {
    return feeds.stream().filter(feed -> feed.trigger.equals(trigger)).findFirst().orElse(null);
  }
}
