package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.GapHooks;
import io.slicewatch.engine.Instance;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.Timer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A copy's answer to {@link Query}. One copy of each range together give every instance once.
 *
 * @param running false if the copy has no state yet, so that its twin must be asked
 * @param problem what is wrong with the query, or ""
 * @param more whether the limit cut the list short
 * @param asOfNs how far the rule has been judged, or the greatest long if these keys lie elsewhere
 * @param gaps some of those that put a binding with these keys in doubt, instance or not
 */
public record Inspection(
    boolean running,
    String problem,
    List<Found> instances,
    boolean more,
    long asOfNs,
    List<Verdict.Gap> gaps)
    implements Message {
  /** Asks for up to {@code limit} instances of a rule that have these keys, by parameter. */
  public record Query(String rule, Map<String, String> binding, int limit) implements Message {}

  /**
   * A live instance.
   *
   * @param index its version's, which tells two runs of one text apart
   * @param asOfNs the rule's cut
   * @param deadlineNs {@code Long.MAX_VALUE} if it has none
   * @param gaps some of those that put it in doubt
   * @param sinceNs when it entered its state. Release 0.3.0 gives null
   */
  public record Found(
      String version,
      int index,
      boolean oldText,
      Map<String, String> binding,
      String state,
      Map<String, String> variables,
      long deadlineNs,
      boolean overflowed,
      long asOfNs,
      List<Step> evidence,
      List<Verdict.Gap> gaps,
      @Nullable Long sinceNs) {}

  /** One of an instance's last transitions. A deadline has "" for its event and source. */
  public record Step(long timeNs, String event, String source, String from, String to) {}

  /** Ends a walk over a key that may have millions of instances. */
  private static final class Enough extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  /** Starts the problem of a copy that has no such rule. */
  public static final String NO_SUCH_RULE = "there is no rule named ";

  private static final int MAX_INSTANCES = 1000;

  static final Inspection NOT_RUNNING = new Inspection(false, "", List.of(), false, 0, List.of());

  static Inspection of(Engine engine, Query query) {
    List<RuleVersion> versions = engine.program().rulesNamed(query.rule);
    List<Found> found = new ArrayList<>();
    Set<Verdict.Gap> gaps = new LinkedHashSet<>();
    String problem = versions.isEmpty() ? NO_SUCH_RULE + query.rule : "";
    boolean isUnderstood = false;
    long asOfNs = Long.MAX_VALUE;
    for (RuleVersion rule : versions.reversed()) {
      try {
        Binding binding = Binding.of(rule, query.binding);
        boolean runs = rule.equals(versions.getLast()) || rule.untilNs() == Long.MAX_VALUE;
        isUnderstood |= runs;
        if (engine.range().overlaps(binding.range(engine.program(), rule))) {
          asOfNs = runs ? Math.min(asOfNs, engine.cutNs(rule.index())) : asOfNs;
          if (Arrays.binarySearch(rule.levels(), binding.mask()) >= 0) {
            gaps.addAll(engine.gaps().gapsDoubting(rule.index(), binding));
          }
          if (binding.mask() != rule.fullMask()) {
            gaps.addAll(doubtUnder(engine.gaps(), rule.index(), binding));
          }
          collect(engine, rule, binding, Math.min(query.limit, MAX_INSTANCES), found);
        }
      } catch (IllegalArgumentException e) {
        problem = rule.equals(versions.getLast()) ? String.valueOf(e.getMessage()) : problem;
      } catch (Enough _) {
        return new Inspection(true, "", found, true, asOfNs, List.copyOf(gaps));
      }
    }
    return new Inspection(
        true, isUnderstood ? "" : problem, found, false, asOfNs, List.copyOf(gaps));
  }

  /** The gaps of the first binding in doubt that is found under some of its keys. */
  private static List<Verdict.Gap> doubtUnder(GapHooks doubts, int rule, Binding part) {
    List<Verdict.Gap> gaps = new ArrayList<>();
    doubts.forEachCaseUnder(
        rule,
        part,
        binding -> {
          if (gaps.isEmpty()) {
            gaps.addAll(doubts.gapsDoubting(rule, binding));
          }
        });
    return gaps;
  }

  private static void collect(
      Engine engine, RuleVersion rule, Binding binding, int limit, List<Found> found) {
    Consumer<Instance> add =
        instance -> {
          if (engine.range().contains(instance.binding().range(engine.program(), rule).first())) {
            if (found.size() >= limit) {
              throw new Enough();
            }
            found.add(describe(instance, engine));
          }
        };
    Instance exact = engine.find(rule.index(), binding);
    if (exact != null) {
      add.accept(exact);
    }
    if (binding.mask() != rule.fullMask()) {
      engine.forEachContaining(
          rule.index(),
          binding,
          instance -> {
            if (!instance.binding().equals(binding)) {
              add.accept(instance);
            }
          });
    }
  }

  static Found describe(Instance instance, Engine engine) {
    int rule = instance.rule().index();
    return new Found(
        instance.rule().version(),
        rule,
        instance.rule().drainFromNs() != Long.MAX_VALUE,
        instance.binding().toMap(instance.rule()),
        instance.stateName(),
        instance.variables(),
        lengthenedDeadlineNs(instance),
        instance.overflowed(),
        engine.cutNs(rule),
        instance.evidence().stream().map(Inspection::describe).toList(),
        engine.gaps().gapsDoubting(rule, instance.binding()),
        instance.sinceNs());
  }

  /** An instance keeps its old deadline after an edit, and only then waits for the difference. */
  private static long lengthenedDeadlineNs(Instance instance) {
    long deadlineNs = instance.deadlineNs();
    Timer timer = instance.rule().timer(instance.state());
    while (timer.isLengthenedAt(deadlineNs)) {
      timer = instance.rule().timer(timer.lines()[0].target());
      deadlineNs = timer.fixedDeadlineNs(deadlineNs);
    }
    return deadlineNs;
  }

  private static Step describe(Evidence step) {
    return step instanceof Evidence.Event event
        ? new Step(step.timeNs(), event.event(), event.source(), step.from(), step.to())
        : new Step(step.timeNs(), "", "", step.from(), step.to());
  }
}
