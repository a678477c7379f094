package io.slicewatch.engine.paths;

import io.slicewatch.engine.Interest;
import io.slicewatch.rules.program.Layout;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Rules that share one row for each binding. They have the same positions for the same keys, and
 * the events that they have in common bind the same fields.
 *
 * <p>Each rule is a <em>member</em>, with a bit in masks. Each event that a member names has a
 * <em>slot</em>, which a row stores in place of each member's own number for that trigger.
 *
 * <p>A family with one key may have <em>wide</em> members: rules with more keys, the same for all
 * of them, that are {@linkplain Layout#ownParameter placed by} that one. Rows are found by the
 * family's key, so a row has room for one binding of the wide members.
 */
public final class RuleFamily {
  public static final int MOST_MEMBERS = Long.SIZE;
  public static final int MOST_SLOTS = 16;
  static final int MOST_VARIABLES_OF_A_RULE = Long.SIZE;
  static final int MOST_VARIABLES = 256;

  /** Each shape has pages of its own, so rules that part ways freely must not make one a row. */
  static final int MANY_SHAPES = 512;

  public final int id;

  /** A row's hash is that of its binding, xor this. The low half is 0. */
  public final long salt;

  /** The shape of a binding that has no row. */
  public final RowShape empty;

  /** The wide members. Only this class changes it. */
  public long wide;

  /**
   * Those of them with an event that binds only the family's key, and so steps all their instances
   * with that key. The rings may have one of those only while the engine has nothing on the others.
   */
  public long steppedByOwnKey;

  private final int fullMask;
  private final Layout layout;

  /** The events of the wide members, with all their keys. */
  private final List<FamilyEvent> wideEvents = new ArrayList<>();

  private final List<FamilyEvent> eventBySlot = new ArrayList<>();
  private final List<int[]> slotsByMember = new ArrayList<>();
  private final Map<List<ShapePart>, RowShape> shapeByParts = new HashMap<>();
  private final List<RowShape> shapes = new ArrayList<>();
  private final List<RowShape> shapesOfAllFamilies;
  private RuleVersion[] rules = {};
  private Interest[] interests = {};
  private int variables;
  private int[] parentMasks;

  /** Makes a family for a rule, which has yet to {@link #join} it. */
  RuleFamily(int id, RuleVersion founder, List<RowShape> shapesOfAllFamilies) {
    this.id = id;
    this.salt = (long) new SplittableRandom(id).nextInt() << Integer.SIZE;
    this.fullMask = founder.fullMask();
    this.layout = founder.layout();
    this.parentMasks = parentMasks(founder);
    this.shapesOfAllFamilies = shapesOfAllFamilies;
    this.empty = addShape(List.of());
  }

  private static int[] parentMasks(RuleVersion rule) {
    return rule.written().triggers().stream()
        .mapToInt(rule.written()::mask)
        .filter(mask -> mask != rule.fullMask())
        .distinct()
        .sorted()
        .toArray();
  }

  private static int[] parentsOfWide(RuleVersion rule) {
    int own = 1 << rule.layout().ownParameter();
    return Arrays.stream(parentMasks(rule)).filter(mask -> mask != own).toArray();
  }

  /**
   * The masks of the events that lack one of the family's keys, in the parameters of the wide
   * members if there are any. They change only when the first of those joins. The caller must not
   * change the array.
   */
  public int[] parentMasks() {
    return parentMasks;
  }

  /** The mask of all the wide members' parameters, or {@link #fullMask} if there are none. */
  public int wideMask() {
    return wide == 0 ? fullMask : firstWide().fullMask();
  }

  /** Which of the wide members' parameters is the family's key, or -1 if there are none. */
  public int ownParameter() {
    return wide == 0 ? -1 : firstWide().layout().ownParameter();
  }

  private RuleVersion firstWide() {
    return rules[Long.numberOfTrailingZeros(wide)];
  }

  boolean fits(RuleVersion rule) {
    List<FamilyEvent> events = events(rule);
    return size() < MOST_MEMBERS
        && variables + rule.variables().count() <= MOST_VARIABLES
        && rule.layout().openBits(rule.fullMask()) == layout.openBits(fullMask)
        && (rule.fullMask() == fullMask ? hasTheKeysOf(rule) : hasRoomForTheKeysOf(rule))
        && agree(eventBySlot, events)
        && eventBySlot.size() + events.stream().filter(each -> !eventBySlot.contains(each)).count()
            <= MOST_SLOTS;
  }

  private boolean hasTheKeysOf(RuleVersion rule) {
    return Arrays.equals(rule.layout().order(), layout.order())
        && Arrays.equals(parentMasks(rule), parentMasks(rules[0]));
  }

  private boolean hasRoomForTheKeysOf(RuleVersion rule) {
    if (wide == 0) {
      return fullMask == 1 && parentMasks.length == 0 && rule.layout().ownParameter() >= 0;
    }
    return rule.fullMask() == wideMask()
        && rule.layout().ownParameter() == ownParameter()
        && Arrays.equals(parentsOfWide(rule), parentMasks)
        && agree(wideEvents, FamilyEvent.of(rule));
  }

  /** Whether events that have one name are the same. */
  private static boolean agree(List<FamilyEvent> known, List<FamilyEvent> added) {
    return added.stream()
        .allMatch(each ->
            known.contains(each)
                || known.stream().noneMatch(old -> old.event().equals(each.event())));
  }

  /** Returns a rule's events by trigger, as they bind the family's keys. */
  private List<FamilyEvent> events(RuleVersion rule) {
    int own = rule.fullMask() == fullMask ? -1 : rule.layout().ownParameter();
    return FamilyEvent.of(rule).stream()
        .map(each -> own < 0 ? each : each.narrowedTo(own))
        .toList();
  }

  /** Adds a rule that fits, and returns which member it is. */
  int join(RuleVersion rule) {
    int member = size();
    rules = Arrays.copyOf(rules, member + 1);
    rules[member] = rule;
    interests = Arrays.copyOf(interests, member + 1);
    interests[member] = Interest.IDLE;
    variables += rule.variables().count();
    List<FamilyEvent> events = events(rule);
    events.stream().filter(each -> !eventBySlot.contains(each)).forEach(eventBySlot::add);
    slotsByMember.add(events.stream().mapToInt(eventBySlot::indexOf).toArray());
    if (rule.fullMask() != fullMask) {
      wide |= 1L << member;
      wideEvents.addAll(FamilyEvent.of(rule));
      parentMasks = parentsOfWide(rule);
      steppedByOwnKey |= parentMasks.length < parentMasks(rule).length ? 1L << member : 0;
    }
    return member;
  }

  void follow(Program program) {
    Arrays.setAll(rules, member -> program.rule(rules[member].index()));
    shapes.forEach(RowShape::forgetSteps);
  }

  public int size() {
    return rules.length;
  }

  public RuleVersion rule(int member) {
    return rules[member];
  }

  /** The mask of all the parameters of a member that is not wide, as the first never is. */
  public int fullMask() {
    return fullMask;
  }

  /** Returns the slot of one of a member's triggers. */
  public int slot(int member, int trigger) {
    return slotsByMember.get(member)[trigger];
  }

  /** Returns a member's trigger for a slot, or -1 if it does not name that event. */
  public int trigger(int slot, int member) {
    int[] slots = slotsByMember.get(member);
    int trigger = slots.length - 1;
    while (trigger >= 0 && slots[trigger] != slot) {
      trigger--;
    }
    return trigger;
  }

  /** Says what the gap hooks want to see of a member. A step that they want has no move. */
  public void watch(int member, Interest interest) {
    boolean changesMoves = !Arrays.deepEquals(interests[member].untraced(), interest.untraced());
    interests[member] = interest;
    if (changesMoves) {
      shapes.forEach(RowShape::forgetSteps);
    }
  }

  Interest interest(int member) {
    return interests[member];
  }

  /** Tells whether a state's timer only ends the instance, with nobody watching. */
  public boolean endsSilently(int member, int state) {
    Line[] lines = rules[member].timer(state).lines();
    return lines.length > 0 && lines[0].onlyEnds() && !interests[member].inTimer(state);
  }

  /** Tells whether a state's timer always ends the instance, with a fixed failure or none. */
  public boolean surelyEnds(int member, int state) {
    Line[] lines = rules[member].timer(state).lines();
    return lines.length == 1
        && lines[0].source().guard() == null
        && (!lines[0].fails() || lines[0].fixedMessage() != null)
        && !lines[0].sets()
        && lines[0].target() == Line.DONE;
  }

  boolean hasManyShapes() {
    return shapes.size() >= MANY_SHAPES;
  }

  /** Returns the one shape with these parts, or null if it is refused as one too many. */
  @Nullable RowShape shapeOf(List<ShapePart> parts, boolean mayRefuse) {
    RowShape known = shapeByParts.get(parts);
    return known != null || (mayRefuse && hasManyShapes()) ? known : addShape(parts);
  }

  private RowShape addShape(List<ShapePart> parts) {
    RowShape shape = new RowShape(shapesOfAllFamilies.size(), this, parts);
    shapesOfAllFamilies.add(shape);
    shapes.add(shape);
    shapeByParts.put(parts, shape);
    return shape;
  }

  @Override
  public String toString() {
    return Arrays.toString(rules);
  }
}
