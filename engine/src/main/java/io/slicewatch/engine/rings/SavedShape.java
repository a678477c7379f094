package io.slicewatch.engine.rings;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.DigestTerms;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.paths.Families;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RowShape;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shape of some rows outside the rings. It names rules and triggers, and so can be read with no
 * knowledge of how rules were sorted into families.
 *
 * <pre>
 * shape = stamps, numbers, the mask of a row's keys, that of the keys of its narrow parts, and for
 *         each part: its rule's index and key, what a ShapePart has, and the rule's trigger for
 *         each slot
 * </pre>
 */
record SavedShape(int stamps, int numbers, int keyMask, int ownMask, List<Part> parts) {
  /** One rule's instance in each of the rows. Its member means nothing here. */
  @SuppressWarnings("ArrayRecordComponent")
  record Part(int rule, long ruleKey, ShapePart part, int[] triggerBySlot) {}

  /** The same shape in some rings, and for each saved slot, theirs. */
  @SuppressWarnings("ArrayRecordComponent")
  record InRings(RowShape shape, int[] slots) {}

  static SavedShape of(RowRing ring, Program program) {
    List<Part> parts =
        Arrays.stream(ring.parts)
            .map(each ->
                new Part(each.rule, program.rule(each.rule).key(), each.part, each.triggerBySlot))
            .toList();
    return new SavedShape(ring.stamps, ring.numbers, ring.keyMask, ring.ownMask, parts);
  }

  void write(ByteWriter out) {
    out.writeVarint(stamps);
    out.writeVarint(numbers);
    out.writeVarint(keyMask);
    out.writeVarint(ownMask);
    out.writeAll(parts, SavedShape::writePart);
  }

  private static void writePart(Part each, ByteWriter out) {
    ShapePart part = each.part;
    out.writeVarint(each.rule);
    out.writeLong(each.ruleKey);
    out.writeSigned(part.state());
    out.writeSigned(part.opened());
    out.writeSigned(part.openedState());
    out.writeSigned(part.entered());
    out.writeSigned(part.enteredFrom());
    out.writeSigned(part.changed());
    writeInts(out, part.numberByVariable());
    writeInts(out, each.triggerBySlot);
  }

  private static void writeInts(ByteWriter out, int[] ints) {
    out.writeVarint(ints.length);
    Arrays.stream(ints).forEach(out::writeSigned);
  }

  /** Reads a shape for an engine that has its cuts already. */
  static SavedShape read(ByteReader in, EngineCore engine) {
    return new SavedShape(
        in.readCount(),
        in.readCount(),
        in.readCount(),
        in.readCount(),
        in.readAll(each -> readPart(each, engine)));
  }

  private static Part readPart(ByteReader in, EngineCore engine) {
    Program program = engine.program();
    int rule = in.readCount();
    long ruleKey = in.readLong();
    if (rule >= program.rules().size() || program.rule(rule).key() != ruleKey) {
      throw new IllegalArgumentException("a snapshot has rows of a rule that the program lacks");
    }
    int state = (int) in.readSigned();
    int opened = (int) in.readSigned();
    int openedState = (int) in.readSigned();
    int entered = (int) in.readSigned();
    boolean hasTimer = entered >= 0 && RingCuts.of(engine, rule) != RingCuts.STOPPED;
    ShapePart part =
        new ShapePart(
            0,
            state,
            opened,
            openedState,
            entered,
            (int) in.readSigned(),
            (int) in.readSigned(),
            hasTimer ? program.rule(rule).timer(state).durationNs() : 0,
            readInts(in));
    return new Part(rule, ruleKey, part, readInts(in));
  }

  private static int[] readInts(ByteReader in) {
    int[] ints = new int[in.readCount()];
    Arrays.setAll(ints, _ -> (int) in.readSigned());
    return ints;
  }

  /** How many words a {@link RowImage} of this shape has. */
  int words() {
    return 2 * stamps + numbers;
  }

  /** Returns the positions of the row with some keys. {@code scratch} is overwritten. */
  PositionRange positions(Program program, RowKey scratch, byte[] keys, int at) {
    RuleVersion rule = program.rule(parts.getFirst().rule);
    for (int i = 1; rule.fullMask() != keyMask; i++) {
      rule = program.rule(parts.get(i).rule);
    }
    return scratch.positions(program, rule.layout(), keyMask, keys, at);
  }

  /** Returns null if the rules are not all of one family there, or that has too many shapes. */
  @Nullable InRings in(RingStore rings) {
    Families families = rings.families();
    RuleFamily family = families.of(parts.getFirst().rule);
    if (family == null || Integer.bitCount(family.fullMask()) != Integer.bitCount(ownMask)) {
      return null;
    }
    List<ShapePart> own = new ArrayList<>();
    int[] slots = new int[RuleFamily.MOST_SLOTS];
    for (Part each : parts) {
      if (!family.equals(families.of(each.rule)) || rings.cutNs(each.rule) == RingCuts.STOPPED) {
        return null;
      }
      int member = families.member(each.rule);
      own.add(asMember(each.part, member));
      for (int slot = 0; slot < each.triggerBySlot.length; slot++) {
        if (each.triggerBySlot[slot] >= 0) {
          slots[slot] = family.slot(member, each.triggerBySlot[slot]);
        }
      }
    }
    own.sort(Comparator.comparingInt(ShapePart::member));
    RowShape shape = families.shape(family, stamps, numbers, own.toArray(ShapePart[]::new));
    return shape == null ? null : new InRings(shape, slots);
  }

  private static ShapePart asMember(ShapePart part, int member) {
    return new ShapePart(
        member,
        part.state(),
        part.opened(),
        part.openedState(),
        part.entered(),
        part.enteredFrom(),
        part.changed(),
        part.durationNs(),
        part.numberByVariable());
  }

  /**
   * Returns what one part of a row adds to its rule's digest, given the hash of the part's keys.
   */
  long digest(RuleVersion rule, ShapePart part, RowImage row, int keysHash) {
    int[] numberByVariable = part.numberByVariable();
    long hash = 0;
    for (int i = 0; i < numberByVariable.length; i++) {
      int number = numberByVariable[i];
      hash += number < 0 ? rule.variables().initialNumber(i) : row.words[2 * stamps + number];
      hash *= DigestTerms.MIX;
    }
    return DigestTerms.weight(keysHash, hash)
        * DigestTerms.factor(part.state(), row.deadlineNs(part));
  }
}
