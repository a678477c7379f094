package io.slicewatch.rules.program;

import com.dynatrace.hash4j.hashing.Hasher64;
import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * What an engine runs: every version of every rule in a history of rule changes, the event types
 * that they use, and the routes between the two.
 *
 * <p>A program is a pure function of the history and the seed, so every node builds the same one.
 * Indexes of rule versions and event types only grow: a program for a longer history gives the same
 * index to everything in a shorter one. A program never changes, and threads may share it.
 */
public final class Program {
  private final long seed;
  private final KeyHash keyHash;
  private final List<AppliedRules> history;
  private final List<RuleVersion> rules;
  private final List<RuleVersion> stoppedEarly;
  private final List<RoutedType> types;
  private final Map<String, List<RoutedType>> typesByName;
  private final Map<String, NavigableMap<Integer, RoutedType>> typesInForce;
  private final Map<String, List<RuleVersion>> rulesByName;
  private final Renames renames;
  private final Function<String, Set<String>> formerlyAddedFields;
  private final List<FormerDeclarations.Spelt> formerSpellings;
  private final Map<String, List<String>> addedFields;

  private Program(
      List<AppliedRules> history,
      long seed,
      Function<String, Set<String>> formerlyAddedFields,
      List<FormerDeclarations.Spelt> formerSpellings) {
    this.formerlyAddedFields = formerlyAddedFields;
    this.formerSpellings = formerSpellings;
    this.seed = seed;
    this.keyHash = new KeyHash(seed);
    this.history = List.copyOf(history);
    Linker linker = new Linker(formerlyAddedFields);
    history.forEach(linker::apply);
    this.rules = linker.finish();
    this.stoppedEarly =
        rules.stream().filter(rule -> rule.untilNs() < rule.verdictsUntilNs()).toList();
    this.types = List.copyOf(linker.types);
    this.typesByName = linker.typesByName;
    this.typesInForce = linker.inForce;
    this.rulesByName = rules.stream().collect(Collectors.groupingBy(RuleVersion::name));
    this.renames = new Renames(formerSpellings, this.history, latest());
    this.addedFields = linker.addedFields();
  }

  /**
   * Builds the program for a history.
   *
   * @param history oldest first, with rising times; only the last may be pending
   * @param seed the cluster's seed for positions
   */
  public static Program of(List<AppliedRules> history, long seed) {
    return of(history, seed, FormerDeclarations.NONE);
  }

  /** The same, for a history that began with a restore. */
  public static Program of(List<AppliedRules> history, long seed, FormerDeclarations former) {
    return new Program(
        history,
        seed,
        event -> Set.copyOf(former.addedFields().getOrDefault(event, List.of())),
        former.spellings());
  }

  /**
   * The program for events that were logged under earlier declarations, with seed 0.
   *
   * @param addedFields by event, the fields that one of those lacked
   */
  public static Program ofPastEvents(
      List<AppliedRules> history, Function<String, Set<String>> addedFields) {
    return new Program(history, 0, addedFields, List.of());
  }

  /** The program for rules that have always been in force, with seed 0. */
  public static Program of(RuleSet rules) {
    return of(List.of(AppliedRules.always(rules)), 0);
  }

  /** The program that this release would make of a pending change to other rules. */
  public Program followedBy(RuleSet next) {
    List<AppliedRules> longer = new ArrayList<>(history);
    longer.add(
        new AppliedRules(
            next,
            AppliedRules.PENDING,
            Set.of(),
            Set.of(),
            Map.of(),
            Map.of(),
            null,
            true,
            true,
            true,
            !history.isEmpty() && history.getLast().isAtSecondLevel()));
    return new Program(longer, seed, formerlyAddedFields, formerSpellings);
  }

  /** What a history that begins with the newest files needs, to take all that this one takes. */
  public FormerDeclarations formerDeclarations() {
    return new FormerDeclarations(addedFields, renames.former(history.size()));
  }

  public long seed() {
    return seed;
  }

  public List<AppliedRules> history() {
    return history;
  }

  /** The rules that were applied last. */
  public RuleSet latest() {
    return history.isEmpty() ? RuleSet.EMPTY : history.getLast().rules();
  }

  public Renames renames() {
    return renames;
  }

  /** Every rule version, by index. */
  public List<RuleVersion> rules() {
    return rules;
  }

  public RuleVersion rule(int index) {
    return rules.get(index);
  }

  /** The versions of the rule of this name, oldest first. */
  public List<RuleVersion> rulesNamed(String name) {
    return rulesByName.getOrDefault(name, List.of());
  }

  /**
   * What a change would do to each rule. Unlike {@link RuleChange#between}, this knows which
   * versions have had their timers lengthened so often that another such edit makes a new one.
   */
  public List<RuleChange> changes(RuleSet current, RuleSet next) {
    List<RuleChange> changes = new ArrayList<>(RuleChange.between(current, next));
    for (int i = 0; i < next.rules().size(); i++) {
      Rule text = next.rules().get(i);
      List<RuleVersion> versions = rulesNamed(text.name());
      if (changes.get(i).kind() == RuleChange.Kind.ADJUSTED
          && !versions.isEmpty()
          && !versions.getLast().history.hasRoomFor(text)) {
        changes.set(i, new RuleChange(text.name(), RuleChange.Kind.CHANGED));
      }
    }
    return changes;
  }

  /** The versions that stop before their removal. See {@link RuleVersion#verdictsUntilNs()}. */
  public List<RuleVersion> stoppedEarly() {
    return stoppedEarly;
  }

  /** The types that files declare. In a program of one change, each is at its index. */
  public List<RoutedType> declaredTypes() {
    return types.stream().filter(type -> typesNamed(type.name()).contains(type)).toList();
  }

  /** Every event type, by index, with the {@linkplain Route#joinedType joined} ones. */
  public List<RoutedType> types() {
    return types;
  }

  public RoutedType type(int index) {
    return types.get(index);
  }

  /** One event type for each declaration that this name has had, oldest first. */
  public List<RoutedType> typesNamed(String name) {
    return typesByName.getOrDefault(name, List.of());
  }

  /** The type through which an event that {@link #latest} declares reaches those rules. */
  public RoutedType latestType(String name) {
    return Objects.requireNonNull(typesInForce.get(name), name).lastEntry().getValue();
  }

  /** The fields that an event could lack under any change from one index and before another. */
  public Set<String> dispensableFields(String event, int fromChange, int untilChange) {
    NavigableMap<Integer, RoutedType> byChange =
        Objects.requireNonNull(typesInForce.get(event), event);
    return byChange.subMap(byChange.floorKey(fromChange), untilChange).values().stream()
        .flatMap(type -> type.dispensableFields().stream())
        .collect(Collectors.toSet());
  }

  /** What the rule of this name said about itself at an effective time. */
  public RuleInfo info(String rule, long timeNs) {
    RuleInfo info = RuleInfo.NONE;
    for (RuleVersion version : rulesNamed(rule)) {
      Map.Entry<Long, RuleInfo> entry = version.history.infoFromNs.floorEntry(timeNs);
      if (entry != null) {
        info = entry.getValue();
      }
    }
    return info;
  }

  /** The seeded hash of a packed key, from which positions are made. */
  public long hashKey(byte[] packed, int offset, int length) {
    return keyHash.of(packed, offset, length);
  }

  public KeyHash keyHash() {
    return keyHash;
  }

  /** The same function, for whatever outlives this program and must not keep it in memory. */
  public Hasher64 keyHasher() {
    return keyHash.library;
  }
}
