package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.HandoverSteps;
import io.slicewatch.rules.ast.Expr;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.program.Condition;
import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.EventSchema.Field;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Where one rule's look-ups find the fields of one declared type, and where they put their own. */
final class JoinLayout {
  /**
   * One trigger of the event.
   *
   * @param places by parameter, the cell that binds it, or -1
   * @param writes whether it can change an instance or a window
   */
  @SuppressWarnings("ArrayRecordComponent")
  record BoundCells(int[] places, boolean writes) {
    /** The binding, without the parameters whose cells have no value. */
    Binding binding(byte[][] cells) {
      ByteWriter keys = new ByteWriter(64);
      int mask = 0;
      for (int parameter = 0; parameter < places.length; parameter++) {
        byte[] key = places[parameter] < 0 ? Cells.MISSING : cells[places[parameter]];
        mask |= Cells.isValue(key) ? 1 << parameter : 0;
        keys.writeRaw(key, 0, key.length);
      }
      return new Binding(mask, keys.toArray());
    }
  }

  final RoutedType type;
  final List<String> cellNames;
  final List<BoundCells> triggers = new ArrayList<>();

  /** The cells that the rule's steps get after the event's own fields. */
  final int[] lookedUp;

  /** As bits, the rule's look-ups that give this event fields, and those that take its fields. */
  final int asks;

  final int answers;

  private final Route[] inputs;
  private final @Nullable Condition condition;

  /** By cell, the index of the event's own field, or -1. */
  private final int[] ownFields;

  private final List<Field> lookedUpFields;
  private final int[] usedFields;
  private final int[] offsets;

  JoinLayout(RuleVersion version, RoutedType type) {
    Rule rule = version.written();
    Expr test = type.declaration().condition();
    this.type = type;
    this.inputs =
        version.arrivals().stream()
            .filter(input -> input.type().index() == type.index())
            .toArray(Route[]::new);
    this.condition = test == null ? null : new Condition(test, type.declaration());
    this.cellNames = cellNames(rule, type.name());
    this.ownFields = cellNames.stream().mapToInt(type.schema()::indexOf).toArray();
    this.lookedUpFields = rule.lookedUpFields(type.name());
    this.lookedUp = lookedUpFields.stream().map(Field::name).mapToInt(cellNames::indexOf).toArray();
    this.usedFields =
        rule.fieldsUsed(type.name()).stream()
            .mapToInt(type.schema()::indexOf)
            .filter(field -> field >= 0)
            .toArray();
    this.offsets = new int[type.fieldTypes().length];
    this.asks = bitsOf(rule, lookup -> lookup.event().equals(type.name()));
    this.answers = bitsOf(rule, lookup -> lookup.origin().equals(type.name()));
    for (Trigger trigger : rule.triggers()) {
      if (trigger.event().equals(type.name())) {
        int[] places =
            rule.parameters().stream()
                .mapToInt(
                    name -> cellNames.indexOf(trigger.fieldByParameter().getOrDefault(name, "")))
                .toArray();
        triggers.add(
            new BoundCells(
                places, rule.feedsWindow(trigger) || HandoverSteps.changes(rule, trigger)));
      }
    }
  }

  private static int bitsOf(Rule rule, Predicate<Lookup> test) {
    return IntStream.range(0, rule.lookups().size())
        .filter(i -> test.test(rule.lookups().get(i)))
        .map(i -> 1 << i)
        .sum();
  }

  /** The fields of an event that a rule binds, or that its look-ups read or write. */
  static List<String> cellNames(Rule rule, String event) {
    Set<String> names = new TreeSet<>();
    rule.triggers().stream()
        .filter(trigger -> trigger.event().equals(event))
        .forEach(trigger -> names.addAll(trigger.fieldByParameter().values()));
    for (Lookup lookup : rule.lookups()) {
      boolean asks = lookup.event().equals(event);
      if (asks || lookup.origin().equals(event)) {
        names.addAll(lookup.by());
        lookup.taken().forEach(taken -> names.add(asks ? taken.as().name() : taken.from()));
      }
    }
    return List.copyOf(names);
  }

  /** Whether some cells are all fields of the event itself, so that no look-up changes them. */
  boolean areOwn(int[] cells) {
    return Arrays.stream(cells).allMatch(cell -> ownFields[cell] >= 0);
  }

  /** Returns the input through which the rule gets an event, if it does. */
  @Nullable Route inputOf(EventBlock block, int event, Frame scratch) {
    long timeNs = block.timeNs(event);
    int flags = block.flags(event);
    for (Route input : inputs) {
      if (block.bearsOn(input, event)
          || ((flags & EventBlock.LATE) != 0
              && input.takesLateNews(timeNs, block.originalTimeNs(event)))) {
        return flags == 0
                && condition != null
                && condition.rejects(block.bytes(event), block.offset(event), scratch)
            ? null
            : input;
      }
    }
    return null;
  }

  /** Copies an event's own cells. The others are missing, until they are looked up. */
  JoinedEvent read(Route input, EventBlock block, int event, Sources sources) {
    byte[] bytes = block.bytes(event);
    int end = type.locateFields(bytes, block.offset(event), block.flags(event) != 0, offsets);
    byte[][] cells = new byte[ownFields.length][];
    for (int cell = 0; cell < cells.length; cell++) {
      int field = ownFields[cell];
      if (field < 0 || offsets[field] < 0) {
        cells[cell] = field < 0 ? Cells.MISSING : Cells.UNKNOWN;
      } else {
        int at = offsets[field];
        cells[cell] =
            Arrays.copyOfRange(bytes, at, at + Values.length(type.fieldTypes()[field], bytes, at));
      }
    }
    JoinedEvent joined =
        new JoinedEvent(this, input, block, event, sources, cells, end - block.offset(event));
    for (int field : usedFields) {
      joined.largest =
          Math.max(joined.largest, size(type.fieldTypes()[field], bytes, offsets[field]));
    }
    return joined;
  }

  /** The size of the largest number that the rule's steps get of some cells. */
  double largestLookedUp(byte[][] cells) {
    return IntStream.range(0, lookedUp.length)
        .filter(i -> Cells.isValue(cells[lookedUp[i]]))
        .mapToDouble(i -> size(lookedUpFields.get(i).type(), cells[lookedUp[i]], 0))
        .reduce(0, Math::max);
  }

  private static double size(FieldType field, byte[] bytes, int offset) {
    return offset >= 0 && (field == FieldType.INT || field == FieldType.DECIMAL)
        ? OverflowRisk.size(Varints.readSigned(bytes, offset), field)
        : 0;
  }

  /**
   * Encodes an event as its joined type, followed by any trace ID. Returns null if the rule's steps
   * do not get it.
   */
  byte @Nullable [] encode(JoinedEvent joined, EventBlock block) {
    if (triggers.isEmpty() || !block.bearsOn(joined.input, joined.index)) {
      return null;
    }
    int traceOffset = block.traceOffset(joined.index);
    int length = joined.ownBytes + (traceOffset < 0 ? 0 : EventBlock.TRACE_ID_BYTES);
    for (int i = 0; i < lookedUp.length; i++) {
      if (!Cells.isValue(joined.cells[lookedUp[i]])) {
        return null;
      }
      length += encoded(joined, i).length;
    }
    byte[] fields = new byte[length];
    System.arraycopy(
        block.bytes(joined.index), block.offset(joined.index), fields, 0, joined.ownBytes);
    int at = joined.ownBytes;
    for (int i = 0; i < lookedUp.length; i++) {
      byte[] cell = encoded(joined, i);
      System.arraycopy(cell, 0, fields, at, cell.length);
      at += cell.length;
    }
    if (traceOffset >= 0) {
      System.arraycopy(block.bytes(joined.index), traceOffset, fields, at, length - at);
    }
    return fields;
  }

  /** A dropped event has only its keys. */
  private byte[] encoded(JoinedEvent joined, int field) {
    return joined.isDropped && lookedUpFields.get(field).type() != FieldType.KEY
        ? Cells.MISSING
        : joined.cells[lookedUp[field]];
  }
}
