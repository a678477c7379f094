package io.slicewatch.server.api;

import io.slicewatch.cluster.shard.Inspection;
import io.slicewatch.engine.Verdict;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Looks up live instances by their keys, or has an {@link InstancePage} list them. */
final class InstanceRoutes {
  record Step(
      @Nullable String time,
      @Nullable String event,
      @Nullable String source,
      @Nullable Boolean deadline,
      String from,
      String to) {}

  record Found(
      Map<String, String> binding,
      String version,
      @Nullable Boolean oldText,
      String state,
      @Nullable String since,
      Map<String, String> variables,
      @Nullable String deadline,
      boolean overflowed,
      @Nullable String asOf,
      List<Step> evidence,
      boolean inDoubt,
      List<Gap> gaps) {}

  record Gap(
      String id, String source, @Nullable String from, @Nullable String until, String cause) {}

  /**
   * The doubt is that of some binding with these keys, which may have no instance.
   *
   * @param missingKeys the rule's other parameters. With any, not all doubt can be found. A list
   *     has null
   * @param suspended why the rule is suspended, if it is. Nothing is then known of any key
   * @param next in a list that has more, the cursor of its next page
   */
  record Instances(
      String rule,
      List<Found> instances,
      boolean more,
      @Nullable String asOf,
      boolean inDoubt,
      List<Gap> gaps,
      @Nullable List<String> missingKeys,
      @Nullable String suspended,
      @Nullable String next) {}

  private static final int MAX_LIMIT = 1000;

  private final ClusterAccess cluster;

  InstanceRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(HttpRoute.read("/v1/instances", this::find));
  }

  private Answer find(Call call) {
    call.allowOnly(List.of("rule", "key", "state", "older_than_ms", "limit", "cursor"));
    String rule = Call.required(call.parameter("rule"), "rule");
    Map<String, String> binding = new LinkedHashMap<>();
    for (String pair : call.query().getOrDefault("key", List.of())) {
      String[] parts = pair.split("=", 2);
      if (parts.length < 2 || binding.put(parts[0], parts[1]) != null) {
        throw HttpFailure.badRequest("give each key once, as PARAMETER=VALUE");
      }
    }
    int limit = (int) call.number("limit", 20, MAX_LIMIT);
    if (limit == 0) {
      throw HttpFailure.badRequest("limit must be 1 or more");
    }
    List<String> parameters =
        RulesInForce.ruleSetOf(cluster.viewWithRules()).rules().stream()
            .filter(inForce -> inForce.name().equals(rule))
            .flatMap(inForce -> inForce.parameters().stream())
            .toList();
    String suspended = cluster.mapWithLogs().inForce().suspended().get(rule);
    boolean isList = InstancePage.isAskedFor(call) || (binding.isEmpty() && !parameters.isEmpty());
    if (isList && !binding.isEmpty()) {
      throw HttpFailure.badRequest("give keys to look up, or a state or an age to list, not both");
    } else if (isList) {
      InstancePage page = new InstancePage(cluster, call, rule, limit);
      return Answer.json(suspended != null ? whileSuspended(rule, suspended) : page.read());
    }
    Map<String, Found> found = new TreeMap<>();
    long asOfNs = Long.MAX_VALUE;
    Set<Verdict.Gap> gaps = new LinkedHashSet<>();
    boolean more = false;
    for (Inspection answer : askEachRange(new Inspection.Query(rule, binding, limit))) {
      if (answer.problem().startsWith(Inspection.NO_SUCH_RULE) && !parameters.isEmpty()) {
        throw HttpFailure.unavailable("a shard has not started on this rule yet");
      } else if (!answer.problem().isEmpty()) {
        throw HttpFailure.badRequest(answer.problem());
      }
      more |= answer.more();
      asOfNs = Math.min(asOfNs, answer.asOfNs());
      gaps.addAll(answer.gaps());
      answer.instances().forEach(instance -> gaps.addAll(instance.gaps()));
      answer
          .instances()
          .forEach(instance ->
              found.put(
                  instance.binding().size() + " " + instance.binding() + instance.index(),
                  describe(instance)));
    }
    if (suspended != null) {
      return Answer.json(whileSuspended(rule, suspended));
    }
    return Answer.json(
        new Instances(
            rule,
            found.values().stream().limit(limit).toList(),
            more || found.size() > limit,
            AnswerText.time(asOfNs),
            !gaps.isEmpty() || wasStoppedAt(rule, asOfNs),
            describe(gaps),
            parameters.stream().filter(name -> !binding.containsKey(name)).toList(),
            null,
            null));
  }

  private static Instances whileSuspended(String rule, String why) {
    return new Instances(rule, List.of(), false, null, true, List.of(), List.of(), why, null);
  }

  /** Whether a time lies after the rule was suspended or removed, and before it came back. */
  private boolean wasStoppedAt(String rule, long timeNs) {
    List<RuleVersion> begun =
        RulesInForce.programOf(cluster.viewWithRules()).rulesNamed(rule).stream()
            .filter(version -> version.fromNs() <= timeNs)
            .toList();
    return !begun.isEmpty() && begun.getLast().untilNs() <= timeNs;
  }

  private List<Inspection> askEachRange(Inspection.Query query) {
    return new RangeQuestion(cluster, query).answers(Inspection.class);
  }

  static Found describe(Inspection.Found instance) {
    return new Found(
        instance.binding(),
        instance.version(),
        instance.oldText() ? true : null,
        instance.state(),
        instance.sinceNs() == null ? null : AnswerText.time(instance.sinceNs()),
        instance.variables(),
        AnswerText.time(instance.deadlineNs()),
        instance.overflowed(),
        AnswerText.time(instance.asOfNs()),
        instance.evidence().stream().map(InstanceRoutes::describe).toList(),
        !instance.gaps().isEmpty(),
        describe(instance.gaps()));
  }

  private static List<Gap> describe(Collection<Verdict.Gap> gaps) {
    return gaps.stream()
        .map(gap ->
            new Gap(
                gap.id(),
                gap.source(),
                AnswerText.time(gap.fromNs()),
                AnswerText.time(gap.untilNs()),
                gap.cause()))
        .toList();
  }

  private static Step describe(Inspection.Step step) {
    String time = AnswerText.time(step.timeNs());
    return step.event().isEmpty()
        ? new Step(time, null, null, true, step.from(), step.to())
        : new Step(time, step.event(), step.source(), null, step.from(), step.to());
  }
}
