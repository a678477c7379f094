package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Instances;
import io.slicewatch.engine.gaps.Case.TimerListener;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the case of any binding of one rule, and stores only those that it could not work out
 * again.
 *
 * <p>A binding without a stored case takes after the longest stored one inside it, or failing that
 * follows the {@link Presumption}. For the first to be right, every row under a stored case has a
 * case of its own. A late stray event leaves a case at its own binding, a <em>pin</em>, that is
 * added to every binding that extends it.
 */
final class Cases {
  /** How long it is remembered that a binding without a row is better known than the rest. */
  private static final long GRACE_NS = 60_000_000_000L;

  final Timeline timeline = new Timeline();
  final Presumption presumption = new Presumption(timeline);
  final CaseTable table;
  final Abandoned abandoned;

  private final Instances rows;
  private final Room.Account account;
  private RuleShape shape;

  Cases(RuleShape shape, Instances rows, Room.Account account) {
    this.shape = shape;
    this.rows = rows;
    this.account = account;
    this.abandoned = new Abandoned(account);
    this.table = new CaseTable(shape.masks, account);
  }

  RuleShape shape() {
    return shape;
  }

  void setShape(RuleShape shape) {
    this.shape = shape;
  }

  /** Whether any stored case bears on a binding itself. */
  boolean concern(Binding binding) {
    return table.has(binding) || isUnderCase(binding);
  }

  boolean isUnderCase(Binding binding) {
    for (int mask : shape.masks) {
      if (table.hasPart(binding, mask)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the cases that an event matches, just before it, each after those inside it.
   *
   * @param all whether to open cases for bindings that no stored case bears on
   */
  Collection<Case> matching(Binding event, long timeNs, boolean all, TimerListener listener) {
    Map<Binding, Case> found = new TreeMap<>();
    for (Binding binding : table.containing(event)) {
      Case stored = table.get(shape, binding);
      stored.reach(timeline, timeNs, listener);
      found.put(binding, stored);
    }
    if (all && event.mask() != shape.version.fullMask()) {
      rows.forEachContaining(
          shape.version.index(),
          event,
          row -> found.computeIfAbsent(row.binding(), binding -> open(binding, row, timeNs)));
    }
    if (shape.isScope(event.mask()) && !found.containsKey(event) && (all || isUnderCase(event))) {
      found.put(event, open(event, rowOf(event), timeNs));
    }
    return found.values();
  }

  /** Returns one binding's case just before an event at this time, for reading. */
  Case peek(Binding binding, long timeNs) {
    Case stored = table.find(shape, binding);
    if (stored == null) {
      return open(binding, rowOf(binding), timeNs);
    }
    stored.reach(timeline, timeNs, TimerListener.NOBODY);
    return stored;
  }

  @Nullable Instance rowOf(Binding binding) {
    return shape.levelOf(binding.mask()) < 0 ? null : rows.find(shape.version.index(), binding);
  }

  private Case open(Binding binding, @Nullable Instance row, long timeNs) {
    Belief[] base = Case.nothing(shape);
    for (int level = 0; level < base.length; level++) {
      if (shape.levels[level] == binding.mask()) {
        base[level] = Belief.of(World.of(row));
      } else if (RuleShape.inside(shape.levels[level], binding.mask())) {
        base[level] = Belief.of(World.of(rowOf(binding.project(shape.levels[level]))));
      }
    }
    return infer(binding, base, row != null, timeNs);
  }

  /** Works out a case without its own stored one. */
  private Case infer(Binding binding, Belief[] base, boolean hasRow, long timeNs) {
    Case inferred = null;
    for (int scope : shape.scopes()) {
      if (inferred == null && !hasRow && table.hasPart(binding, scope)) {
        inferred = peek(binding.project(scope), timeNs).extendedTo(binding);
      }
    }
    if (inferred == null) {
      inferred = presumption.of(shape, binding, base, timeNs);
    }
    for (int mask : shape.masks) {
      if (!shape.isScope(mask) && table.hasPart(binding, mask)) {
        Case pin = peek(binding.project(mask), timeNs);
        pin.drops.forEach(inferred::blame);
        for (int level = 0; level < base.length; level++) {
          if (pin.isAbout(level)) {
            inferred.possible[level] = inferred.possible[level].join(pin.possible[level].worlds());
          }
        }
      }
    }
    return inferred;
  }

  /** Whether an event matches any stored case, or may create a binding under one. */
  boolean concernEvent(Binding event) {
    return table.size() > 0 && (table.hasContaining(event) || isUnderCase(event));
  }

  /** Whether a binding with no stored case about it is exact, and will stay so without one. */
  boolean isClean(Binding binding, Supplier<@Nullable Instance> lookUp, long timeNs) {
    long cleanFromNs = presumption.cleanFromNs(shape, timeNs);
    if (cleanFromNs > timeNs || binding.mask() != shape.version.fullMask()) {
      return false;
    }
    Instance row = lookUp.get();
    return row == null
        || (!row.overflowed()
            && Presumption.enteredNs(shape, row.state(), row.deadlineNs()) >= cleanFromNs);
  }

  /** Stores a case after an event at a time, unless it could be worked out again. */
  void keep(Case doubt, long timeNs) {
    abandonIfHopeless(doubt);
    doubt.touchedNs = timeNs;
    doubt.reviewNs = Value.later(timeNs, GRACE_NS);
    review(doubt, timeNs);
  }

  /**
   * An instance that a dropped event may have frozen can never be certain again, so stepping it
   * would be wasted. That is the fate of a running total, the busiest kind of slice, after one
   * drop.
   */
  private void abandonIfHopeless(Case doubt) {
    if (shape.masks.length == 1
        && !doubt.drops.isEmpty()
        && ((doubt.reported && doubt.mayBeFrozen()) || abandoned.has(doubt.binding))) {
      abandoned.add(doubt.binding, doubt.drops);
      doubt.giveWayToRows();
    }
  }

  /** Stores or forgets a case that has been brought to this time. */
  void review(Case doubt, long timeNs) {
    if (isImplied(doubt, timeNs)) {
      table.remove(doubt.binding);
      return;
    }
    if (doubt.reviewNs <= timeNs) {
      doubt.reviewNs = Value.later(timeNs, Math.max(GRACE_NS, timeNs - doubt.touchedNs));
    }
    table.put(doubt, Math.min(doubt.reviewNs, doubt.nextStopNs()));
  }

  private boolean isImplied(Case doubt, long timeNs) {
    boolean isUnderCase = isUnderCase(doubt.binding);
    if (!shape.isScope(doubt.binding.mask()) || (presumption.isExact() && !isUnderCase)) {
      return doubt.agreesWithRows();
    }
    boolean mayWiden = account.is(Room.Pressure.TIGHT) || presumption.hasGivenUp();
    if (doubt.row().state() == World.ABSENT) {
      if (mayWiden || timeNs - doubt.touchedNs >= GRACE_NS) {
        return doubt.isWithin(inferred(doubt).possible);
      }
      return doubt.agreesWithRows() && inferred(doubt).agreesWithRows();
    }
    if (isUnderCase
        || !(presumption.isBlurred() ? mayWiden : Presumption.enteredNs(doubt) == timeNs)) {
      return false;
    }
    Case inferred = inferred(doubt);
    return doubt.isWithin(inferred.possible)
        && (presumption.isBlurred() || inferred.isWithin(doubt.possible));
  }

  private Case inferred(Case doubt) {
    return infer(doubt.binding, doubt.base, doubt.row().state() != World.ABSENT, doubt.nextNs);
  }

  /** Returns a pin for a stray event's binding: anything may be true of what extends it. */
  Case pin(Binding binding, long timeNs) {
    Belief[] anything = presumption.allowedAt(shape, timeNs, timeNs);
    return new Case(shape, binding, Case.nothing(shape), anything, timeNs);
  }

  /** Stores the cases of a row whose timer is about to fire, and of the rows under it. */
  void openUnder(Instance row, long deadlineNs) {
    List<Case> opened = new ArrayList<>(List.of(open(row.binding(), row, deadlineNs)));
    if (row.binding().mask() != shape.version.fullMask()) {
      rows.forEachContaining(
          shape.version.index(),
          row.binding(),
          under -> {
            if (!under.binding().equals(row.binding()) && !table.has(under.binding())) {
              opened.add(open(under.binding(), under, deadlineNs));
            }
          });
    }
    for (Case doubt : opened) {
      doubt.touchedNs = deadlineNs;
      doubt.reviewNs = Value.later(deadlineNs, GRACE_NS);
      table.put(doubt, Math.min(doubt.reviewNs, doubt.nextStopNs()));
    }
  }

  /** Brings every stored case to just before an event at this time, changes it and reviews it. */
  void sweep(long timeNs, Judge judge, Consumer<Case> change) {
    for (Binding binding : table.bindings()) {
      Case doubt = table.get(shape, binding);
      doubt.reach(timeline, timeNs, judge);
      judge.drifted(doubt, timeNs);
      change.accept(doubt);
      review(doubt, timeNs);
    }
  }
}
