package io.slicewatch.engine.paths;

import io.slicewatch.engine.Interest;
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

  private final int[] parentMasks;
  private final List<FamilyEvent> eventBySlot = new ArrayList<>();
  private final List<int[]> slotsByMember = new ArrayList<>();
  private final Map<List<ShapePart>, RowShape> shapeByParts = new HashMap<>();
  private final List<RowShape> shapes = new ArrayList<>();
  private final List<RowShape> shapesOfAllFamilies;
  private RuleVersion[] rules = {};
  private Interest[] interests = {};
  private int variables;

  /** Makes a family for a rule, which has yet to {@link #join} it. */
  RuleFamily(int id, RuleVersion founder, List<RowShape> shapesOfAllFamilies) {
    this.id = id;
    this.salt = (long) new SplittableRandom(id).nextInt() << Integer.SIZE;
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

  /** The masks of the events that lack a key. They never change, and the caller must not either. */
  public int[] parentMasks() {
    return parentMasks;
  }

  boolean fits(RuleVersion rule, List<FamilyEvent> events) {
    if (size() == MOST_MEMBERS
        || variables + rule.variables().count() > MOST_VARIABLES
        || !Arrays.equals(rule.layout().order(), rules[0].layout().order())
        || rule.layout().openBits(fullMask()) != rules[0].layout().openBits(fullMask())
        || !Arrays.equals(parentMasks(rule), parentMasks)) {
      return false;
    }
    List<FamilyEvent> added = events.stream().filter(each -> !eventBySlot.contains(each)).toList();
    return eventBySlot.size() + added.size() <= MOST_SLOTS
        && added.stream()
            .noneMatch(
                each -> eventBySlot.stream().anyMatch(old -> old.event().equals(each.event())));
  }

  /** Adds a rule, given its events by trigger, and returns which member it is. */
  int join(RuleVersion rule, List<FamilyEvent> events) {
    int member = size();
    rules = Arrays.copyOf(rules, member + 1);
    rules[member] = rule;
    interests = Arrays.copyOf(interests, member + 1);
    interests[member] = Interest.IDLE;
    variables += rule.variables().count();
    events.stream().filter(each -> !eventBySlot.contains(each)).forEach(eventBySlot::add);
    slotsByMember.add(events.stream().mapToInt(eventBySlot::indexOf).toArray());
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

  /** The mask of all the parameters. */
  public int fullMask() {
    return rules[0].fullMask();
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
