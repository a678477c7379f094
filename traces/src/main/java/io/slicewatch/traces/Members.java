package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.wire.Utf8;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One line of a trace, whatever its format, as named slices of UTF-8. A scanner fills it and the
 * decoder reads it. Members are numbered in the order that they came.
 */
final class Members {
  /** What a value was written as. */
  enum Kind {
    STRING,
    /** A JSON number of digits alone, or with a minus. */
    WHOLE,
    /** A JSON number with a point or an exponent. */
    FRACTION,
    TRUE,
    FALSE,
    NULL,
    OBJECT,
    ARRAY,
    /** A string with half of a surrogate pair. */
    BROKEN,
    /** A cell of a table, which has no type of its own. */
    CELL
  }

  /** One item of the array that a member is. */
  record Item(int array, JsonNode value) {}

  static final int ABSENT = -1;
  private static final Kind[] KINDS = Kind.values();
  private static final int REPEATED = -2;
  private static final int SHOWN_BYTES = 60;
  private static final int MAX_MEMBERS = 1 << 16;
  private static final Pattern EMPTY_ARRAY = Pattern.compile("\\[\\s*]");
  private static final byte[] PARTIAL = UnknownValue.PARTIAL.getBytes(UTF_8);

  /** Holds the values. */
  byte[] bytes = {};

  /** Holds the names. */
  byte[] nameBytes = {};

  int count;

  /** How many members have a value, and a name that is not reserved. */
  int values;

  /** Whether any declared name has dots, so that nested objects matter. */
  final boolean hasPaths;

  int[] starts = new int[16];
  int[] ends = new int[16];
  private byte[] kinds = new byte[16];
  private int[] nameStarts = new int[16];
  private int[] nameEnds = new int[16];
  private int[] ids = new int[16];
  private final NameTable names;
  private final int reservedCount;
  private final boolean isChange;
  private final int[] memberById;
  private final BitSet parents;
  private final int[][] parentsById;
  private final @Nullable MemberPart[] parts;

  /** How deep in nested objects the member with each name lies, if it is in one. */
  private final int[] depthById;

  /** The members that are an {@link UnknownValue}, and have a declared name or lead to one. */
  private final BitSet unknown = new BitSet();

  /** The numbers of the names of the objects that are {@link UnknownValue#PARTIAL}. */
  private final BitSet partialIds = new BitSet();

  /** Whether an optional member was looked for in such an object, and was not there. */
  private boolean lacksUnsent;

  /** The members that are no objects, and whose content has been added as if they were. */
  private final BitSet opened = new BitSet();

  /** The item that is being read as an event, and the first member that may have come from it. */
  private @Nullable Item item;

  private int firstOfItem;

  /** The array in which parts are appended, if {@link #bytes} is still that, and their end. */
  private byte[] withParts = {};

  private int partsEnd;

  private byte[] path = new byte[64];
  private @Nullable GeneralJson general;

  Members(Declarations declared) {
    this.names = declared.members;
    this.reservedCount = declared.reservedCount;
    this.isChange = Boolean.TRUE.equals(declared.options().isDebezium());
    this.memberById = new int[names.size()];
    this.parents = declared.parents;
    this.parentsById = declared.parentsById;
    this.parts = declared.parts;
    this.hasPaths = !parents.isEmpty();
    this.depthById = new int[names.size()];
    Arrays.fill(memberById, ABSENT);
  }

  void reset(byte[] nameBytes, byte[] bytes) {
    for (int member = 0; member < count; member++) {
      if (ids[member] >= 0) {
        memberById[ids[member]] = ABSENT;
      }
    }
    for (int member = 0; hasPaths && member < count; member++) {
      if (ids[member] >= 0) {
        depthById[ids[member]] = 0;
      }
    }
    unknown.clear();
    opened.clear();
    partialIds.clear();
    lacksUnsent = false;
    item = null;
    this.count = 0;
    this.values = 0;
    this.nameBytes = nameBytes;
    this.bytes = bytes;
  }

  /** The reader for what {@link JsonScanner} leaves. Jackson is loaded only once it is needed. */
  GeneralJson general() {
    general = general != null ? general : new GeneralJson(this);
    return general;
  }

  /**
   * Copies all names and values to a new array, which has only padding after them, and returns it.
   */
  byte[] copyOut() {
    ByteArrayOutputStream copy = new ByteArrayOutputStream();
    for (int member = 0; member < count; member++) {
      int nameStart = copy.size();
      copy.write(nameBytes, nameStarts[member], nameEnds[member] - nameStarts[member]);
      int start = copy.size();
      copy.write(bytes, starts[member], ends[member] - starts[member]);
      nameStarts[member] = nameStart;
      nameEnds[member] = start;
      starts[member] = start;
      ends[member] = copy.size();
    }
    bytes = Arrays.copyOf(copy.toByteArray(), copy.size() + Pieces.PADDING);
    nameBytes = bytes;
    return bytes;
  }

  /** The number of a name that is declared or reserved, or -1. */
  int idOf(int nameStart, int nameEnd) {
    return names.find(nameBytes, nameStart, nameEnd);
  }

  void add(int id, int nameStart, int nameEnd, Kind kind, int start, int end) {
    if (count == kinds.length) {
      grow();
    }
    ids[count] = id;
    nameStarts[count] = nameStart;
    nameEnds[count] = nameEnd;
    kinds[count] = (byte) kind.ordinal();
    starts[count] = start;
    ends[count] = end;
    if (id >= 0) {
      memberById[id] = memberById[id] == ABSENT ? count : REPEATED;
    }
    if (kind == Kind.ARRAY && id >= 0 && UnknownValue.isAt(bytes, start, end)) {
      unknown.set(count);
    }
    count++;
    values += kind == Kind.NULL || (kind == Kind.CELL && start == end) || isReserved(id) ? 0 : 1;
  }

  /** Whether a declared name leads into the object with this name. */
  boolean isParent(int id) {
    return id >= 0 && parents.get(id);
  }

  /** The number of the path to a member of a nested object, or -1. It notes a partial object. */
  int idInside(int parent, int nameStart, int nameEnd) {
    if (Arrays.equals(nameBytes, nameStart, nameEnd, PARTIAL, 0, PARTIAL.length)) {
      partialIds.set(parent);
    }
    byte[] prefix = names.utf8(parent);
    int length = prefix.length + 1 + nameEnd - nameStart;
    path = length > path.length ? new byte[length] : path;
    System.arraycopy(prefix, 0, path, 0, prefix.length);
    path[prefix.length] = '.';
    System.arraycopy(nameBytes, nameStart, path, prefix.length + 1, nameEnd - nameStart);
    return names.find(path, 0, length);
  }

  /**
   * Adds a member of a nested object, after all of the line's own. Of two that have the same path,
   * as {@code "a.b"} and {@code b} inside {@code a} do, the one that is less deep counts.
   */
  void addNested(int id, int depth, Kind kind, int start, int end) {
    if (memberById[id] == ABSENT || depth <= depthById[id]) {
      memberById[id] = depth < depthById[id] ? ABSENT : memberById[id];
      depthById[id] = depth;
      add(id, 0, 0, kind, start, end);
    }
  }

  boolean isReserved(int id) {
    return id >= 0 && id < reservedCount;
  }

  private void grow() {
    if (count >= MAX_MEMBERS) {
      throw new TraceException("this record has over " + MAX_MEMBERS + " members");
    }
    kinds = Arrays.copyOf(kinds, 2 * count);
    starts = Arrays.copyOf(starts, 2 * count);
    ends = Arrays.copyOf(ends, 2 * count);
    nameStarts = Arrays.copyOf(nameStarts, 2 * count);
    nameEnds = Arrays.copyOf(nameEnds, 2 * count);
    ids = Arrays.copyOf(ids, 2 * count);
  }

  /**
   * The member with a name, or {@link #ABSENT}. This may move {@link #bytes}.
   *
   * @throws TraceException if the line may have it, but it cannot be read
   */
  int find(int id) {
    if (id == Declarations.NONE) {
      return ABSENT;
    }
    MemberPart part = memberById[id] == ABSENT ? parts[id] : null;
    if (part != null) {
      int whole = find(part.wholeId());
      if (hasValue(whole) || part instanceof MemberPart.OfItem) {
        return part.take(this, whole, id);
      } else if (part instanceof MemberPart.Like) {
        return ABSENT;
      }
    }
    for (int i = 0; hasPaths && memberById[id] == ABSENT && i < parentsById[id].length; i++) {
      open(givenOnce(parentsById[id][i]), id);
    }
    return givenOnce(id);
  }

  /** Does as {@link #find}, for a member whose absence means something, and so must be certain. */
  int findOptional(int id) {
    int member = find(id);
    if (member != ABSENT || partialIds.isEmpty()) {
      return member;
    } else if (parts[id] != null) {
      var _ = findOptional(parts[id].wholeId());
      return ABSENT;
    }
    int innermost = Declarations.NONE;
    for (int parent : parentsById[id]) {
      innermost = memberById[parent] == ABSENT ? innermost : parent;
    }
    if (innermost != Declarations.NONE && partialIds.get(innermost)) {
      lacksUnsent = true;
      throw new TraceException(
          1,
          names.name(id),
          "was not sent, so it may have a value. Is it generated, excluded or misspelt, or is the old row not logged? If its table lacks it, give --assume "
              + Assumption.ALL_COLUMNS);
    }
    return ABSENT;
  }

  /** Whether the text that a pattern is for is there, and does not fit it. */
  boolean surelyMisfits(int id) {
    try {
      return find(id) == ABSENT && hasValue(find(requireNonNull(parts[id]).wholeId()));
    } catch (TraceException unreadable) {
      return false;
    }
  }

  /** Whether the text that a pattern is for is there, and fits it. */
  boolean surelyFits(int id) {
    try {
      return find(id) != ABSENT;
    } catch (TraceException unreadable) {
      return false;
    }
  }

  /** Adds a member whose value was part of another's, and returns it. This moves {@link #bytes}. */
  @SuppressWarnings("ReferenceEquality") // It asks whose the array is, and not what it holds.
  int addPart(int id, Kind kind, String value) {
    int start = bytes == withParts ? partsEnd : copyOut().length - Pieces.PADDING;
    int room = start + 3 * value.length() + Pieces.PADDING;
    bytes = room > bytes.length ? Arrays.copyOf(bytes, room + room / 2) : bytes;
    nameBytes = bytes;
    withParts = bytes;
    int end = Utf8.encode(value, bytes, start, bytes.length);
    partsEnd = Math.max(start, end);
    int before = values;
    add(id, 0, 0, end < 0 ? Kind.BROKEN : kind, start, Math.max(start, end));
    values = before;
    return count - 1;
  }

  @Nullable Item item() {
    return item;
  }

  /** Forgets the members that were taken from the last item, and turns to another or to none. */
  void turnTo(@Nullable Item next) {
    for (int member = 0; item == null && next != null && member < count; member++) {
      if (isOfItem(ids[member])) {
        throw new TraceException(1, name(member), "is a member of its own, and also an item's");
      }
    }
    firstOfItem = item == null ? count : firstOfItem;
    item = next;
    for (int member = firstOfItem; member < count; member++) {
      if (isOfItem(ids[member])) {
        memberById[ids[member]] = ABSENT;
        ids[member] = Declarations.NONE;
      }
    }
    while (count > firstOfItem && ids[count - 1] == Declarations.NONE) {
      unknown.clear(--count);
    }
  }

  private boolean isOfItem(int id) {
    MemberPart part = id < 0 ? null : parts[id];
    return part != null && (part instanceof MemberPart.OfItem || isOfItem(part.wholeId()));
  }

  /** The name of the member that a pattern is for, or else the name itself. */
  int withoutPattern(int id) {
    return parts[id] instanceof MemberPart.Like like ? like.wholeId() : id;
  }

  private int givenOnce(int id) {
    if (memberById[id] == REPEATED) {
      throw new TraceException(1, names.name(id), "is given twice");
    }
    return memberById[id];
  }

  /** Adds the members of a JSON object that is written in a string or a cell. */
  private void open(int parent, int wantedId) {
    if (!hasValue(parent) || kind(parent) == Kind.OBJECT || opened.get(parent)) {
      return;
    }
    boolean isOpen =
        switch (kind(parent)) {
          case STRING, CELL -> general().readInside(parent, depthById[ids[parent]] + 1);
          // Some languages write an empty map so.
          case ARRAY -> EMPTY_ARRAY.matcher(text(parent)).matches();
          default -> false;
        };
    if (!isOpen) {
      throw new TraceException(
          1,
          names.name(wantedId),
          "cannot be read, since '%s' is %s. Dots lead only into an object, or a string that holds one as JSON"
              .formatted(name(parent), shown(parent)));
    }
    opened.set(parent);
  }

  /**
   * Whether a path that could not be read leads into a number, or text with nothing of an object.
   */
  boolean leadsIntoPlainValue(int id) {
    return memberById[id] == ABSENT
        && Arrays.stream(parentsById[id])
            .map(parent -> memberById[parent])
            .filter(member -> member >= 0 && hasValue(member))
            .filter(
                member -> !EnumSet.of(Kind.OBJECT, Kind.ARRAY, Kind.BROKEN).contains(kind(member)))
            .mapToObj(this::text)
            .anyMatch(text -> !text.stripLeading().startsWith("{") && !text.contains("{\""));
  }

  /** Whether a name has a value among the members that have been found so far. */
  boolean isGiven(int id) {
    return memberById[id] >= 0 && hasValue(memberById[id]);
  }

  boolean hasUnknown() {
    return lacksUnsent || !unknown.isEmpty();
  }

  /** Whether a member is there, and is neither null nor an empty cell. */
  boolean hasValue(int member) {
    return member != ABSENT
        && kinds[member] != Kind.NULL.ordinal()
        && (kinds[member] != Kind.CELL.ordinal() || starts[member] < ends[member]);
  }

  Kind kind(int member) {
    return KINDS[kinds[member]];
  }

  int id(int member) {
    return ids[member];
  }

  String name(int member) {
    return ids[member] >= 0
        ? names.name(ids[member])
        : new String(nameBytes, nameStarts[member], nameEnds[member] - nameStarts[member], UTF_8);
  }

  String text(int member) {
    return new String(bytes, starts[member], ends[member] - starts[member], UTF_8);
  }

  /** An error that shows a member's value and goes on with {@code problem}. */
  TraceException wrong(int member, String problem) {
    String advice =
        isChange && kind(member) == Kind.FRACTION && text(member).endsWith("0")
            ? ". If its column is text, have the connector send the columns' types, or give --assume "
                + Assumption.NO_NUMERIC_TEXT
            : "";
    return new TraceException(1, name(member), "is " + shown(member) + ", " + problem + advice);
  }

  private String shown(int member) {
    int length = ends[member] - starts[member];
    String text = new String(bytes, starts[member], Math.min(length, SHOWN_BYTES), UTF_8);
    text += length > SHOWN_BYTES ? "..." : "";
    return switch (kind(member)) {
      case STRING, CELL -> RuleText.quote(text);
      case OBJECT -> "an object";
      case ARRAY -> unknown.get(member) ? UnknownValue.DESCRIPTION : "an array";
      case BROKEN -> "a string with half of a surrogate pair";
      default -> text;
    };
  }
}
