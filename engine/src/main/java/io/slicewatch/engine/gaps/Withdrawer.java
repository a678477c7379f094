package io.slicewatch.engine.gaps;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Evidence;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.rules.ast.Dates;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Is shown stored verdicts, oldest first, and withdraws the violations that some {@link LateNews}
 * could have averted. It needs nothing from the engine, so it does not matter how long ago a
 * violation was reported, or by which copy.
 */
public final class Withdrawer {
  private static final int REMEMBERED_ANSWERS = 1024;
  private static final int REMEMBERED_FAILURES = 10_000;

  /** Tells whether late events could have spared a failure through a window or a look-up. */
  public interface Indirect {
    boolean couldSpare(RuleVersion rule, GapNotice.Stretch news, long failedNs);
  }

  private record Slice(String rule, Map<String, String> keys) {}

  private final Program program;
  private final PositionRange range;
  private final Indirect indirect;
  private final Map<Slice, List<LateNews>> newsBySlice = new HashMap<>();
  private final Map<String, Set<Set<String>>> parameterSetsByRule = new HashMap<>();
  private final Set<Slice> failed = new HashSet<>();
  private final Map<AvertingSearch, Boolean> answers = new HashMap<>();

  /**
   * Looks only at the violations of bindings that reach into a range. Each shard of a key that is
   * cut does so, since only it knows when its own violations are stored.
   */
  public Withdrawer(Program program, PositionRange range, List<LateNews> news, Indirect indirect) {
    this.program = program;
    this.range = range;
    this.indirect = indirect;
    for (LateNews each : news) {
      newsBySlice
          .computeIfAbsent(new Slice(each.rule(), each.keys()), _ -> new ArrayList<>())
          .add(each);
      parameterSetsByRule
          .computeIfAbsent(each.rule(), _ -> new HashSet<>())
          .add(each.keys().keySet());
    }
  }

  /** Whether verdicts of this one's rule and kind need be shown at all. */
  public boolean wantsLike(Verdict verdict) {
    return reviewsLike(verdict) && parameterSetsByRule.containsKey(verdict.rule().name());
  }

  /** Whether any withdrawer wants verdicts of this one's kind. */
  public static boolean reviewsLike(Verdict verdict) {
    return verdict.isViolation() || verdict.suspect();
  }

  /** A withdrawer whose range lies outside these positions ignores the verdict. */
  public static PositionRange positionsOf(Program program, Verdict verdict) {
    RuleVersion rule = versionOf(program, verdict);
    return rule == null
        ? PositionRange.ALL
        : Binding.of(rule, verdict.binding()).range(program, rule);
  }

  /** Returns nothing if a verdict stands. Otherwise, a suspect in its place and its withdrawal. */
  public List<Verdict> review(Verdict verdict) {
    List<LateNews> earlier = newsBefore(verdict);
    RuleVersion rule = earlier.isEmpty() ? null : versionOf(program, verdict);
    if (rule == null || !range.overlaps(positionsOf(program, verdict))) {
      return List.of();
    }
    boolean mayHaveFailedBefore =
        failed.size() == REMEMBERED_FAILURES
            || !failed.add(new Slice(rule.name(), verdict.binding()));
    for (LateNews news : verdict.isViolation() ? earlier : List.<LateNews>of()) {
      if (verdict.decidedNs() <= news.stretch().atNs()
          && news.stretch().untilNs() >= rule.fromNs()
          && (couldHaveMoved(rule, verdict, news.own())
              || isPossible(AvertingSearch.of(rule, verdict, news, mayHaveFailedBefore))
              || indirect.couldSpare(rule, news.stretch(), verdict.timeNs()))) {
        String why = Explanations.withdrawal(news.own());
        Verdict withdrawal = Verdicts.withdrawal(verdict, why, List.of());
        String still = "withdrawn, but the rule may have been broken all the same: " + why;
        Verdict left = verdict.doubted(Verdicts.suspectId(withdrawal.id()), still, List.of(), true);
        return List.of(left, withdrawal);
      }
    }
    return List.of();
  }

  /** Whether a gap puts in doubt the times of the very steps that led to a violation. */
  private static boolean couldHaveMoved(
      RuleVersion rule, Verdict violation, GapNotice.Stretch news) {
    Gap gap = news.gap();
    if (gap.reason() != Gap.Reason.CLOCK) {
      return false;
    }
    boolean readsTime = Dates.isTimeReadBy(rule.written());
    boolean remembersNothing = rule.stateCount() == 1 && rule.variables().count() == 0;
    if (remembersNothing && !readsTime) {
      return false;
    } else if (gap.source().equals(Gap.CLUSTER_TIME)) {
      return readsTime;
    }
    boolean isJoint = gap.source().equals(Gap.SEVERAL_SOURCES);
    return violation.evidence().stream()
        .anyMatch(step ->
            step instanceof Evidence.Event event
                && (isJoint || event.source().equals(gap.source()))
                && gap.types().contains(event.event())
                && gap.fromNs() <= event.timeNs()
                && event.timeNs() <= news.untilNs());
  }

  /** Returns the news of events in a verdict's slice and no later than it, oldest first. */
  private List<LateNews> newsBefore(Verdict verdict) {
    String rule = verdict.rule().name();
    List<LateNews> found = new ArrayList<>();
    for (Set<String> parameters : parameterSetsByRule.getOrDefault(rule, Set.of())) {
      Map<String, String> keys = new HashMap<>(verdict.binding());
      keys.keySet().retainAll(parameters);
      if (keys.size() == parameters.size()) {
        found.addAll(newsBySlice.getOrDefault(new Slice(rule, keys), List.of()));
      }
    }
    found.removeIf(news ->
        news.fromNs() > verdict.timeNs() || verdict.happenedBefore(news.own().gap().fromNs()));
    found.sort(Comparator.comparing(LateNews::stretch, GapNotice.ORDER));
    return found;
  }

  private static @Nullable RuleVersion versionOf(Program program, Verdict verdict) {
    return program.rulesNamed(verdict.rule().name()).reversed().stream()
        .filter(rule -> rule.key() == verdict.rule().version() && rule.fromNs() <= verdict.timeNs())
        .findFirst()
        .orElse(null);
  }

  /** The violations of a storm tell one story, and so share the search. */
  private boolean isPossible(AvertingSearch avertingSearch) {
    if (answers.size() == REMEMBERED_ANSWERS) {
      answers.clear();
    }
    return answers.computeIfAbsent(avertingSearch, AvertingSearch::isPossible);
  }
}
