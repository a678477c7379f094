package io.slicewatch.engine.gaps;

import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What reasoning about gaps needs to know of a rule's text. */
final class RuleShape {
  final RuleVersion version;
  final int[] levels;
  final World fresh;
  final Feedback feedback;

  /** The triggers that can change an instance. Missing any other event causes no doubt. */
  final int[] writers;

  /** The masks of the triggers, once each. */
  final int[] masks;

  private final int[] maskByTrigger;
  private final long[] bitByTrigger;
  private final BitSet fieldReaders = new BitSet();
  private final List<Integer> scopes = new ArrayList<>();
  private final Graph allEdges;
  private final Graph partialEdges;
  private final Graph strayEdges;
  private final Graph timerEdges;

  RuleShape(RuleVersion version) {
    Rule rule = version.rule();
    this.version = version;
    this.levels = version.levels();
    this.feedback = new Feedback(rule);
    Value[] initial =
        rule.variables().stream().map(v -> Value.of(v.initial())).toArray(Value[]::new);
    this.fresh = new World(0, initial, World.NO_DEADLINE, null);
    List<String> names = version.eventNames();
    this.maskByTrigger = rule.triggers().stream().mapToInt(rule::mask).toArray();
    this.bitByTrigger =
        rule.triggers().stream().mapToLong(t -> 1L << names.indexOf(t.event())).toArray();
    this.masks = Arrays.stream(maskByTrigger).distinct().toArray();
    this.writers = triggersWith(RuleShape::writes).toArray();
    triggersWith(Line::readsFields).forEach(fieldReaders::set);
    chooseScopes();
    this.allEdges = new Graph(_ -> true);
    this.partialEdges = new Graph(trigger -> mask(trigger) != version.fullMask());
    this.strayEdges = new Graph(trigger -> !isScope(mask(trigger)));
    this.timerEdges = new Graph(_ -> false);
  }

  /**
   * Extends the levels to a longer chain. Events that can do more than end an instance come first,
   * since an instance that nobody saw may be absent anyway.
   */
  private void chooseScopes() {
    Arrays.stream(levels).forEach(scopes::add);
    Set<Integer> moving =
        triggersWith(Line::keepsCopy).mapToObj(this::mask).collect(Collectors.toSet());
    Comparator<Integer> byWorth =
        Comparator.<Integer, Boolean>comparing(mask -> !moving.contains(mask))
            .thenComparingInt(mask -> -version.layout().prefixLength(mask));
    for (int mask : Arrays.stream(masks).boxed().sorted(byWorth).toList()) {
      if (scopes.stream()
          .allMatch(other -> other != mask && (inside(mask, other) || inside(other, mask)))) {
        scopes.add(mask);
      }
    }
    scopes.sort(Comparator.reverseOrder());
  }

  static boolean inside(int inner, int outer) {
    return (inner & ~outer) == 0;
  }

  /**
   * The masks, largest first, of the events that are followed exactly even for instances that may
   * not exist. They form a chain. An event with any other mask is a <em>stray</em>.
   */
  List<Integer> scopes() {
    return scopes;
  }

  boolean isScope(int mask) {
    return mask == 0 || mask == levels[levels.length - 1] || scopes.contains(mask);
  }

  /** Returns the index of the level with this mask, or -1. */
  int levelOf(int mask) {
    return Math.max(-1, Arrays.binarySearch(levels, mask));
  }

  int mask(int trigger) {
    return maskByTrigger[trigger];
  }

  /** One bit for each event type. Past 64 types some share a bit, which only adds doubt. */
  long typeBit(int trigger) {
    return bitByTrigger[trigger];
  }

  /** Returns the bits of those of these event types that can change an instance. */
  long writerBits(Collection<String> types) {
    long bits = 0;
    for (int trigger : writers) {
      bits |= types.contains(version.rule().triggers().get(trigger).event()) ? typeBit(trigger) : 0;
    }
    return bits;
  }

  /** The bits of the types that must be allowed for inside a gap. */
  long hiddenBy(Gap gap) {
    return gap.reason() == Gap.Reason.DELAYED ? Cause.ALL_TYPES : writerBits(gap.types());
  }

  boolean isWriter(int trigger) {
    return Arrays.binarySearch(writers, trigger) >= 0;
  }

  boolean readsFields(int trigger) {
    return fieldReaders.get(trigger);
  }

  Line[] lines(int trigger, int state) {
    return version.route(trigger).lines(state);
  }

  /** Whether steps of any kind can lead from a state back to it. */
  boolean loops(int state) {
    return allEdges.loops(state);
  }

  /** Whether timers and events that lack a parameter can. */
  boolean loopsByPartialEvents(int state) {
    return partialEdges.loops(state);
  }

  boolean loopsByTimers(int state) {
    return timerEdges.loops(state);
  }

  /** Returns the longest that an instance lives after it leaves a state. */
  long lifeAfterNs(int state) {
    long lifeNs = allEdges.lifeNs(state);
    return lifeNs == Timer.NEVER ? lifeNs : lifeNs - version.timer(state).durationNs();
  }

  /** Returns the longest fixed duration of any state. */
  long longestStayNs() {
    return IntStream.range(0, version.stateCount())
        .mapToLong(state -> version.timer(state).durationNs())
        .max()
        .orElse(0);
  }

  /** Returns the longest that any instance lives, or {@link Timer#NEVER}. */
  long lifetimeNs() {
    return longestEffectNs(Cause.ALL_TYPES, allEdges);
  }

  /**
   * Returns how long an event of one of these types can matter to a binding that has no event of
   * its own afterwards, or {@link Timer#NEVER}.
   */
  long memoryNs(long types) {
    return longestEffectNs(types, strayEdges);
  }

  private long longestEffectNs(long types, Graph graph) {
    long longestNs = 0;
    for (int trigger : writers) {
      for (int state = 0;
          state < version.stateCount() && (typeBit(trigger) & types) != 0;
          state++) {
        for (Line line : lines(trigger, state)) {
          if (writes(line) && (state > 0 || allEdges.entersFirstState())) {
            longestNs = Math.max(longestNs, graph.lifeNs(state));
          }
          if (line.keepsCopy()) {
            longestNs =
                Math.max(longestNs, graph.lifeNs(line.target() >= 0 ? line.target() : state));
          }
        }
      }
    }
    return longestNs;
  }

  private IntStream triggersWith(Predicate<Line> test) {
    return IntStream.range(0, maskByTrigger.length)
        .filter(trigger ->
            IntStream.range(0, version.stateCount())
                .anyMatch(state -> Arrays.stream(lines(trigger, state)).anyMatch(test)));
  }

  private static boolean writes(Line line) {
    Expr guard = line.source().guard();
    return line.target() != Line.STAY
        || line.sets()
        || (guard != null && Expr.hasArithmetic(guard));
  }

  /** The arrows between states, of timers and of some of the triggers. */
  private final class Graph {
    private final BitSet[] next = new BitSet[version.stateCount()];
    private final BitSet[] reachable = new BitSet[next.length];
    private final long[] lifeNs = new long[next.length];

    Graph(IntPredicate hasTrigger) {
      for (int state = 0; state < next.length; state++) {
        List<Line> lines = new ArrayList<>(List.of(version.timer(state).lines()));
        for (int trigger : writers) {
          lines.addAll(hasTrigger.test(trigger) ? List.of(lines(trigger, state)) : List.of());
        }
        next[state] = new BitSet();
        lines.stream()
            .mapToInt(Line::target)
            .filter(target -> target >= 0)
            .forEach(next[state]::set);
      }
    }

    boolean entersFirstState() {
      return Arrays.stream(next).anyMatch(targets -> targets.get(0));
    }

    boolean loops(int state) {
      if (reachable[state] == null) {
        BitSet seen = new BitSet();
        BitSet todo = (BitSet) next[state].clone();
        for (int at = todo.nextSetBit(0); at >= 0; at = todo.nextSetBit(0)) {
          seen.set(at);
          todo.or(next[at]);
          todo.andNot(seen);
        }
        reachable[state] = seen;
      }
      return reachable[state].get(state);
    }

    /** Returns the longest that an instance lives after entering a state. */
    long lifeNs(int state) {
      long stayNs = version.timer(state).durationNs();
      if (stayNs == 0 || loops(state)) {
        return Timer.NEVER;
      }
      if (lifeNs[state] == 0) {
        long restNs = 0;
        for (int at = next[state].nextSetBit(0); at >= 0; at = next[state].nextSetBit(at + 1)) {
          restNs = Math.max(restNs, lifeNs(at));
        }
        lifeNs[state] = Value.later(stayNs, restNs);
      }
      return lifeNs[state];
    }
  }
}
