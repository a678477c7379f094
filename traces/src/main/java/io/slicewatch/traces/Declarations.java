package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The event types that a trace is read against, as tables. Threads may share one. */
public final class Declarations {
  /** The number of no name, which no line has a member for. */
  static final int NONE = -1;

  /** The event types, as traces spell them. */
  final NameTable events = new NameTable();

  /** The reserved members, and then the fields of all event types, as traces spell them. */
  final NameTable members = new NameTable();

  /** The members that a name with dots leads into, such as {@code a} and {@code a.b} for a.b.c. */
  final BitSet parents = new BitSet();

  /** By member, those that its name leads through, the outermost first. */
  final int[][] parentsById;

  /** By member, how to take it out of another, if it is a part of one. */
  final @Nullable MemberPart[] parts;

  final int event;
  final int time;
  final int trace;

  /** The member that every CloudEvent has. */
  final int specVersion;

  /** Whether types are in the member {@code event}, as in JSON that was written for Slicewatch. */
  final boolean isOwnLayout;

  /** The time by which a line is read if it has none. */
  final long untimedNs;

  final int reservedCount;
  final FieldLayout[] layouts;

  /** By type. Null unless some type of its spelling has a condition or {@code each}. */
  final @Nullable Selector[] selectors;

  private final boolean[] decided = new boolean[MemberMeaning.values().length];
  private final int[] memberByMeaning = new int[MemberMeaning.values().length];
  private final BitSet fields = new BitSet();
  private final BitSet keys = new BitSet();
  private final List<TypeReading> readings;
  private final List<EventSchema> schemas;
  private final Set<String> names;

  /**
   * The types of one spelling form a chain: those with {@code each} last, by name, and then in the
   * order in which they are tried.
   */
  private final int[] firstBySpelling;

  private final int[] nextByType;
  private final TraceOptions options;

  /** Declares types with different names, which events then refer to by their index here. */
  public Declarations(List<EventDeclaration> types, TraceOptions options) {
    this(options, types.stream().map(TypeReading::always).toList(), TypeReading.NEWEST_NS);
  }

  /**
   * Declares types that may share a spelling. A line is read by the first of a name that holds at
   * its time, and whose fields it has. Events refer to the types by their index here.
   */
  public static Declarations of(List<TypeReading> readings, TraceOptions options) {
    return new Declarations(options, readings, TypeReading.NEWEST_NS);
  }

  /** The same types, for input whose lines without a time are to be read as of this one. */
  public Declarations untimedAt(long timeNs) {
    return timeNs == untimedNs ? this : new Declarations(options, readings, timeNs);
  }

  private Declarations(TraceOptions options, List<TypeReading> readings, long untimedNs) {
    this.untimedNs = untimedNs;
    List<EventDeclaration> types = readings.stream().map(TypeReading::type).toList();
    this.readings = readings;
    this.schemas = types.stream().map(EventDeclaration::schema).toList();
    this.names = schemas.stream().map(EventSchema::name).collect(Collectors.toSet());
    this.options = options;
    this.event = members.add(options.eventColumn());
    this.time = members.add(options.timeColumn());
    this.trace = members.add("trace");
    for (MemberMeaning meaning : MemberMeaning.values()) {
      String given = options.columnFor(meaning);
      decided[meaning.ordinal()] = given != null;
      memberByMeaning[meaning.ordinal()] =
          TraceOptions.NO_COLUMN.equals(given)
              ? NONE
              : members.add(given != null ? given : meaning.usualName);
    }
    this.isOwnLayout = options.eventColumn().equals(TraceOptions.DEFAULT.eventColumn());
    this.reservedCount = members.size();
    this.specVersion = members.add("specversion");
    this.layouts = new FieldLayout[types.size()];
    this.selectors = new Selector[types.size()];
    this.firstBySpelling = new int[types.size()];
    this.nextByType = new int[types.size()];
    Arrays.fill(firstBySpelling, Events.UNDECLARED);
    List<Integer> byName =
        IntStream.range(0, types.size())
            .boxed()
            .sorted(
                Comparator.comparing((Integer type) -> types.get(type).items() != null)
                    .thenComparing(type -> types.get(type).name()))
            .toList();
    Set<String> conditional =
        readings.stream()
            .filter(reading ->
                reading.wantedBy().stream()
                    .anyMatch(event -> event.selects() || event.items() != null))
            .map(reading -> reading.type().spelling())
            .collect(Collectors.toSet());
    for (int type : byName.reversed()) {
      int spelling = events.add(spelling(type));
      nextByType[type] = firstBySpelling[spelling];
      firstBySpelling[spelling] = type;
    }
    Map<Integer, MemberPart> found = new HashMap<>();
    readings.stream()
        .flatMap(reading -> Stream.concat(Stream.of(reading.type()), reading.wantedBy().stream()))
        .forEach(type -> MemberPart.note(type, members, found));
    for (int type = 0; type < types.size(); type++) {
      FieldLayout layout = new FieldLayout(types.get(type), members);
      layouts[type] = layout;
      for (int field = 0; field < layout.ids.length; field++) {
        fields.set(layout.ids[field]);
        if (layout.types[field] == FieldType.KEY) {
          keys.set(layout.ids[field]);
        }
      }
      if (conditional.contains(spelling(type))) {
        selectors[type] = new Selector(readings.get(type).wantedBy(), members);
      }
    }
    for (int id = 0; id < members.size(); id++) {
      int dot = members.name(id).lastIndexOf('.');
      for (; dot > 0; dot = members.name(id).lastIndexOf('.', dot - 1)) {
        parents.set(members.add(members.name(id).substring(0, dot)));
      }
    }
    this.parentsById =
        IntStream.range(0, members.size()).mapToObj(this::parentsOf).toArray(int[][]::new);
    this.parts = new MemberPart[members.size()];
    found.forEach((id, part) -> parts[id] = part);
  }

  /** The type and the time are never objects, so {@code event.id} can only be a name of its own. */
  private int[] parentsOf(int id) {
    String name = members.name(id);
    return IntStream.range(1, name.length())
        .filter(at -> name.charAt(at) == '.')
        .map(dot -> members.add(name.substring(0, dot)))
        .filter(parent -> parent != event && parent != time)
        .toArray();
  }

  /** Declares a rule set's types, for a trace in the usual layout. */
  public Declarations(RuleSet rules) {
    this(typesOf(rules), TraceOptions.DEFAULT);
  }

  /** A type that traces spell as rules do. */
  public static EventDeclaration plain(EventSchema schema) {
    List<String> fields = schema.fields().stream().map(EventSchema.Field::declaredName).toList();
    return new EventDeclaration(schema, schema.name(), fields, Set.of(), Set.of(), null);
  }

  /** All the types that a rule set declares. */
  public static List<EventDeclaration> typesOf(RuleSet rules) {
    return List.copyOf(rules.declarations().values());
  }

  public List<EventSchema> schemas() {
    return schemas;
  }

  public boolean hasTypeNamed(String name) {
    return names.contains(name);
  }

  public boolean hasTypeSpelt(String spelling) {
    byte[] utf8 = spelling.getBytes(UTF_8);
    return events.find(utf8, 0, utf8.length) >= 0;
  }

  /** A type's name as traces spell it. */
  public String spelling(int type) {
    return readings.get(type).type().spelling();
  }

  /** The first type to try for a line, or {@link Events#UNDECLARED}. */
  int typeOf(Members line, int name, long timeNs) {
    int spelling = events.find(line.bytes, line.starts[name], line.ends[name]);
    return spelling < 0 ? Events.UNDECLARED : firstAt(firstBySpelling[spelling], timeNs);
  }

  /** The type to try for a line that does not fit this one, or {@link Events#UNDECLARED}. */
  int typeAfter(int type, long timeNs) {
    int next = firstAt(nextByType[type], timeNs);
    return next >= 0 && areNamesakes(type, next) ? next : Events.UNDECLARED;
  }

  /** The first type of the next event that is spelt like this one, or {@link Events#UNDECLARED}. */
  public int eventAfter(int type, long timeNs) {
    int next = type;
    while (next >= 0 && areNamesakes(type, next)) {
      next = firstAt(nextByType[next], timeNs);
    }
    return next;
  }

  private boolean areNamesakes(int type, int other) {
    return schemas.get(type).name().equals(schemas.get(other).name());
  }

  private int firstAt(int first, long timeNs) {
    int type = first;
    while (type >= 0 && !readings.get(type).holdsAt(timeNs)) {
      type = nextByType[type];
    }
    return type;
  }

  public TraceOptions options() {
    return options;
  }

  /** Whether some event type reads a field from the member with this name. */
  boolean isField(int id) {
    return id >= 0 && fields.get(id);
  }

  /** The same for this type and the later ones of its spelling, as they are declared at a time. */
  boolean isFieldOfSpelling(int id, int firstType, long timeNs) {
    if (!isField(id)) {
      return false;
    }
    for (int type = firstType; type >= 0; type = firstAt(nextByType[type], timeNs)) {
      if (Arrays.stream(layouts[type].ids).anyMatch(field -> field == id)) {
        return true;
      }
    }
    return false;
  }

  /** Whether a column holds text, or keys that are to be taken as they are. */
  boolean isExact(int id) {
    return isField(id) && (!keys.get(id) || options.exactKeys());
  }

  /** Whether an option says which member has a meaning, or that none has. */
  boolean isDecided(MemberMeaning meaning) {
    return decided[meaning.ordinal()];
  }

  /** The name that an option gives, or {@link #NONE} if it declines, or else the usual one. */
  int memberFor(MemberMeaning meaning) {
    return memberByMeaning[meaning.ordinal()];
  }
}
