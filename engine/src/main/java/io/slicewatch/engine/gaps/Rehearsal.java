package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Engine;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.engine.gaps.Case.Outcome;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Plays one binding forward from its rule's cut, with overdue sources as gaps, and changes nothing.
 * The known events are played alone first, which is cheap and nearly always shows no failure.
 */
public final class Rehearsal {
  private static final int MAX_EARLIER_EVIDENCE = 3;

  private final Engine engine;
  private final RuleShape shape;
  private final Cases rowsAlone;
  private final Supplier<@Nullable Cases> doubted;

  /**
   * The step to rule on.
   *
   * @param history in the trace's order, all events after the cut and up to the step that can
   *     change the binding or one inside it, and perhaps others
   * @param route the route by which the last of them fails, or null for a deadline
   */
  public record Question(Binding binding, EventBlock history, @Nullable Route route, long timeNs) {}

  Rehearsal(Engine engine, RuleVersion rule, Supplier<@Nullable Cases> doubted) {
    this.engine = engine;
    this.shape = new RuleShape(rule);
    this.rowsAlone = new Cases(shape, engine, new Room(0).new Account());
    this.doubted = doubted;
  }

  /** Whether a trigger can change an instance, so that it belongs in a history. */
  public boolean isWriter(int trigger) {
    return shape.isWriter(trigger);
  }

  /**
   * Returns the violation that the step is, whatever the overdue sources send, if it is one.
   *
   * @param overdue for some event types, the time after which more of them may yet come
   */
  public @Nullable Verdict certainViolation(Question question, Map<String, Long> overdue) {
    Binding binding = question.binding;
    long fromNs = engine.cutNs(shape.version.index()) + 1;
    Case known = rowsAlone.peek(binding, fromNs);
    if (!play(known, rowsAlone.timeline, question, null).inRow().fails()) {
      return null;
    }
    Cases cases = doubted.get();
    cases = cases == null ? rowsAlone : cases;
    if (cases.abandoned.has(binding)) {
      return null;
    }
    Instance row = rowsAlone.rowOf(binding);
    List<Evidence> evidence = new ArrayList<>(row == null ? List.of() : row.evidence());
    Timeline timeline = withGaps(cases.timeline, overdue);
    Outcome outcome = play(cases.peek(binding, fromNs), timeline, question, evidence);
    Ruling ruling = Ruling.on(outcome, true);
    if (ruling.kind() != Ruling.Kind.VIOLATION || !ruling.isMessageExact(outcome)) {
      return null;
    }
    while (evidence.size() > MAX_EARLIER_EVIDENCE) {
      evidence.remove(1);
    }
    Occasion occasion = occasion(question);
    evidence.add(occasion.evidence(outcome.inRow()));
    long timeNs = question.timeNs;
    return new Verdict(
        occasion.id(Verdict.Kind.VIOLATION, binding),
        Verdict.Kind.VIOLATION,
        Verdicts.rule(engine.program(), shape.version, timeNs),
        binding.toMap(shape.version),
        timeNs,
        timeNs,
        ruling.message(),
        List.copyOf(evidence),
        "",
        List.of());
  }

  private Timeline withGaps(Timeline real, Map<String, Long> overdue) {
    Timeline timeline = real.windowsOnly();
    Gap always = new Gap(1, "", List.of(), Long.MIN_VALUE, Gap.Reason.SILENT);
    timeline.add(new Stretch(0, always, Timeline.OPEN), Cause.ALL_TYPES);
    overdue.forEach((type, afterNs) ->
        timeline.addWindow(new Cause(shape.writerBits(List.of(type)), afterNs + 1, Timeline.OPEN)));
    return timeline;
  }

  private Occasion occasion(Question question) {
    return question.route == null
        ? new Occasion.Deadline(shape.version, question.timeNs)
        : new Occasion.Event(
            question.route, engine.sources(), question.history, question.history.size() - 1);
  }

  private Outcome play(
      Case doubt, Timeline timeline, Question question, @Nullable List<Evidence> story) {
    Case.TimerListener timers =
        (_, outcome, deadlineNs) ->
            tell(story, new Occasion.Deadline(shape.version, deadlineNs), outcome);
    EventBlock history = question.history;
    for (int i = 0; i < history.size(); i++) {
      for (Route route : engine.program().type(history.type(i)).routes()) {
        if (route.rule().index() != shape.version.index() || !route.appliesAt(history.timeNs(i))) {
          continue;
        }
        Occasion.Event event = new Occasion.Event(route, engine.sources(), history, i);
        if (i == history.size() - 1
            && question.route != null
            && route.trigger() == question.route.trigger()) {
          doubt.reach(timeline, event.timeNs(), timers);
          return doubt.attempt(event.step(shape));
        }
        if (shape.isWriter(route.trigger()) && doubt.binding.contains(event.binding())) {
          doubt.reach(timeline, event.timeNs(), timers);
          tell(story, event, doubt.take(event.step(shape), true));
        }
      }
    }
    doubt.reach(timeline, question.timeNs, timers);
    return doubt.attempt(Step.deadline(shape, question.timeNs));
  }

  private static void tell(@Nullable List<Evidence> story, Occasion occasion, Outcome outcome) {
    Move move = outcome.inRow();
    if (story != null && move.to().state() == World.ABSENT) {
      story.clear();
    } else if (story != null && move.line() != null && move.line().keepsCopy()) {
      story.add(occasion.evidence(move));
    }
  }
}
