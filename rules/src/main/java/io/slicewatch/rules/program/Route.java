package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How events of one type reach one rule version through one trigger: the parameters that they bind,
 * the positions that they go to, and the lines that they try in each state.
 *
 * <p>Events reach a rule with look-ups in two stages. An <em>input</em>, which is a route with no
 * trigger, brings each to the rule's position. There it gets its looked-up fields and a {@linkplain
 * #joinedType type} that only this rule has, whose routes take it on.
 */
public final class Route {
  private static final Line[] NO_LINES = {};

  /** Which positions an event goes to. */
  public enum Kind {
    /** One position, fixed by its keys. */
    POINT,
    /** Every position that starts with the bits of its leading keys. */
    RANGE,
    /** Every position, because it lacks the leading parameter. */
    EVERYWHERE,
    /** One position in its keys' range, picked by the event's identity: it changes no instance. */
    READER
  }

  private record Lines(Line[][] byState, @Nullable Line[] first) {}

  private final RuleVersion rule;
  private final int trigger;
  private final RoutedType type;
  private final RoutedType stepType;
  private final @Nullable RoutedType joinedType;
  private final long fromNs;
  private final int mask;
  private final int level;
  private final int[] fieldByParameter;
  private final int[] leadingFields;
  private final long openBits;
  private final Kind kind;
  private final long untilNs;
  private volatile @Nullable Lines lines;

  Route(RuleVersion rule, int trigger, RoutedType type, long fromNs, long untilNs) {
    Rule source = rule.written();
    Trigger named = source.triggers().get(trigger);
    this.rule = rule;
    this.trigger = trigger;
    this.joinedType = null;
    this.type = type;
    this.fromNs = fromNs;
    this.untilNs = untilNs;
    this.mask = source.mask(named);
    this.stepType =
        source.windows().isEmpty() || mask != source.fullMask()
            ? type
            : type.followedBy(source.windows());
    this.level = indexOf(rule.levels(), mask);
    this.fieldByParameter = new int[source.parameters().size()];
    for (int i = 0; i < fieldByParameter.length; i++) {
      String field = named.fieldByParameter().get(source.parameters().get(i));
      fieldByParameter[i] = field == null ? -1 : type.schema().indexOf(field);
    }
    Layout layout = rule.layout();
    this.leadingFields = new int[layout.prefixLength(mask)];
    for (int i = 0; i < leadingFields.length; i++) {
      leadingFields[i] = fieldByParameter[layout.order()[i]];
    }
    this.openBits = layout.openBits(mask);
    if (layout.isReader(named)) {
      this.kind = Kind.READER;
    } else {
      this.kind = openBits == 0 ? Kind.POINT : openBits == -1 ? Kind.EVERYWHERE : Kind.RANGE;
    }
  }

  /** Makes an input. */
  Route(
      RuleVersion rule,
      RoutedType type,
      @Nullable RoutedType joinedType,
      long fromNs,
      long untilNs) {
    this.rule = rule;
    this.trigger = -1;
    this.type = type;
    this.stepType = type;
    this.joinedType = joinedType;
    this.fromNs = fromNs;
    this.untilNs = untilNs;
    this.mask = 0;
    this.level = -1;
    this.fieldByParameter = new int[0];
    this.leadingFields = new int[0];
    this.openBits = 0;
    this.kind = Kind.POINT;
  }

  public boolean isInput() {
    return trigger < 0;
  }

  /** For an input, the type as which the rule's steps get its events, unless they get none. */
  public @Nullable RoutedType joinedType() {
    return joinedType;
  }

  private Lines compiled() {
    Lines known = lines;
    return known != null ? known : compileOnce();
  }

  private synchronized Lines compileOnce() {
    Lines known = lines;
    if (known == null) {
      Line[][] byState = compile(rule, rule.written().triggers().get(trigger), stepType);
      known = new Lines(byState, new Line[byState.length]);
      Arrays.setAll(known.first, state -> Line.chain(byState[state]));
      lines = known;
    }
    return known;
  }

  private static Line[][] compile(RuleVersion rule, Trigger trigger, RoutedType type) {
    Line[][] table = new Line[rule.stateCount()][];
    TotalLimits limits = new TotalLimits(rule.rule());
    for (int state = 0; state < table.length; state++) {
      List<Transition> written = rule.rule().states().get(state).on();
      List<Line> lines = new ArrayList<>();
      for (int i = 0; i < written.size(); i++) {
        if (written.get(i).triggers().contains(trigger)) {
          lines.add(new Line(written.get(i), state, i, type.schema(), rule.timers()));
        }
      }
      table[state] = lines.toArray(NO_LINES);
      if (!lines.isEmpty()) {
        lines.getFirst().limit =
            limits.of(lines.stream().map(Line::source).toList(), type.schema());
      }
    }
    return table;
  }

  private static int indexOf(int[] values, int wanted) {
    for (int i = 0; i < values.length; i++) {
      if (values[i] == wanted) {
        return i;
      }
    }
    return -1;
  }

  IntStream boundFields() {
    return Arrays.stream(fieldByParameter).filter(field -> field >= 0);
  }

  /** Returns how many fields there are up to the last that this binds or reads. */
  int usedFields() {
    int last = boundFields().max().orElse(-1);
    for (Rule text : rule.history.texts.values()) {
      for (String field : text.fieldsUsed(type.name())) {
        last = Math.max(last, type.schema().indexOf(field));
      }
    }
    return last + 1;
  }

  public RuleVersion rule() {
    return rule;
  }

  /** The index in {@link Rule#triggers()}, which stays the same for the life of the version. */
  public int trigger() {
    return trigger;
  }

  public RoutedType type() {
    return type;
  }

  /** The fields that lines are given: the event's own, and then those of any windows. */
  public RoutedType stepType() {
    return stepType;
  }

  /** Whether the rule has windows, and the event binds all its parameters. */
  public boolean hasWindows() {
    return !stepType.equals(type);
  }

  public long fromNs() {
    return fromNs;
  }

  public long untilNs() {
    return untilNs;
  }

  /** Whether an engine applies an event at this time through this route. */
  public boolean appliesAt(long timeNs) {
    return timeNs >= fromNs && timeNs < untilNs;
  }

  /**
   * Whether an event that was refused as late goes through this route though its version has
   * stopped, since it may be that version's suspect, or withdraw its violations.
   *
   * @param timeNs its place in the trace
   * @param originalNs its own time
   */
  public boolean takesLateNews(long timeNs, long originalNs) {
    return timeNs >= untilNs
        && untilNs == rule.untilNs()
        && earliestNs(originalNs) < rule.verdictsUntilNs();
  }

  /** The earliest time among others that a late event may have, given both sides' bounds. */
  public static long earliestNs(long originalNs) {
    return Math.max(originalNs, 0) - 2L * Protocol.MAX_ERROR_NS;
  }

  /** Whether a router sends an event at this time: it applies, or its change is still pending. */
  public boolean mayApplyAt(long timeNs) {
    return fromNs == AppliedRules.PENDING || appliesAt(timeNs);
  }

  /** The parameters that the event binds: bit i stands for parameter i. */
  public int mask() {
    return mask;
  }

  /** The index of the mask in {@link RuleVersion#levels()}, or -1 for an event at no level. */
  public int level() {
    return level;
  }

  public boolean isLevel() {
    return level >= 0;
  }

  /** The index of the field that binds a parameter, or -1 if none does. */
  public int fieldOf(int parameter) {
    return fieldByParameter[parameter];
  }

  public Kind kind() {
    return kind;
  }

  public boolean isReader() {
    return kind == Kind.READER;
  }

  /** The fields whose hashes make the position. The caller must not change the array. */
  public int[] leadingFields() {
    return leadingFields;
  }

  /**
   * The lowest position, unsigned, that an event goes to.
   *
   * @param hashByField {@link Program#hashKey} of at least each of {@link #leadingFields()}
   * @param eventHash a well-mixed hash of the event's source and sequence number; only a reader's
   *     is used
   */
  public long firstPosition(long[] hashByField, long eventHash) {
    long first = rule.layout().firstPosition(leadingFields.length, leadingFields, hashByField);
    return kind == Kind.READER ? first | (eventHash & openBits) : first;
  }

  /** The highest position, unsigned and included, of an event with this lowest one. */
  public long lastPosition(long firstPosition) {
    return kind == Kind.READER ? firstPosition : lastOfBinding(firstPosition);
  }

  /** The highest position of the binding of an event that has this position. */
  public long lastOfBinding(long position) {
    return position | openBits;
  }

  /** The lines of a state that name the event, in order. The caller must not change the array. */
  public Line[] lines(int state) {
    return compiled().byState[state];
  }

  /** Compiles other lines for this route's events, as if a state had them. */
  public Line[] compile(int state, List<Transition> written) {
    Line[] lines = new Line[written.size()];
    Arrays.setAll(lines, i -> new Line(written.get(i), state, i, stepType.schema(), rule.timers()));
    Line.chain(lines);
    return lines;
  }

  /** The first of each state's {@link #lines}, or null. The caller must not change the array. */
  public @Nullable Line[] firstLines() {
    return compiled().first;
  }

  @Override
  public String toString() {
    return type.name() + " -> " + rule;
  }
}
