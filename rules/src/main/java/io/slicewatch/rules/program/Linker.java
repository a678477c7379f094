package io.slicewatch.rules.program;

import io.slicewatch.rules.InheritedLookups;
import io.slicewatch.rules.Lengthening;
import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleKey;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Replays a history of rule changes into rule versions, event types and routes.
 *
 * <p>A rule's key leaves out the fields that it never reads, so a rule can stay unchanged while an
 * event's declaration changes under it. Its route from the old declaration then ends, and one from
 * the new declaration starts, at the time of the change. A replaced version keeps the declarations
 * that it had when it was replaced.
 *
 * <p>Running sources may follow any declaration that an event has had. So a field that one of these
 * lacks is {@linkplain RoutedType#isDispensable dispensable} for as long as no rule uses it. A team
 * whose rules use it gets the event through a type of its own, so that an event without the field
 * is a gap for that team alone.
 */
final class Linker {
  /** The rules that get an event through one type, and so need the same fields of it. */
  private record Users(String event, String team) {}

  final List<RoutedType> types = new ArrayList<>();
  final Map<String, List<RoutedType>> typesByName = new HashMap<>();

  /**
   * By event, the type through which it reaches the rules that have no team, from each change on.
   */
  final Map<String, NavigableMap<Integer, RoutedType>> inForce = new HashMap<>();

  private int changes;
  private final List<VersionHistory> versions = new ArrayList<>();
  private final Map<String, List<VersionHistory>> versionsByName = new HashMap<>();
  private final Map<String, EventDeclaration> declared = new LinkedHashMap<>();
  private final Map<String, VersionHistory> current = new HashMap<>();
  private final Map<String, Rule> suspended = new TreeMap<>();
  private final List<VersionHistory> draining = new ArrayList<>();

  /** By event, the fields that are in every declaration that it has had. */
  private final Map<String, Set<EventSchema.Field>> commonFields = new HashMap<>();

  /** By event, the fields that a declaration from before the history lacked. */
  private final Function<String, Set<String>> addedFields;

  private boolean isPastFirstRelease;
  private long secondLevelFromNs = Long.MAX_VALUE;

  /**
   * From level 2 on, a new field that a team's rules read, if only in the {@code if} of an event
   * that they look up, is needed by that team alone.
   */
  private boolean isAtSecondLevel;

  Linker(Function<String, Set<String>> addedFields) {
    this.addedFields = addedFields;
  }

  void apply(AppliedRules change) {
    long timeNs = change.fromNs();
    int firstNew = versions.size();
    isAtSecondLevel = change.isAtSecondLevel();
    secondLevelFromNs =
        change.isAtSecondLevel() ? Math.min(secondLevelFromNs, timeNs) : secondLevelFromNs;
    if (change.adjusts() && !isPastFirstRelease) {
      isPastFirstRelease = true;
      versions.forEach(version -> version.firstReleaseUntilNs = timeNs);
    }
    if (isAtSecondLevel) {
      inheritFields(change.rules().declarations().values());
    }
    for (EventDeclaration event : change.rules().declarations().values()) {
      List<EventSchema.Field> fields = event.schema().fields();
      declared.put(event.name(), event);
      commonFields.computeIfAbsent(event.name(), _ -> new HashSet<>(fields)).retainAll(fields);
    }
    Set<String> removed =
        new HashSet<>(Objects.requireNonNullElse(change.removed(), current.keySet()));
    removed.addAll(change.removed() == null ? suspended.keySet() : Set.of());
    for (Rule rule : change.rules().rules()) {
      removed.remove(rule.name());
      if (suspended.replace(rule.name(), rule) == null) {
        take(rule, change).infoFromNs.put(timeNs, rule.info());
      }
    }
    suspendAndResume(change, removed);
    change.retired().forEach(index -> versions.get(index).stopAt(timeNs));
    for (String name : removed) {
      current.remove(name);
      versionsByName.getOrDefault(name, List.of()).forEach(version -> version.removeAt(timeNs));
    }
    change.earlyStopsNs().forEach((index, stopNs) -> versions.get(index).stopAt(stopNs));
    draining.removeIf(version -> version.untilNs != Long.MAX_VALUE);
    if (change.placesByOwnKey()) {
      place(versions.subList(firstNew, versions.size()));
    }
    connect(timeNs);
    changes++;
  }

  /**
   * Events of one spelling get the same records. So a new one can count on no more than the others
   * could, and none on a field that one of them has given up.
   */
  private void inheritFields(Collection<EventDeclaration> events) {
    Map<String, List<EventDeclaration>> editedBySpelling =
        events.stream()
            .filter(event -> !event.equals(declared.get(event.name())))
            .collect(Collectors.groupingBy(EventDeclaration::spelling));
    Map<String, Set<EventSchema.Field>> unsure = new HashMap<>();
    for (EventDeclaration known : declared.values()) {
      for (EventDeclaration edited : editedBySpelling.getOrDefault(known.spelling(), List.of())) {
        EventDeclaration before = declared.get(edited.name());
        if (before == null) {
          Set<Member> sent = Member.allOf(known.without(addedFieldsOf(known)));
          addFields(edited, member -> !sent.contains(member), unsure);
        } else {
          Set<Member> givenUp = Member.allOf(before.without(keptFields(before, edited)));
          addFields(known, givenUp::contains, unsure);
        }
      }
    }
    events.forEach(event ->
        commonFields.computeIfAbsent(event.name(), _ -> new HashSet<>(event.schema().fields())));
    unsure.forEach(
        (event, fields) -> Objects.requireNonNull(commonFields.get(event)).removeAll(fields));
  }

  /** A field as JSON has it. */
  private record Member(String spelling, FieldType type, boolean isOptional) {
    static Member of(EventDeclaration event, EventSchema.Field field) {
      int index = event.schema().indexOf(field.name());
      return new Member(event.spelling(index), field.type(), event.schema().isOptional(index));
    }

    static Set<Member> allOf(EventDeclaration event) {
      return event.schema().declaredFields().stream()
          .map(field -> of(event, field))
          .collect(Collectors.toSet());
    }
  }

  private static Set<String> keptFields(EventDeclaration before, EventDeclaration after) {
    return before.schema().declaredFields().stream()
        .filter(after.schema().fields()::contains)
        .filter(field -> Member.of(before, field).isOptional == Member.of(after, field).isOptional)
        .map(EventSchema.Field::name)
        .collect(Collectors.toSet());
  }

  private static void addFields(
      EventDeclaration event,
      Predicate<Member> isChosen,
      Map<String, Set<EventSchema.Field>> byEvent) {
    event.schema().declaredFields().stream()
        .filter(field -> isChosen.test(Member.of(event, field)))
        .forEach(byEvent.computeIfAbsent(event.name(), _ -> new HashSet<>())::add);
  }

  private void place(List<VersionHistory> started) {
    if (started.stream().anyMatch(version -> version.latest.parameters().size() > 1)) {
      OwnKeys ownKeys = new OwnKeys(current.values().stream().map(each -> each.latest).toList());
      started.forEach(version -> version.ownParameter = ownKeys.of(version.latest));
    }
  }

  /** A suspended rule runs as if it had been removed, and a resumed one as if it were new. */
  private void suspendAndResume(AppliedRules change, Set<String> removed) {
    suspended.keySet().removeAll(removed);
    for (Rule rule : List.copyOf(suspended.values())) {
      if (!change.suspended().containsKey(rule.name())) {
        suspended.remove(rule.name());
        take(rule, change).infoFromNs.put(change.fromNs(), rule.info());
      }
    }
    change
        .suspended()
        .forEach((name, reason) -> {
          VersionHistory version = current.get(name);
          if (version != null && removed.add(name)) {
            suspended.put(name, version.latest);
            version.suspension = reason;
            versionsByName.getOrDefault(name, List.of()).stream()
                .filter(running -> running.untilNs == Long.MAX_VALUE)
                .forEach(running -> running.endsBySuspension = true);
          }
        });
  }

  /** Compiles every version, by index, and gives each event type its routes. */
  List<RuleVersion> finish() {
    versions.forEach(version -> version.secondLevelFromNs = secondLevelFromNs);
    List<RuleVersion> compiled = versions.stream().map(RuleVersion::new).toList();
    List<List<Route>> routesByType = new ArrayList<>();
    types.forEach(_ -> routesByType.add(new ArrayList<>()));
    for (RuleVersion version : compiled) {
      Stream.concat(version.routes().stream(), version.arrivals().stream())
          .distinct()
          .forEach(route -> routesByType.get(route.type().index()).add(route));
    }
    types.forEach(type -> type.connect(routesByType.get(type.index())));
    return compiled;
  }

  /** Returns the version that runs a rule's text from this change on. */
  private VersionHistory take(Rule rule, AppliedRules change) {
    VersionHistory version = current.get(rule.name());
    if (version == null) {
      return add(rule, change);
    }
    RuleChange.Kind kind = kindOf(version, rule, change);
    if (kind == RuleChange.Kind.CHANGED) {
      version.drainFromNs = change.fromNs();
      draining.add(version);
      VersionHistory successor = add(rule, change);
      Rule last = version.texts.lastEntry().getValue();
      if (!successor.pastGapTypes.isEmpty() && InheritedLookups.arePossible(last, rule)) {
        version.heir = successor.index;
        successor.forebear = version.index;
      }
      draining.stream()
          .filter(old -> old.latest.name().equals(rule.name()))
          .forEach(old -> old.successors.put(change.fromNs(), successor));
      return successor;
    } else if (kind == RuleChange.Kind.ADJUSTED) {
      version.adjust(change.fromNs(), rule);
    }
    version.latest = rule;
    return version;
  }

  private static RuleChange.Kind kindOf(VersionHistory version, Rule rule, AppliedRules change) {
    if (change.adjusts()) {
      RuleChange.Kind kind = RuleChange.kindOf(version.latest, rule);
      boolean fits =
          Lengthening.between(version.latest, rule).isEmpty()
              || (change.lengthens() && version.hasRoomFor(rule));
      return fits ? kind : RuleChange.Kind.CHANGED;
    }
    return RuleKey.of(rule) == version.key ? RuleChange.Kind.UNCHANGED : RuleChange.Kind.CHANGED;
  }

  private VersionHistory add(Rule rule, AppliedRules change) {
    Set<String> past = AppliedRules.eventsWithAPast(rule, change.pastTypes());
    VersionHistory version =
        new VersionHistory(versions.size(), RuleKey.of(rule), rule, change, past, declared);
    versions.add(version);
    versionsByName.computeIfAbsent(rule.name(), _ -> new ArrayList<>()).add(version);
    current.put(rule.name(), version);
    return version;
  }

  private void connect(long timeNs) {
    Map<Users, List<VersionHistory>> users = new HashMap<>();
    for (VersionHistory version : current.values()) {
      for (String event : version.latest.eventNames()) {
        users.computeIfAbsent(usersOf(event, version), _ -> new ArrayList<>()).add(version);
      }
    }
    Map<Users, RoutedType> typeByUsers = new HashMap<>();
    Function<Users, RoutedType> typeOf =
        some ->
            typeFor(
                Objects.requireNonNull(declared.get(some.event)),
                users.getOrDefault(some, List.of()));
    for (String event : declared.keySet()) {
      RoutedType type = typeByUsers.computeIfAbsent(new Users(event, TeamNames.NONE), typeOf);
      NavigableMap<Integer, RoutedType> byChange =
          inForce.computeIfAbsent(event, _ -> new TreeMap<>());
      if (byChange.isEmpty() || byChange.lastEntry().getValue().index() != type.index()) {
        byChange.put(changes, type);
      }
    }
    // The indexes of types must not depend on the order of a hash map.
    users.keySet().stream()
        .sorted(Comparator.comparing(Users::event).thenComparing(Users::team))
        .forEach(some -> typeByUsers.computeIfAbsent(some, typeOf));
    for (VersionHistory version : current.values()) {
      version.connect(
          event -> Objects.requireNonNull(typeByUsers.get(usersOf(event, version))),
          this::joined,
          timeNs,
          isAtSecondLevel);
    }
    for (VersionHistory version : draining) {
      Map<String, RoutedType> present = version.presentTypes();
      version.connect(
          event ->
              typeFor(Objects.requireNonNull(present.get(event)).declaration(), List.of(version)),
          this::joined,
          timeNs,
          isAtSecondLevel);
    }
  }

  private Users usersOf(String event, VersionHistory version) {
    return new Users(
        event, isAtSecondLevel ? TeamNames.teamOf(version.latest.name()) : TeamNames.NONE);
  }

  /** Adds a type that no source sends, and that is not found by its name. */
  private RoutedType joined(RoutedType own, List<EventSchema.Field> lookedUp) {
    types.add(
        new RoutedType(
            types.size(), own.declaration().followedBy(lookedUp), own.dispensableFields()));
    return types.getLast();
  }

  /** For each event that has any, the fields of its last declaration that an earlier one lacked. */
  Map<String, List<String>> addedFields() {
    Map<String, List<String>> added = new TreeMap<>();
    declared.forEach((name, event) -> added.put(name, List.copyOf(addedFieldsOf(event))));
    added.values().removeIf(List::isEmpty);
    return added;
  }

  private Set<String> addedFieldsOf(EventDeclaration event) {
    Set<String> added = new TreeSet<>(addedFields.apply(event.name()));
    added.removeIf(field -> event.schema().indexOf(field) < 0);
    for (EventSchema.Field field : event.schema().fields()) {
      if (!field.isPresence()
          && !Objects.requireNonNull(commonFields.get(event.name())).contains(field)) {
        added.add(field.name());
      }
    }
    return added;
  }

  private RoutedType typeFor(EventDeclaration event, Collection<VersionHistory> users) {
    Set<String> dispensable = addedFieldsOf(event);
    if (!dispensable.isEmpty()) {
      users.forEach(
          version -> dispensable.removeAll(version.fieldsUsed(event.name(), isAtSecondLevel)));
    }
    List<RoutedType> named = typesByName.computeIfAbsent(event.name(), _ -> new ArrayList<>());
    for (RoutedType type : named) {
      if (type.declaration().equals(event) && type.dispensableFields().equals(dispensable)) {
        return type;
      }
    }
    RoutedType type = new RoutedType(types.size(), event, dispensable);
    types.add(type);
    named.add(type);
    return type;
  }
}
