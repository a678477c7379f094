package io.slicewatch.engine.lookups;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.engine.gaps.LateSuspects;
import io.slicewatch.engine.gaps.RuleGaps;
import io.slicewatch.rules.ast.Lookup;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.EventSchema.Field;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Reports the events of one rule that had no match, or may have had another. */
final class LookupReports {
  private static final long SECOND_NS = 1_000_000_000;

  /** One report stands for a look-up's misses of so long. */
  private static final long MISSES_NS = 3_600 * SECOND_NS;

  private final EngineCore engine;
  private final int rule;
  private final VerdictSink sink;
  private final List<LookupTable> tables;

  /**
   * By look-up, the time before which no more misses are reported. The last is for open matches.
   */
  private final long[] quietUntilNs;

  LookupReports(EngineCore engine, int rule, List<LookupTable> tables, VerdictSink sink) {
    this.engine = engine;
    this.rule = rule;
    this.tables = tables;
    this.sink = sink;
    this.quietUntilNs = new long[tables.size() + 1];
    Arrays.fill(quietUntilNs, Long.MIN_VALUE);
  }

  /** The gap that stands for the matches that were left open up to a time, as a step names it. */
  Verdict.Gap openMatches(boolean byDrop, long timeNs, long stepNs) {
    RuleVersion version = engine.program().rule(rule);
    return byDrop && version.isAtSecondLevel(stepNs)
        ? RuleGaps.describe(List.of(RuleGaps.unnamedDrop(version, timeNs))).getFirst()
        : RuleGaps.unsure(version, timeNs);
  }

  static String reason(Verdict.Gap openMatches) {
    return Lookups.UNSURE
        + "a race, a dropped event or the start of a gap leaves open which event was matched. The doubt ends once its effect has timed out, or with `slicewatch gaps dismiss "
        + openMatches.id()
        + "`.";
  }

  /** Takes each event whose steps need a match, in the trace's order. */
  void tell(JoinedEvent event) {
    if (event.isUnsure()) {
      String message = "the match of a " + event.layout.type.name() + " is not certain";
      long number = Positions.eventHash(engine.sources().fingerprint(event.source), event.sequence);
      Verdict.Gap gap = openMatches(event.mayRestOnDrop, event.placeNs, event.placeNs);
      String reason = reason(gap);
      List<Verdict.Gap> gaps =
          engine.program().rule(rule).isAtSecondLevel(event.placeNs) ? List.of(gap) : List.of();
      event.possibleBindings(_ -> true).stream()
          .filter(binding -> binding.mask() != 0)
          .forEach(binding -> report(event, binding, number, message, reason, gaps));
      if (isDue(tables.size(), event, SECOND_NS)) {
        report(event, Binding.EMPTY, number, message, reason, gaps);
      }
    } else if (event.fields == null) {
      tellMiss(event);
    }
  }

  /**
   * Reports a late event as a suspect, if others look it up or its own match is not known. It may
   * have made any binding fail, so the suspect has none, and shows the event's keys.
   */
  void tellLate(JoinedEvent event, Stretch gap) {
    RuleVersion version = engine.program().rule(rule);
    long timeNs = event.time.stampNs();
    String failure = LateSuspects.anyFailure(version.rule(), timeNs);
    if (failure != null && timeNs >= version.fromNs() && version.isAtSecondLevel(timeNs)) {
      long number = Positions.eventHash(engine.sources().fingerprint(event.source), event.sequence);
      Verdict draft = draft(event, Binding.EMPTY, timeNs, ~number, failure, "", List.of());
      List<Stretch> gaps = List.of(gap);
      sink.accept(
          draft
              .decidedAt(event.placeNs)
              .doubted(draft.id(), RuleGaps.reason(gaps), RuleGaps.describe(gaps), true));
    }
  }

  private void tellMiss(JoinedEvent event) {
    int index = 0;
    while (!tables.get(index).isAskedBy(event)
        || !Cells.anyIs(Cells.MISSING, event.cells, tables.get(index).given)) {
      index++;
    }
    if (isDue(index, event, MISSES_NS)) {
      Lookup lookup = tables.get(index).lookup;
      report(
          event,
          Binding.EMPTY,
          RuleGaps.unsureId(engine.program().rule(rule)) + index,
          "a %s found nothing to look up in a %s".formatted(lookup.event(), lookup.origin()),
          Lookups.NO_MATCH
              + "`%s` gave this event no value, so the rule did not see it. This stands for all such events of the next hour."
                  .formatted(RuleText.lookup(lookup)),
          List.of());
    }
  }

  private boolean isDue(int kind, JoinedEvent event, long quietNs) {
    boolean isDue = event.placeNs >= quietUntilNs[kind];
    if (isDue) {
      quietUntilNs[kind] = Times.plus(event.placeNs, quietNs);
    }
    return isDue;
  }

  private void report(
      JoinedEvent event,
      Binding binding,
      long number,
      String message,
      String reason,
      List<Verdict.Gap> gaps) {
    sink.accept(draft(event, binding, event.placeNs, number, message, reason, gaps));
  }

  private Verdict draft(
      JoinedEvent event,
      Binding binding,
      long timeNs,
      long number,
      String message,
      String reason,
      List<Verdict.Gap> gaps) {
    RuleVersion version = engine.program().rule(rule);
    EventSchema own = event.layout.type.schema();
    Map<String, String> keys = new LinkedHashMap<>();
    for (Field field : own.fields()) {
      int cell = event.layout.cellNames.indexOf(field.name());
      if (cell >= 0
          && field.type() == FieldType.KEY
          && !own.isOptional(own.indexOf(field.name()))) {
        keys.put(field.name(), Keys.unpack(event.cells[cell], 0));
      }
    }

    Evidence shown =
        new Evidence.Event(
            own.name(), engine.sources().name(event.source), timeNs, "", "", keys, "");
    return new Verdict(
        Verdicts.id(binding, version, timeNs, number),
        Verdict.Kind.INCONCLUSIVE,
        Verdicts.rule(engine.program(), version, timeNs),
        binding.toMap(version),
        timeNs,
        timeNs,
        message,
        List.of(shown),
        reason,
        gaps);
  }

  void write(ByteWriter out) {
    Arrays.stream(quietUntilNs).forEach(out::writeLong);
  }

  void read(ByteReader in) {
    Arrays.setAll(quietUntilNs, _ -> in.readLong());
  }
}
