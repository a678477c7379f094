package io.slicewatch.engine;

import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.rules.ast.RuleInfo;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.ast.Transition;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.rules.program.Line;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Makes the parts of verdicts.
 *
 * <p>An ID is a hash of the rule version, the binding, the kind and the step: an event, known by
 * its source and sequence number, or a deadline. An instance takes one step for each, so each
 * {@code fail} has its own ID. Nothing else goes in, so the ID does not depend on where the
 * instance lives, on its evidence, or on what a gap held.
 */
public final class Verdicts {
  /** The reason of a violation whose true failure may be another than the one that it shows. */
  public static final String PERHAPS_EARLIER =
      "events may be missing. Whatever they were, this binding had broken the rule by this step,"
          + " but perhaps earlier or in another way";

  /** The reason of the verdict for a step whose arithmetic did not fit. */
  public static final String OVERFLOW = "overflow";

  private static final int SUSPECT_OF = 1;
  private static final int WITHDRAWAL_OF = 2;
  private static final int RESOLUTION_AT = 3;
  private static final int RESOLUTION_AFTER = 4;

  private Verdicts() {}

  /**
   * Turns a would-be violation into its suspect, whose ID follows from the violation's alone.
   *
   * @param reason what could have saved the slice
   * @param gaps the gaps that could have, or none for a race
   */
  public static Verdict suspect(Verdict violation, String reason, List<Verdict.Gap> gaps) {
    return violation.doubted(suspectId(violation.id()), reason, gaps, true);
  }

  /** Returns the ID of a violation's suspect. */
  public static VerdictId suspectId(VerdictId violation) {
    return derivedId(violation, SUSPECT_OF);
  }

  /** Returns the ID that a violation's step has while gaps leave it in doubt. */
  public static VerdictId gapSuspectId(Verdict violation, Binding binding, RuleVersion rule) {
    return id(binding, rule, violation.timeNs(), violation.id().low());
  }

  /** The same for a deadline's violation that has not been made. */
  public static VerdictId gapSuspectId(Binding binding, RuleVersion rule, long deadlineNs) {
    return id(
        binding, rule, deadlineNs, id(Verdict.Kind.VIOLATION, binding, rule, deadlineNs).low());
  }

  /**
   * Makes the verdict that takes back a reported violation. Its ID follows from the violation's
   * alone, so a violation has one withdrawal however many late events could have averted it.
   */
  public static Verdict withdrawal(Verdict violation, String reason, List<Verdict.Gap> gaps) {
    return new Verdict(
        withdrawalId(violation.id()),
        Verdict.Kind.INCONCLUSIVE,
        violation.rule(),
        violation.binding(),
        violation.timeNs(),
        violation.decidedNs(),
        violation.message(),
        violation.evidence(),
        reason,
        gaps,
        false,
        violation.id(),
        0);
  }

  /** Returns the ID that a violation's withdrawal has, or would have. */
  public static VerdictId withdrawalId(VerdictId violation) {
    return derivedId(violation, WITHDRAWAL_OF);
  }

  /** Returns the ID of a resolution, given that of its step. */
  public static VerdictId resolutionId(VerdictId step) {
    return derivedId(step, RESOLUTION_AT);
  }

  /** Returns a resolution's message. A deadline has no route. */
  public static String resolvedBy(@Nullable Route route) {
    return "resolved by " + (route == null ? "a deadline" : route.type().name());
  }

  /** Returns the {@link Verdict#sequence} of an event's violation or resolution. */
  public static Verdict.@Nullable Sequence sequence(
      Route route, Sources sources, EventBlock block, int event) {
    return route.rule().resolves()
        ? new Verdict.Sequence(sources.incarnation(block.source(event)), block.sequence(event))
        : null;
  }

  /** Makes a resolution's repeat for one violation, whose ID follows from that violation's. */
  public static Verdict repeatAfter(Verdict resolution, VerdictId violation) {
    return new Verdict(
            derivedId(violation, RESOLUTION_AFTER),
            resolution.kind(),
            resolution.rule(),
            resolution.binding(),
            resolution.timeNs(),
            resolution.decidedNs(),
            resolution.message(),
            resolution.evidence(),
            "",
            List.of())
        .withSequence(resolution.sequence());
  }

  /** Makes an acknowledgement. A retry gets the same ID, and another note gets another. */
  public static Verdict acknowledgement(Verdict violation, long atNs, String by, String note) {
    VerdictId id =
        finish(
            Hashing.murmur3_128()
                .hashStream()
                .putLong(violation.id().high())
                .putLong(violation.id().low())
                .putString(by)
                .putString(note));
    return new Verdict(
        id,
        Verdict.Kind.ACKNOWLEDGEMENT,
        violation.rule(),
        violation.binding(),
        violation.timeNs(),
        violation.decidedNs(),
        violation.message(),
        List.of(),
        "",
        List.of(),
        false,
        null,
        0,
        new Verdict.Acknowledgement(violation.id(), atNs, by, note),
        null,
        Verdict.NO_BOUND);
  }

  /** Returns the ID of a verdict that an event causes. */
  public static VerdictId id(
      Verdict.Kind kind,
      Binding binding,
      Route route,
      Sources sources,
      EventBlock block,
      int event) {
    int source = block.source(event);
    return finish(
        start(kind, route.rule(), binding, block.timeNs(event))
            .putInt(route.trigger())
            .putByteArray(sources.nameUtf8(source))
            .putLong(sources.incarnation(source))
            .putLong(block.sequence(event)));
  }

  /** Returns the ID of a verdict that a deadline causes. */
  public static VerdictId id(
      Verdict.Kind kind, Binding binding, RuleVersion rule, long deadlineNs) {
    return finish(start(kind, rule, binding, deadlineNs));
  }

  /** Returns the ID of an inconclusive verdict that no step causes, told apart by a number. */
  public static VerdictId id(Binding binding, RuleVersion rule, long timeNs, long discriminator) {
    return finish(start(Verdict.Kind.INCONCLUSIVE, rule, binding, timeNs).putLong(discriminator));
  }

  /** Describes a rule as it stood at a time. */
  public static Verdict.Rule rule(Program program, RuleVersion rule, long timeNs) {
    RuleInfo info = program.info(rule.name(), timeNs);
    return new Verdict.Rule(
        rule.name(),
        rule.key(),
        info.owner(),
        info.severity(),
        info.runbook(),
        info.shadow(),
        timeNs >= rule.drainFromNs());
  }

  /**
   * Describes an event, with its fields, that takes an instance from a state to a line's target.
   */
  public static Evidence.Event evidence(
      Route route, Sources sources, EventBlock block, int event, int state, int target) {
    RuleVersion rule = route.rule();
    return evidence(
        route.type(),
        sources,
        block,
        event,
        rule.stateName(state),
        targetName(rule, state, target));
  }

  /** Describes an event with its fields, between states of these names. */
  public static Evidence.Event evidence(
      RoutedType type, Sources sources, EventBlock block, int event, String from, String to) {
    int traceOffset = block.traceOffset(event);
    String traceId =
        traceOffset < 0
            ? ""
            : HexFormat.of()
                .formatHex(
                    block.bytes(event), traceOffset, traceOffset + EventBlock.TRACE_ID_BYTES);
    return new Evidence.Event(
        type.name(),
        sources.name(block.source(event)),
        block.originalTimeNs(event),
        from,
        to,
        fields(type, block, event),
        traceId);
  }

  /** Describes a deadline that takes an instance from a state to a line's target. */
  public static Evidence.Deadline evidence(
      RuleVersion rule, long deadlineNs, int state, int target) {
    List<String> expected = new ArrayList<>();
    for (Transition line : rule.written().states().get(rule.writtenState(state)).on()) {
      if (line.target() != Line.STAY && line.failure() == null) {
        for (Trigger trigger : line.triggers()) {
          if (!expected.contains(trigger.event())) {
            expected.add(trigger.event());
          }
        }
      }
    }
    return new Evidence.Deadline(
        deadlineNs, rule.stateName(state), targetName(rule, state, target), expected);
  }

  private static String targetName(RuleVersion rule, int state, int target) {
    return target == Line.DONE ? "done" : rule.stateName(target == Line.STAY ? state : target);
  }

  private static Map<String, String> fields(RoutedType type, EventBlock block, int event) {
    FieldType[] types = type.fieldTypes();
    byte[] bytes = block.bytes(event);
    int[] offsets = new int[types.length];
    type.locateFields(bytes, block.offset(event), block.flags(event) != 0, offsets);
    Map<String, String> fields = new LinkedHashMap<>();
    for (int i = 0; i < types.length; i++) {
      if (type.hasValue(i, bytes, offsets)) {
        fields.put(type.schema().fields().get(i).name(), text(types[i], bytes, offsets[i]));
      }
    }
    return TextMap.of(fields);
  }

  private static String text(FieldType type, byte[] bytes, int offset) {
    return switch (type) {
      case KEY -> Keys.unpack(bytes, offset);
      case TEXT -> Values.readText(bytes, offset);
      case INT -> Long.toString(Varints.readSigned(bytes, offset));
      case DECIMAL -> RuleText.decimal(Varints.readSigned(bytes, offset));
      case BOOL -> Boolean.toString(bytes[offset] != 0);
    };
  }

  private static HashStream128 start(
      Verdict.Kind kind, RuleVersion rule, Binding binding, long timeNs) {
    return Hashing.murmur3_128()
        .hashStream()
        .putBoolean(kind == Verdict.Kind.VIOLATION)
        .putLong(rule.key())
        .putLong(rule.fromNs())
        .putInt(binding.mask())
        .putByteArray(binding.keys())
        .putLong(timeNs);
  }

  private static VerdictId derivedId(VerdictId from, int relation) {
    return finish(
        Hashing.murmur3_128()
            .hashStream()
            .putLong(from.high())
            .putLong(from.low())
            .putInt(relation));
  }

  private static VerdictId finish(HashStream128 stream) {
    HashValue128 hash = stream.get();
    return new VerdictId(hash.getMostSignificantBits(), hash.getLeastSignificantBits());
  }
}
