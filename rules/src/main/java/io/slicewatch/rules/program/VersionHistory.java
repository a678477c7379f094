package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleInfo;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.wire.EventSchema.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What a history of rule changes does to one version of a rule. The {@link Linker} fills it in, and
 * it does not change once a {@link RuleVersion} has been compiled from it.
 */
final class VersionHistory {
  /** The declaration through which a trigger's events arrive, from a time and before another. */
  static final class Connection {
    final int trigger;
    final RoutedType type;
    final long fromNs;
    long untilNs = Long.MAX_VALUE;

    Connection(int trigger, RoutedType type, long fromNs) {
      this.trigger = trigger;
      this.type = type;
      this.fromNs = fromNs;
    }
  }

  /** The same for one event of a rule with look-ups. See {@link Route#isInput}. */
  static final class Input {
    final RoutedType type;
    final @Nullable RoutedType joined;
    final long fromNs;
    long untilNs = Long.MAX_VALUE;

    Input(RoutedType type, @Nullable RoutedType joined, long fromNs) {
      this.type = type;
      this.joined = joined;
      this.fromNs = fromNs;
    }
  }

  final int index;
  final long key;
  final long fromNs;
  final Set<String> pastGapTypes;
  final boolean awaitsFirstEvent;

  /** Whether release 0.1.0 began it. Its texts then have the states of {@link FirstRelease}. */
  final boolean isOfFirstRelease;

  /** The first text and those that adjusted it, by the time from which each is in force. */
  final TreeMap<Long, Rule> texts = new TreeMap<>();

  /** The versions that replaced this one, or one of them, by the time from which each runs. */
  final TreeMap<Long, VersionHistory> successors = new TreeMap<>();

  final TreeMap<Long, RuleInfo> infoFromNs = new TreeMap<>();
  final List<Connection> connections = new ArrayList<>();
  final List<Input> inputs = new ArrayList<>();

  /** By event, its declaration when the version began. */
  private final Map<String, EventDeclaration> firstDeclarations;

  /** The text that was applied last. */
  Rule latest;

  /**
   * The indexes of the versions from which this one gets origins to look up, and to which it gives
   * them.
   */
  int forebear = RuleVersion.NONE;

  int heir = RuleVersion.NONE;

  LongerTimers longerTimers = LongerTimers.NONE;
  int ownParameter = OwnKeys.NONE;
  long drainFromNs = Long.MAX_VALUE;
  long untilNs = Long.MAX_VALUE;
  long removedNs = Long.MAX_VALUE;

  /** Why its rule was suspended, if that is what removed it. */
  @Nullable String suspension;

  /** True also of an old text that was still finishing its instances. */
  boolean endsBySuspension;

  /** The time of the first change that a later release made, by which 0.1.0 had surely stopped. */
  long firstReleaseUntilNs = Long.MAX_VALUE;

  long secondLevelFromNs = Long.MAX_VALUE;

  private final Map<Integer, Connection> openByTrigger = new TreeMap<>();
  private List<Trigger> turns = List.of();
  private final Map<String, Input> openInputs = new HashMap<>();

  VersionHistory(
      int index,
      long key,
      Rule rule,
      AppliedRules change,
      Set<String> pastGapTypes,
      Map<String, EventDeclaration> declared) {
    this.index = index;
    this.key = key;
    this.fromNs = change.fromNs();
    this.isOfFirstRelease = !change.adjusts();
    this.pastGapTypes = Set.copyOf(pastGapTypes);
    this.awaitsFirstEvent = AppliedRules.awaitsFirstEvent(rule, change.pastTypes());
    this.firstDeclarations =
        rule.eventNames().stream()
            .distinct()
            .collect(
                Collectors.toUnmodifiableMap(
                    event -> event, event -> Objects.requireNonNull(declared.get(event))));
    this.latest = rule;
    addText(fromNs, rule);
  }

  /** Whether the states fit that a text's longer timers would add. */
  boolean hasRoomFor(Rule text) {
    return longerTimers.followedBy(AppliedRules.PENDING, latest, text).addedStates()
        <= LongerTimers.mostAddedStates(latest);
  }

  void adjust(long timeNs, Rule text) {
    longerTimers = longerTimers.followedBy(timeNs, latest, text);
    addText(timeNs, text);
  }

  private void addText(long timeNs, Rule text) {
    texts.put(timeNs, isOfFirstRelease ? FirstRelease.withStates(text) : text);
  }

  /** The time of the last adjustment or successor, or the least time if there is none. */
  long lastEditNs() {
    return successors.isEmpty()
        ? (texts.size() == 1 ? Long.MIN_VALUE : texts.lastKey())
        : successors.lastKey();
  }

  /** The triggers, which are the same in every text. */
  List<Trigger> triggers() {
    return texts.firstEntry().getValue().triggers();
  }

  /**
   * Has each event arrive through a declared type from a time on, unless it already does.
   *
   * @param joiner makes a type that has some looked-up fields after those of a declared one
   */
  void connect(
      Function<String, RoutedType> typeOf,
      BiFunction<RoutedType, List<Field>, RoutedType> joiner,
      long timeNs,
      boolean isAtSecondLevel) {
    for (String event : latest.lookups().isEmpty() ? List.<String>of() : latest.eventNames()) {
      RoutedType type = typeOf.apply(event);
      Input open = openInputs.get(event);
      if (open == null || open.type.index() != type.index()) {
        boolean takesSteps = triggers().stream().anyMatch(each -> each.event().equals(event));
        inputs.add(
            new Input(
                type,
                takesSteps ? joiner.apply(type, latest.lookedUpFields(event)) : null,
                timeNs));
        openInputs.put(event, inputs.getLast());
        if (open != null) {
          open.untilNs = timeNs;
        }
      }
    }
    // An event takes a version's routes in the order in which they were made.
    List<Trigger> next = isAtSecondLevel ? texts.firstEntry().getValue().turns() : triggers();
    if (!next.equals(turns)) {
      openByTrigger.values().forEach(open -> open.untilNs = timeNs);
      openByTrigger.clear();
      turns = next;
    }
    for (Trigger trigger : turns) {
      String event = trigger.event();
      Input input = openInputs.get(event);
      connect(
          triggers().indexOf(trigger),
          input == null ? typeOf.apply(event) : Objects.requireNonNull(input.joined),
          timeNs);
    }
  }

  private void connect(int trigger, RoutedType type, long timeNs) {
    Connection open = openByTrigger.get(trigger);
    if (open == null || open.type.index() != type.index()) {
      connections.add(new Connection(trigger, type, timeNs));
      openByTrigger.put(trigger, connections.getLast());
      if (open != null) {
        open.untilNs = timeNs;
      }
    }
  }

  /**
   * The type that a trigger's steps would get, for a version that never ran. It is in no program.
   */
  RoutedType unconnectedType(int trigger) {
    String event = triggers().get(trigger).event();
    EventDeclaration declaration = Objects.requireNonNull(firstDeclarations.get(event));
    return RoutedType.wholly(declaration.followedBy(latest.lookedUpFields(event)));
  }

  /** By event, the declared type through which it arrives now. */
  Map<String, RoutedType> presentTypes() {
    Map<String, RoutedType> present = new HashMap<>();
    openByTrigger.values().forEach(open -> present.put(open.type.name(), open.type));
    openInputs.forEach((event, open) -> present.put(event, open.type));
    return present;
  }

  void removeAt(long timeNs) {
    removedNs = untilNs == Long.MAX_VALUE ? timeNs : removedNs;
    stopAt(timeNs);
  }

  void stopAt(long timeNs) {
    untilNs = Math.min(untilNs, timeNs);
  }

  /**
   * The names of an event's fields that the newest text binds or reads.
   *
   * @param withOriginsCondition whether the {@code if} of an event that is only looked up counts
   */
  Set<String> fieldsUsed(String event, boolean withOriginsCondition) {
    Rule text = texts.lastEntry().getValue();
    return (withOriginsCondition ? text : text.withLookups(text.lookups(), Map.of()))
        .fieldsUsed(event);
  }
}
