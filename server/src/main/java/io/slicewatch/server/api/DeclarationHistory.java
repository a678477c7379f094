package io.slicewatch.server.api;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.traces.TypeReading;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Works out how one {@link SpellingFamily}'s JSON must be read so that every rule version that can
 * get an event finds its fields.
 *
 * <p>The files in force are not enough. A replaced version keeps its declarations until its last
 * instance ends, a pending change gets events before it is in force, and a backlog is judged by the
 * rules of its own time. So each stretch between two changes has, for each spelling, a list of
 * declarations to try. The first has the fields of all those versions. In the second, those that
 * the files of that time do not require are optional. The third takes any value for them, and logs
 * it for each version whose type it fits.
 */
final class DeclarationHistory {

  /** The time from one {@link SpellingFamily.Step} to the next. */
  private record Stretch(
      long fromNs,
      int fromChange,
      int untilChange,
      SequencedMap<String, EventDeclaration> declared,
      Set<String> listed,
      Predicate<Route> runs) {}

  /** One declaration to try. See {@link TypeReading}. */
  private record Try(EventDeclaration type, List<EventDeclaration> wantedBy) {
    boolean canShareRecordsWith(Try other) {
      return wantedBy.getFirst().canShareRecordsWith(other.wantedBy.getFirst());
    }
  }

  /** By spelling, the declarations to try. They have one name, unless they can share records. */
  private record Choices(Map<String, List<Try>> read, List<Map<String, List<Try>>> outspelt) {}

  private final Program program;
  private final boolean logsAttempts;
  private final UnaryOperator<EventDeclaration> spelt;
  private final List<Stretch> stretches = new ArrayList<>();
  private final List<Choices> choices = new ArrayList<>();

  /**
   * Goes through a program's history.
   *
   * @param pendingNs the time of its last change if that is pending, as nearly as it is known
   * @param isRecent whether an event that is read now may fall on either side of the last change
   * @param logsAttempts whether every node can read {@linkplain EventSchema.Field#attempt those}
   * @param spelt gives a declaration the spellings that the input has
   */
  DeclarationHistory(
      Program program,
      SpellingFamily family,
      long pendingNs,
      boolean isRecent,
      boolean logsAttempts,
      UnaryOperator<EventDeclaration> spelt) {
    this.program = program;
    this.logsAttempts = logsAttempts;
    this.spelt = spelt;
    findStretches(family, pendingNs, isRecent);
    for (Stretch stretch : stretches.reversed()) {
      Choices next = choose(stretch);
      if (!choices.isEmpty()) {
        choices
            .getFirst()
            .read
            .forEach((spelling, later) -> {
              if (!stretch.declared.containsKey(later.getFirst().type.name())) {
                next.read.putIfAbsent(spelling, later);
              }
            });
      }
      choices.addFirst(next);
    }
  }

  /** How lines are read, newest first. */
  List<TypeReading> readings() {
    return join(Choices::read);
  }

  /**
   * The events that a version still needs, but whose spelling has gone to another event. A line is
   * logged under one name, so for these it can only be a gap. Those of one spelling are in
   * different lists.
   */
  static List<List<TypeReading>> outspelt(List<DeclarationHistory> histories) {
    int most =
        histories.stream()
            .flatMap(history -> history.choices.stream())
            .mapToInt(each -> each.outspelt.size())
            .max()
            .orElse(0);
    return IntStream.range(0, most)
        .mapToObj(
            rank -> histories.stream().flatMap(history -> history.outspelt(rank).stream()).toList())
        .toList();
  }

  private List<TypeReading> outspelt(int rank) {
    return join(each -> rank < each.outspelt.size() ? each.outspelt.get(rank) : Map.of());
  }

  /**
   * When a change last gave an event or a field another spelling, or a spelling to another event.
   * It is {@link Long#MIN_VALUE} if none has.
   */
  long respeltNs() {
    for (int i = stretches.size() - 1; i > 0; i--) {
      if (respells(stretches.get(i - 1), stretches.get(i))) {
        return stretches.get(i).fromNs;
      }
    }
    return Long.MIN_VALUE;
  }

  private static boolean respells(Stretch before, Stretch after) {
    Map<String, Set<String>> namesBySpelling =
        before.declared.values().stream()
            .filter(event -> before.listed.contains(event.name()))
            .collect(
                Collectors.groupingBy(
                    EventDeclaration::spelling,
                    Collectors.mapping(EventDeclaration::name, Collectors.toSet())));
    return after.declared.values().stream()
        .filter(event -> after.listed.contains(event.name()))
        .anyMatch(event ->
            !namesBySpelling
                    .getOrDefault(event.spelling(), Set.of(event.name()))
                    .contains(event.name())
                || event.respells(before.declared.getOrDefault(event.name(), event)));
  }

  private void findStretches(SpellingFamily family, long pendingNs, boolean isRecent) {
    List<AppliedRules> history = program.history();
    List<SpellingFamily.Step> steps = family.steps();
    for (int step = 0; step < steps.size(); step++) {
      int i = steps.get(step).change();
      AppliedRules change = history.get(i);
      int next = step + 1 < steps.size() ? steps.get(step + 1).change() : history.size();
      long untilNs = next < history.size() ? history.get(next).fromNs() : Long.MAX_VALUE;
      Predicate<Route> runs =
          route ->
              route.appliesAt(change.fromNs())
                  || (route.fromNs() > change.fromNs() && route.fromNs() < untilNs);
      if (isRecent && i >= history.size() - 2) {
        long beforeNs = history.get(Math.max(0, history.size() - 2)).fromNs();
        runs = route -> route.appliesAt(beforeNs) || route.mayApplyAt(history.getLast().fromNs());
      }
      long fromNs = change.fromNs() == AppliedRules.PENDING ? pendingNs : change.fromNs();
      fromNs = stretches.isEmpty() ? Long.MIN_VALUE : Math.max(fromNs, stretches.getLast().fromNs);
      stretches.add(
          new Stretch(fromNs, i, next, steps.get(step).declared(), steps.get(step).listed(), runs));
    }
  }

  private Choices choose(Stretch stretch) {
    Choices chosen = new Choices(new LinkedHashMap<>(), new ArrayList<>());
    for (EventDeclaration event : stretch.declared.sequencedValues().reversed()) {
      List<RoutedType> running =
          program.typesNamed(event.name()).stream()
              .filter(type -> Arrays.stream(type.routes()).anyMatch(stretch.runs))
              .toList();
      if (stretch.listed.contains(event.name()) || !running.isEmpty()) {
        List<EventDeclaration> wantedBy =
            Stream.concat(Stream.of(event), running.stream().map(RoutedType::declaration))
                .map(spelt)
                .distinct()
                .toList();
        EventDeclaration required =
            event.without(
                program.dispensableFields(event.name(), stretch.fromChange, stretch.untilChange));
        List<Try> tries =
            tries(event, required, running).stream().map(type -> new Try(type, wantedBy)).toList();
        String spelling = tries.getFirst().type.spelling();
        List<Try> others = chosen.read.putIfAbsent(spelling, tries);
        if (others != null && others.stream().allMatch(tries.getFirst()::canShareRecordsWith)) {
          chosen.read.put(spelling, Stream.concat(others.stream(), tries.stream()).toList());
        } else if (others != null && !running.isEmpty()) {
          int rank =
              (int) chosen.outspelt.stream().filter(all -> all.containsKey(spelling)).count();
          if (rank == chosen.outspelt.size()) {
            chosen.outspelt.add(new LinkedHashMap<>());
          }
          chosen.outspelt.get(rank).put(spelling, tries);
        }
      }
    }
    return chosen;
  }

  private List<EventDeclaration> tries(
      EventDeclaration event, EventDeclaration required, List<RoutedType> running) {
    List<EventDeclaration> wholes = running.stream().map(RoutedType::declaration).toList();
    List<EventDeclaration> needs = running.stream().map(DeclarationHistory::required).toList();
    EventDeclaration all = together(event, wholes, true);
    Set<String> unneeded = namesBeyond(together(required, needs, false), event);
    EventDeclaration needed = together(event.without(unneeded), needs, true);
    EventDeclaration least =
        together(required, needs, false).without(namesBeyond(required, needed));
    EventDeclaration noted = notingLeftOut(least, needed);
    List<EventDeclaration> needsAndEvent = Stream.concat(needs.stream(), Stream.of(event)).toList();
    List<EventDeclaration> tries = new ArrayList<>();
    for (EventDeclaration type : List.of(all, optionalBeyond(required, needed), noted)) {
      if (logsAttempts) {
        // A backtest may read a field that no running text does.
        tries.add(withAttempts(notingLeftOut(type, event), needsAndEvent));
      }
      tries.add(logsAttempts ? withAttempts(type, needs) : type);
    }
    // Attempts may make too many fields. Without them, one misfit is a gap for several texts.
    tries.add(noted);
    if (program.history().getLast().fromNs() == AppliedRules.PENDING) {
      // Until a change is in force, what the rules before it took is not refused.
      running.stream()
          .filter(type -> Arrays.stream(type.routes()).anyMatch(DeclarationHistory::isOpen))
          .map(type -> required(type).withSpelling(event.spelling()))
          .forEach(tries::add);
    }
    List<EventDeclaration> fitting =
        tries.stream()
            .map(type -> notingLeftOut(type, event))
            .map(type ->
                wholes.stream()
                    .map(DeclarationHistory::optionalPart)
                    .reduce(type, DeclarationHistory::notingLeftOut))
            .filter(type -> type.schema().fields().size() <= Protocol.MAX_FIELDS)
            .map(type -> type.schema().fields().isEmpty() ? withMark(type) : type)
            .map(spelt)
            .distinct()
            .toList();
    return fitting.isEmpty() ? tries(event, required, List.of()) : fitting;
  }

  private static Set<String> namesBeyond(EventDeclaration some, EventDeclaration type) {
    return type.schema().declaredFields().stream()
        .map(EventSchema.Field::name)
        .filter(name -> some.schema().indexOf(name) < 0)
        .collect(Collectors.toSet());
  }

  /**
   * Adds an {@linkplain EventSchema.Field#attempt attempt} at each field that some text needs, and
   * of which the type has only the presence, or has another type.
   */
  private static EventDeclaration withAttempts(
      EventDeclaration type, List<EventDeclaration> needs) {
    List<String> names =
        type.schema().fields().stream().map(EventSchema.Field::declaredName).toList();
    List<EventSchema.Field> fields = new ArrayList<>(type.schema().fields());
    List<String> spellings = new ArrayList<>(type.fieldSpellings());
    for (EventDeclaration need : needs) {
      for (EventSchema.Field field : need.schema().declaredFields()) {
        int index = names.indexOf(field.name());
        boolean isNumber = field.type() == FieldType.INT || field.type() == FieldType.DECIMAL;
        if (!fields.contains(field)
            && !fields.contains(field.attempt())
            && (isNumber || !type.isSum(index))) {
          fields.add(field.attempt());
          fields.add(EventSchema.Field.presenceOf(field.attempt().name()));
          spellings.addAll(Collections.nCopies(2, type.spelling(index)));
        }
      }
    }
    return type.withFields(fields, spellings, sumsOf(type));
  }

  private static EventDeclaration optionalPart(EventDeclaration event) {
    EventSchema schema = event.schema();
    return event.without(
        schema.declaredFields().stream()
            .map(EventSchema.Field::name)
            .filter(name -> !schema.isOptional(schema.indexOf(name)))
            .collect(Collectors.toSet()));
  }

  /** Makes each field optional that is not among the required ones. */
  private static EventDeclaration optionalBeyond(EventDeclaration required, EventDeclaration type) {
    return withPresences(type, type, name -> required.schema().indexOf(name) < 0);
  }

  /** Records whether a line has each field that is not read, so that none is taken for absent. */
  private static EventDeclaration notingLeftOut(EventDeclaration type, EventDeclaration whole) {
    return withPresences(type, whole, name -> type.schema().indexOf(name) < 0);
  }

  /** Has a type record whether a line has some of a declaration's fields. */
  private static EventDeclaration withPresences(
      EventDeclaration type, EventDeclaration whole, Predicate<String> isChosen) {
    List<EventSchema.Field> fields = new ArrayList<>(type.schema().fields());
    List<String> spellings = new ArrayList<>(type.fieldSpellings());
    Set<String> sums = sumsOf(type);
    for (EventSchema.Field field : whole.schema().declaredFields()) {
      int index = whole.schema().indexOf(field.name());
      if (isChosen.test(field.name())
          && !fields.contains(EventSchema.Field.presenceOf(field.name()))) {
        fields.add(EventSchema.Field.presenceOf(field.name()));
        spellings.add(whole.spelling(index));
        if (whole.isSum(index)) {
          sums.add(field.name());
        }
      }
    }
    return type.withFields(fields, spellings, sums);
  }

  /**
   * Lanes take a schema with no fields for an undeclared event's, so this has one that none reads.
   */
  private static EventDeclaration withMark(EventDeclaration event) {
    return event
        .withFields(List.of(EventSchema.Field.presenceOf("fields")), List.of("fields"), Set.of())
        .withCondition(null);
  }

  /** Leaves out the names of fields that have been taken away. */
  private static Set<String> sumsOf(EventDeclaration type) {
    return type.schema().fields().stream()
        .map(EventSchema.Field::declaredName)
        .filter(type.sums()::contains)
        .collect(Collectors.toCollection(HashSet::new));
  }

  private static boolean isOpen(Route route) {
    return route.appliesAt(TypeReading.NEWEST_NS);
  }

  private static EventDeclaration required(RoutedType type) {
    return type.declaration().without(type.dispensableFields());
  }

  /**
   * Adds to an event the fields that only the others have.
   *
   * @param narrows whether a decimal that another has as an int is read as an int, which suits both
   */
  private static EventDeclaration together(
      EventDeclaration event, List<EventDeclaration> others, boolean narrows) {
    List<EventSchema.Field> fields = new ArrayList<>(event.schema().fields());
    List<String> spellings = new ArrayList<>(event.fieldSpellings());
    Set<String> sums = sumsOf(event);
    for (EventDeclaration other : others.reversed()) {
      for (int i = 0; i < other.schema().fields().size(); i++) {
        EventSchema.Field field = other.schema().fields().get(i);
        int known = new EventSchema(event.name(), fields).indexOf(field.name());
        if (known < 0 && field.isPresence()) {
          // A line that one version can do without the field is taken, as a gap for the others.
          fields.add(field);
          spellings.add(
              spellings.get(new EventSchema(event.name(), fields).indexOf(field.declaredName())));
        } else if (known < 0) {
          fields.add(field);
          spellings.add(other.spelling(i));
          if (other.isSum(i)) {
            sums.add(field.name());
          }
        } else if (narrows
            && field.type() == FieldType.INT
            && fields.get(known).type() == FieldType.DECIMAL) {
          fields.set(known, field);
        }
      }
    }
    return event.withFields(fields, spellings, sums);
  }

  /** Joins the stretches through which a spelling is read alike. */
  private List<TypeReading> join(Function<Choices, Map<String, List<Try>>> part) {
    List<TypeReading> readings = new ArrayList<>();
    Map<String, Long> untilNs = new HashMap<>();
    for (int i = stretches.size() - 1; i >= 0; i--) {
      long fromNs = stretches.get(i).fromNs;
      long endNs = i + 1 < stretches.size() ? stretches.get(i + 1).fromNs : Long.MAX_VALUE;
      Map<String, List<Try>> earlier = i > 0 ? part.apply(choices.get(i - 1)) : Map.of();
      part.apply(choices.get(i))
          .forEach((spelling, tries) -> {
            long lastNs = untilNs.computeIfAbsent(spelling, _ -> endNs);
            if (!tries.equals(earlier.get(spelling))) {
              tries.forEach(
                  each -> readings.add(new TypeReading(each.type, each.wantedBy, fromNs, lastNs)));
              untilNs.remove(spelling);
            }
          });
    }
    return readings;
  }
}
