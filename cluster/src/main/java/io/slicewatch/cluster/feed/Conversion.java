package io.slicewatch.cluster.feed;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.program.Condition;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.EventSchema.Field;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites events from the fields that their source declared to those that the rules declare.
 *
 * <p>Fields match by name. A key and a text can stand for each other, and an int for a decimal or
 * for the key made of its digits. Any other difference makes the event malformed, unless the field
 * is {@linkplain RoutedType#isDispensable dispensable}.
 */
public final class Conversion {
  private static final long MILLION = 1_000_000;

  final RoutedType type;

  /** Whether events need no rewriting: the rules' fields are the first of the source's. */
  final boolean verbatim;

  private final EventSchema from;
  private final FieldType[] fromTypes;
  private final int[] fromFields;
  private final int[] offsets;
  private final byte[] key = new byte[Keys.MAX_PACKED_BYTES];

  /** By field of the source, that which says whether it is present, or -1. */
  private final int[] fromPresences;

  private final int[] presencesByField;

  /** By field of the rules, the source's {@linkplain Field#attempt attempt} at it, or -1. */
  private final int[] attempts;

  /** By field of the rules, the optional one whose presence it tells, or -1. */
  private final int[] presenceSubjects;

  private final boolean[] isOptional;
  private final boolean[] isWritten;
  private final @Nullable Condition condition;
  private int failedField;

  public Conversion(EventSchema from, RoutedType type) {
    List<Field> fields = type.schema().fields();
    this.type = type;
    this.from = from;
    this.fromTypes = from.types();
    this.fromFields = fields.stream().mapToInt(field -> from.indexOf(field.name())).toArray();
    this.attempts = fields.stream().map(Field::attempt).mapToInt(from.fields()::indexOf).toArray();
    this.offsets = new int[fromTypes.length];
    this.fromPresences = IntStream.range(0, fromTypes.length).map(from::presenceOf).toArray();
    this.presencesByField =
        fields.stream()
            .map(field -> Field.presenceOf(field.name()))
            .mapToInt(from.fields()::indexOf)
            .toArray();
    this.presenceSubjects =
        fields.stream()
            .mapToInt(
                field -> field.isPresence() ? type.schema().indexOf(field.declaredName()) : -1)
            .toArray();
    this.isOptional = new boolean[fields.size()];
    this.isWritten = new boolean[fields.size()];
    IntStream.of(presenceSubjects)
        .filter(field -> field >= 0)
        .forEach(field -> isOptional[field] = true);
    Expr test = type.declaration().condition();
    this.condition = test == null ? null : new Condition(test, type.declaration());
    this.verbatim =
        fields.size() <= fromTypes.length
            && from.fields().subList(0, fields.size()).equals(fields)
            && IntStream.range(0, fields.size())
                .allMatch(field -> isOptional[field] == fromPresences[field] >= 0);
  }

  /** Whether a field that is sent as one type can be read as another, if its value fits. */
  public static boolean converts(FieldType given, FieldType wanted) {
    return given == wanted
        || switch (wanted) {
          case KEY -> given == FieldType.TEXT || given == FieldType.INT;
          case TEXT -> given == FieldType.KEY;
          case DECIMAL -> given == FieldType.INT;
          case INT, BOOL -> false;
        };
  }

  /** Whether every event has each field that the rules need, whatever its values. */
  public boolean alwaysFits() {
    return IntStream.range(0, fromFields.length)
        .allMatch(field ->
            type.isDispensable(field)
                || presenceSubjects[field] >= 0
                || (fromFields[field] < 0
                    ? isOptional[field] && presencesByField[field] < 0
                    : fromTypes[fromFields[field]] == type.fieldTypes()[field]
                        && (isOptional[field] || fromPresences[fromFields[field]] < 0)));
  }

  /** Whether an event, in the rules' layout, fails its declaration's {@code if}. */
  boolean rejects(byte[] bytes, int offset, Frame scratch) {
    return condition != null && condition.rejects(bytes, offset, scratch);
  }

  /** Whether an event with these values is a gap for the rules in force at its time. */
  public boolean refuses(long timeNs, byte[] bytes, int offset, ByteWriter scratch) {
    return type.mayApplyAt(timeNs) && !convert(bytes, offset, false, false, scratch);
  }

  /**
   * Writes an event's fields, or only its keys, in the rules' layout.
   *
   * @param lost whether the source's bytes hold only its key fields
   * @return false if one of the fields is missing or has no value of the declared type
   */
  boolean convert(byte[] bytes, int offset, boolean lost, boolean keysOnly, ByteWriter target) {
    for (int field = 0, at = offset; field < fromTypes.length; field++) {
      boolean present = !lost || fromTypes[field] == FieldType.KEY;
      offsets[field] = present ? at : -1;
      at += present ? Values.length(fromTypes[field], bytes, at) : 0;
    }
    target.clear();
    FieldType[] types = type.fieldTypes();
    for (int field = 0; field < types.length; field++) {
      if (keysOnly && types[field] != FieldType.KEY) {
        continue;
      }
      if (presenceSubjects[field] >= 0) {
        target.writeByte(isWritten[presenceSubjects[field]] ? 1 : 0);
        continue;
      }
      int attempt = attempts[field];
      boolean hasFailed = attempt >= 0 && isAbsent(attempt, bytes);
      int given = attempt < 0 || hasFailed ? fromFields[field] : attempt;
      boolean isAbsent = given < 0 ? !wasLeftOut(field, bytes) : isAbsent(given, bytes);
      isWritten[field] =
          !isAbsent
              && !hasFailed
              && given >= 0
              && offsets[given] >= 0
              && write(fromTypes[given], types[field], bytes, offsets[given], target);
      if (isAbsent && isOptional[field]) {
        byte[] filler = Values.filler(types[field]);
        target.writeRaw(filler, 0, filler.length);
      } else if (!isWritten[field]) {
        if (!type.isDispensable(field)) {
          failedField = field;
          return false;
        }
        target.writeRaw(type.absent(field), 0, type.absent(field).length);
      }
    }
    return true;
  }

  /** Whether the source had a value for a field, but logged only that fact. */
  private boolean wasLeftOut(int field, byte[] bytes) {
    int presence = presencesByField[field];
    return presence >= 0 && offsets[presence] >= 0 && bytes[offsets[presence]] != 0;
  }

  /**
   * Whether the source says that an optional field has no value. A lost key shows it by its filler.
   */
  private boolean isAbsent(int given, byte[] bytes) {
    int presence = fromPresences[given];
    if (presence < 0 || offsets[given] < 0) {
      return false;
    }
    byte[] filler = Values.filler(FieldType.KEY);
    return offsets[presence] >= 0
        ? bytes[offsets[presence]] == 0
        : Arrays.equals(
            bytes,
            offsets[given],
            offsets[given] + Keys.length(bytes, offsets[given]),
            filler,
            0,
            filler.length);
  }

  private boolean write(
      FieldType given, FieldType wanted, byte[] bytes, int at, ByteWriter target) {
    if (!converts(given, wanted)) {
      return false;
    }
    if (given == wanted) {
      target.writeRaw(bytes, at, Values.length(given, bytes, at));
      return true;
    }
    if (given == FieldType.KEY && wanted == FieldType.TEXT) {
      target.writeBytes(Keys.unpack(bytes, at).getBytes(StandardCharsets.UTF_8));
      return true;
    }
    if (given == FieldType.TEXT && wanted == FieldType.KEY) {
      int start = at + Varints.length(bytes, at);
      return writeKey(Keys.pack(bytes, start, (int) Varints.read(bytes, at), key, 0), target);
    }
    long number = Varints.readSigned(bytes, at);
    if (wanted == FieldType.KEY) {
      return writeKey(Keys.pack(Long.toString(number), key, 0), target);
    }
    long limit = Values.MAX_MILLIONTHS / MILLION;
    if (number < -limit || number > limit) {
      return false;
    }
    target.writeSigned(number * MILLION);
    return true;
  }

  private boolean writeKey(int length, ByteWriter target) {
    if (length > 0) {
      target.writeRaw(key, 0, length);
    }
    return length > 0;
  }

  /** The field, in the rules' declaration, at which {@link #convert} last failed. */
  int failedField() {
    return failedField;
  }

  /** Says why a field fails. */
  String describe(int field) {
    Field wanted = type.schema().fields().get(field);
    String name = from.name() + "." + wanted.name();
    if (fromFields[field] < 0) {
      return name + (attempts[field] < 0 ? " is missing" : " is missing, or does not fit its type");
    } else if (fromTypes[fromFields[field]] == wanted.type()) {
      return name + " is left out, and the rules do not declare it as optional";
    }
    return "%s is sent as %s and does not fit the declared %s"
        .formatted(name, fromTypes[fromFields[field]].keyword(), wanted.type().keyword());
  }

  /** The source's fields that the rules do not declare, as {@code type.field}. */
  List<String> undeclaredFields() {
    return from.declaredFields().stream()
        .filter(field -> type.schema().indexOf(field.name()) < 0)
        .map(field -> from.name() + "." + field.name())
        .toList();
  }
}
