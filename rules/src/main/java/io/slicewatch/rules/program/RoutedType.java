package io.slicewatch.rules.program;

import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.rules.ast.Window;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One declaration of an event type, and the routes from it to rules. */
public final class RoutedType {
  /** For each field, {@link #decode} has a cell for its value and one for its hash. */
  public static final int FIELD_CELLS = 2;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;

  /** One NUL character, the least int, and a bool that is neither false nor true. */
  private static final byte[] ABSENT_TEXT = {1, 0};

  private static final byte[] ABSENT_KEY = Values.filler(FieldType.KEY);
  private static final byte[] ABSENT_NUMBER = {-1, -1, -1, -1, -1, -1, -1, -1, -1, 1};
  private static final byte[] ABSENT_BOOL = {2};

  private final int index;
  private final EventDeclaration declaration;
  private final Set<String> dispensableFields;
  private final EventSchema schema;
  private final FieldType[] fieldTypes;
  private final int[] presences;
  private Route[] routes = {};
  private Route[] stepRoutes = {};
  private int usedCells;

  /** Whether some route binds each field. */
  private final boolean[] isBound;

  RoutedType(int index, EventDeclaration declaration, Set<String> dispensableFields) {
    this.index = index;
    this.declaration = declaration;
    this.dispensableFields = Set.copyOf(dispensableFields);
    this.schema = declaration.schema();
    this.fieldTypes = schema.types();
    this.presences = IntStream.range(0, fieldTypes.length).map(schema::presenceOf).toArray();
    this.isBound = new boolean[fieldTypes.length];
  }

  /** A type that is in no program, and of which every field is decoded. */
  static RoutedType wholly(EventDeclaration declaration) {
    RoutedType type = new RoutedType(-1, declaration, Set.of());
    type.usedCells = FIELD_CELLS * type.fieldTypes.length;
    return type;
  }

  /** This type with the fields of some windows after its own. It is in no program. */
  RoutedType followedBy(List<Window> windows) {
    return wholly(
        declaration.followedBy(
            windows.stream().flatMap(window -> window.fields().stream()).toList()));
  }

  void connect(List<Route> routes) {
    this.routes = routes.toArray(new Route[0]);
    this.stepRoutes = routes.stream().filter(route -> !route.isInput()).toArray(Route[]::new);
    this.usedCells = FIELD_CELLS * routes.stream().mapToInt(Route::usedFields).max().orElse(0);
    for (Route route : routes) {
      route.boundFields().forEach(field -> isBound[field] = true);
    }
  }

  public int index() {
    return index;
  }

  public String name() {
    return schema.name();
  }

  public EventSchema schema() {
    return schema;
  }

  public EventDeclaration declaration() {
    return declaration;
  }

  /** Whether this event mints the field's value, so that no earlier event names it. */
  public boolean isNewKey(int field) {
    return declaration.isNewKey(field);
  }

  /**
   * Whether an event may lack a field: no rule uses it, and sources may still follow a declaration
   * that did not have it. The event then holds {@link #absent} in its place.
   */
  public boolean isDispensable(int field) {
    return dispensableFields.contains(schema.fields().get(field).name());
  }

  /** The names of the dispensable fields. */
  public Set<String> dispensableFields() {
    return dispensableFields;
  }

  /** The encoded value that stands for a missing field. The caller must not change the array. */
  public byte[] absent(int field) {
    return switch (fieldTypes[field]) {
      case KEY -> ABSENT_KEY;
      case TEXT -> ABSENT_TEXT;
      case INT, DECIMAL -> ABSENT_NUMBER;
      case BOOL -> ABSENT_BOOL;
    };
  }

  /**
   * Whether a field is one that the user declared, and an event has a value for it.
   *
   * @param offsets from {@link #locateFields}
   */
  public boolean hasValue(int field, byte[] bytes, int[] offsets) {
    int presence = presences[field];
    int offset = offsets[field];
    if (offset < 0 || schema.fields().get(field).isPresence()) {
      return false;
    } else if (presence >= 0 && offsets[presence] >= 0) {
      return bytes[offsets[presence]] != 0;
    }
    byte[] absent = absent(field);
    int end = offset + Values.length(fieldTypes[field], bytes, offset);
    return (presence < 0 && !isDispensable(field))
        || !Arrays.equals(bytes, offset, end, absent, 0, absent.length);
  }

  /** The types of the fields, in order. The caller must not change the array. */
  public FieldType[] fieldTypes() {
    return fieldTypes;
  }

  /**
   * The routes, by rule version and then by turn: the order in which to apply them. Empty if no
   * rule names this type. The caller must not change the array.
   */
  public Route[] routes() {
    return routes;
  }

  /** The same without the {@linkplain Route#isInput inputs}. */
  public Route[] stepRoutes() {
    return stepRoutes;
  }

  /** Whether some rule wants, or may turn out to want, an event of this type at this time. */
  public boolean mayApplyAt(long timeNs) {
    for (Route route : routes) {
      if (route.mayApplyAt(timeNs)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Finds where each field of an encoded event starts, and returns the offset after the event.
   *
   * @param keysOnly true for a lost event, which has only its key fields; the others get -1
   * @param offsets receives one offset for each field
   */
  public int locateFields(byte[] bytes, int offset, boolean keysOnly, int[] offsets) {
    for (int field = 0; field < fieldTypes.length; field++) {
      if (keysOnly && fieldTypes[field] != FieldType.KEY) {
        offsets[field] = -1;
      } else {
        offsets[field] = offset;
        offset += Values.length(fieldTypes[field], bytes, offset);
      }
    }
    return offset;
  }

  /**
   * How many cells {@link #decode} needs: those up to the last field that a rule binds or reads.
   */
  public int usedCells() {
    return usedCells;
  }

  /**
   * Reads the fields that rules use into cells, and returns how many of the event's bytes that
   * took. A number or a bool becomes its value. A packed key or a text's UTF-8 becomes its offset
   * in the event, in the high half, and its length.
   *
   * @param keysOnly true for a lost event, which has only its key fields
   * @param hashing gives the hashes of the keys that rules bind, if they are wanted
   */
  public int decode(
      byte[] bytes,
      int offset,
      boolean keysOnly,
      @Nullable Program hashing,
      long[] cells,
      int firstCell) {
    int at = offset;
    for (int cell = 0; cell != usedCells; cell += FIELD_CELLS) {
      FieldType type = fieldTypes[cell >>> 1];
      if (type == FieldType.KEY) {
        int length = Keys.length(bytes, at);
        cells[firstCell + cell] = (long) (at - offset) << Integer.SIZE | length;
        if (hashing != null && isBound[cell >>> 1]) {
          cells[firstCell + cell + 1] = hashing.hashKey(bytes, at, length);
        }
        at += length;
      } else if (!keysOnly) {
        long value = varint(bytes, at);
        at += Varints.size(value);
        if (type == FieldType.TEXT) {
          cells[firstCell + cell] = (long) (at - offset) << Integer.SIZE | value;
          at += (int) value;
        } else {
          cells[firstCell + cell] = number(type, value);
        }
      }
    }
    return at - offset;
  }

  /** Reads an int, a decimal in millionths, or a bool. */
  static long number(FieldType type, byte[] bytes, int at) {
    return number(type, varint(bytes, at));
  }

  private static long number(FieldType type, long varint) {
    return type == FieldType.BOOL ? varint : Varints.unzigzag(varint);
  }

  /** Lengths are too mixed to predict, so this reads a whole word where there is one. */
  private static long varint(byte[] bytes, int at) {
    long word = at <= bytes.length - Long.BYTES ? (long) WORD.get(bytes, at) : HIGH_BITS;
    long ends = ~word & HIGH_BITS;
    return ends == 0
        ? Varints.read(bytes, at)
        : Long.compress(word & (ends ^ (ends - 1)), ~HIGH_BITS);
  }

  @Override
  public String toString() {
    return schema.toString();
  }
}
