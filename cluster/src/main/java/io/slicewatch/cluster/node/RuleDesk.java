package io.slicewatch.cluster.node;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorReply.RuleOutcome;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.lane.LaneStatus;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.PastTypes;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Revision;
import io.slicewatch.cluster.map.RuleEdit;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.rules.RuleChange;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.RuleWarnings;
import io.slicewatch.rules.syntax.RuleException;
import io.slicewatch.rules.syntax.TeamNames;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the agent's work on rules, on a thread of its own, since thousands of rules take long enough
 * to compile to cause an election. It builds each new map's program, and takes {@code rules apply}
 * from the check of the files to the report, one request at a time.
 *
 * <p>A request names only some of the cluster's files. The leader takes the merged set only if no
 * other change of rules has come in between, and otherwise the desk merges again, so two teams that
 * apply at once both keep their files. If their files have one name, the later is refused. A
 * request never overwrites a file that has changed since it arrived.
 */
public final class RuleDesk implements Actor {
  private static final Logger LOG = LoggerFactory.getLogger(RuleDesk.class);
  private static final long SERVICE_ID = 1;
  private static final int MOST_QUEUED = 16;

  private static final int MOST_RULE_CHARS = 16 << 20;
  private static final long LANE_PATIENCE_NS = Duration.ofSeconds(1).toNanos();

  /** From the agent, which gets it back once the map's newest program is built. */
  public record Prepare(ClusterMap map) implements Message {}

  /** From the agent: an operator's request, with the newest map and its own monotonic time. */
  public record Apply(
      Address caller, OperatorRequest.ApplyRules request, ClusterMap map, long sinceNs)
      implements Message {}

  /** A request that has been merged into the files of a map's newest change, and compiled. */
  private record Job(
      Apply apply,
      ClusterMap base,
      RuleFileMerge merge,
      RuleSet before,
      RuleSet rules,
      SpellingClaims claims,
      Map<String, Long> firstUseNs,
      Set<Integer> lanesAwaited) {
    /** Why a rule is suspended, or null if it is not. */
    @Nullable String suspension(RuleChange change) {
      return base.changes().getLast().suspended().get(change.rule());
    }

    /** An edit starts a suspended rule again, but a team's does not overrule an operator. */
    boolean resumes(RuleChange change) {
      return suspension(change) != null
          && (change.kind() == RuleChange.Kind.CHANGED || change.kind() == RuleChange.Kind.ADJUSTED)
          && (apply.request.author().team().isEmpty()
              || !Change.SUSPENDED_BY_OPERATOR.equals(suspension(change)));
    }
  }

  private final Context context;
  private final Programs programs;
  private final ReplacedVersions replaced;
  private final ArrayDeque<Apply> queue = new ArrayDeque<>();
  private @Nullable Job job;
  private @Nullable ClusterMap prepared;
  private Context.@Nullable Timer laneTimeout;
  private @Nullable EmitterCheck emitterCheck;

  RuleDesk(Context context, NodeServices services) {
    this.context = context;
    this.programs = services.programs();
    this.replaced = new ReplacedVersions(services.memoryBytes());
  }

  public static Address address(int node) {
    return new Address(node, Address.Kind.SERVICE, SERVICE_ID);
  }

  @Override
  public void start() {}

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Prepare prepare -> {
        programs.latest(prepare.map);
        prepared = prepare.map;
        context.send(from, prepare);
      }
      case Apply apply when queue.size() >= MOST_QUEUED ->
          context.send(
              apply.caller,
              new OperatorReply.Refused("too many changes of rules are waiting", true));
      case Apply apply -> queue.add(apply);
      case LaneMessage.Past lane when job != null && job.lanesAwaited.remove(lane.lane()) -> {
        Map<String, Long> used = job.firstUseNs;
        lane.firstUseNs().forEach((type, firstNs) -> used.merge(type, firstNs, Math::min));
        if (job.lanesAwaited.isEmpty()) {
          weighPast();
        }
      }
      case LaneStatus status when emitterCheck != null -> emitterCheck.take(status);
      case OperatorReply.InForce done when job != null ->
          finish(job, applied(job, done.change(), done.effectiveNs(), done.typesBefore()));
      case OperatorReply.Overtaken _ when job != null -> {
        queue.addFirst(job.apply);
        job = null;
      }
      case OperatorReply.Refused refused when job != null -> finish(job, refused);
      default -> {}
    }
    startNext();
  }

  private void startNext() {
    while (job == null && !queue.isEmpty()) {
      Apply apply = queue.remove();
      if (context.monotonicNs() - apply.sinceNs > ForwardedRequests.PATIENCE_NS) {
        // Its caller has gone on to another node, and may have applied newer files since.
        context.send(
            apply.caller, new OperatorReply.Refused("this node could not apply it in time", true));
        continue;
      }
      try {
        start(apply);
      } catch (RuleException | RuleFileMerge.BadRequest bad) {
        job = null;
        context.send(
            apply.caller, new OperatorReply.Refused(String.valueOf(bad.getMessage()), false));
      } catch (RuntimeException | StackOverflowError failure) {
        LOG.error("Refused a change of rules that could not be built", failure);
        job = null;
        context.send(
            apply.caller,
            new OperatorReply.Refused(
                "nothing was changed: building these rules failed with " + failure, false));
      }
    }
  }

  private void start(Apply apply) {
    ClusterMap map =
        prepared != null && prepared.version() > apply.map.version() ? prepared : apply.map;
    int newest = map.changes().getLast().number();
    Integer expected = apply.request.ifChange();
    if (expected != null && expected != newest) {
      String why =
          "the newest change is %d, and if_change is %d. Read the rules again"
              .formatted(newest, expected);
      // A node whose map is behind cannot tell yet.
      context.send(apply.caller, new OperatorReply.Refused(why, newest < expected));
      return;
    }
    RuleFileMerge merge = RuleFileMerge.of(map.changes().getLast().ruleFiles(), apply.request);
    if (merge.undoesEditSince(
        apply.map.changes().getLast().ruleFiles(), map.changes().getLast().ruleFiles())) {
      // Its caller may be the one who made that edit. One who is still waiting tries again.
      context.send(
          apply.caller,
          new OperatorReply.Refused("another request has just changed these files", true));
      return;
    }
    RuleSet before = programs.compile(map, map.changes().getLast().ruleFiles());
    TeamBounds bounds = new TeamBounds(map.changes().getLast().ruleFiles(), merge);
    RuleMemory memory = new RuleMemory(map, before);
    RuleSet after = compile(map, merge, memory.mostCells());
    if (map.level() < Release.THIRD_LEVEL
        && after.rules().stream().anyMatch(rule -> rule.info().prompt())) {
      throw new RuleFileMerge.BadRequest(
          "nothing was changed: 'prompt' needs 'slicewatch upgrade finalize' first");
    }
    String team = apply.request.author().team();
    SpellingClaims claims = new SpellingClaims(team, map, programs.latest(map), after);
    Job started =
        new Job(apply, map, merge, before, after, claims, new HashMap<>(), new HashSet<>());
    bounds.check(team, map.settings(), programs.latest(map), before, after);
    memory.check(team, programs.latest(map), after, changes(started));
    AnalysisBudget.check(team, before, after);
    replaced.checkRoom(programs.latest(map), changes(started));
    Program next = link(programs.latest(map), after);
    DeclarationEdits.check(programs.latest(map), next);
    OperatorRequest change = changeFor(started);
    if (!apply.request.prune()) {
      ChangeHazard.ofDisplacing(programs.latest(map), merge.displacedRules(before, after)).refuse();
    }
    ChangeHazard.ofReusedNames(programs.latest(map), next).refuse();
    if (!apply.request.fresh()) {
      ChangeHazard.ofLosingKeys(programs.latest(map), before, after).refuse();
      ChangeHazard.ofRepeatingTimers(programs.latest(map), before, after).refuse();
      ChangeHazard.ofEndlessTotals(programs.latest(map), before, after).refuse();
      ChangeHazard.ofLongerTotals(programs.latest(map), before, after).refuse();
      ChangeHazard.ofLackingOrigins(programs.latest(map), before, after).refuse();
      ChangeHazard.ofOlderNodes(map, programs.latest(map), before, after).refuse();
    }
    job = started;
    boolean renames = !before.events().keySet().equals(after.events().keySet());
    if (!renames || next.renames().isEmpty() || map.lanes().isEmpty()) {
      proceed(started, change);
      return;
    }
    emitterCheck =
        new EmitterCheck(
            context,
            map,
            programs.latest(map).renames(),
            next.renames(),
            refusal -> {
              emitterCheck = null;
              if (refusal == null) {
                proceed(started, change);
              } else {
                finish(started, new OperatorReply.Refused(refusal, false));
                startNext();
              }
            });
  }

  /** Builds what every node is about to, so that a failure refuses a request and stops no node. */
  private static Program link(Program present, RuleSet next) {
    Program linked = present.followedBy(next);
    for (RuleVersion version : linked.rules()) {
      if (version.fromNs() == AppliedRules.PENDING
          || version.lastEditNs() == AppliedRules.PENDING) {
        // Its lines are made when they are first asked for.
        var _ = version.stateCount();
      }
    }
    return linked;
  }

  /** Asks the lanes for their past if that matters, and otherwise the leader for the change. */
  private void proceed(Job started, OperatorRequest change) {
    if (!started.apply.request.dryRun() && started.claims.isEmpty()) {
      context.send(Address.agent(context.self().node()), change);
      return;
    }
    ClusterMap map = started.base;
    Set<Integer> awaited = started.lanesAwaited;
    map.lanes().forEach(lane -> awaited.add(lane.id()));
    map.lanes().forEach(lane -> context.send(lane.primary(), new LaneMessage.AskPast()));
    laneTimeout = context.schedule(awaited.isEmpty() ? 0 : LANE_PATIENCE_NS, this::weighPast);
  }

  private RuleSet compile(ClusterMap map, RuleFileMerge merge, long mostCells) {
    if (Change.chars(merge.files()) > MOST_RULE_CHARS) {
      throw new RuleFileMerge.BadRequest(
          "a cluster's rule files may hold " + MOST_RULE_CHARS + " characters in all");
    }
    try {
      return programs.compile(map, merge.files(), mostCells);
    } catch (RuleException bad) {
      String errors = "the rules do not compile\n" + bad.getMessage();
      Set<String> teams =
          Stream.concat(merge.given().stream(), merge.removed().stream())
              .map(TeamNames::teamOfFile)
              .collect(Collectors.toSet());
      List<String> others =
          merge.files().keySet().stream()
              .filter(name -> !merge.given().contains(name) && errors.contains(name + ":"))
              .filter(name -> teams.contains(TeamNames.teamOfFile(name)))
              .toList();
      throw new RuleFileMerge.BadRequest(
          others.isEmpty()
              ? errors
              : "%s\nThe cluster also has %s. Files that are not given stay, unless you remove them or pass --prune."
                  .formatted(errors, String.join(", ", others)));
    }
  }

  private List<RuleChange> changes(Job of) {
    return programs.latest(of.base).changes(of.before, of.rules);
  }

  private OperatorRequest changeFor(Job started) {
    Change last = started.base.changes().getLast();
    Map<String, String> files = started.merge.files();
    NewForms.requireLevel(started.before, started.rules, started.base.level());
    RuleEdit edit = RuleEdit.between(started.before, started.rules, started.base.level());
    // Nodes will one day have only the edit, so it is kept only once it is proved.
    boolean small =
        2L * edit.text().length() < Change.chars(files) && edit.standsFor(started.rules);
    List<RuleChange> changes = changes(started);
    Revision revision =
        Revision.between(started.apply.request.author(), last.ruleFiles(), files, changes);
    List<String> edited =
        changes.stream()
            .filter(each -> each.kind() == RuleChange.Kind.REMOVED || started.resumes(each))
            .map(RuleChange::rule)
            .toList();
    for (RuleChange each : changes) {
      if (started.apply.request.fresh()
          && started.resumes(each)
          && each.kind() == RuleChange.Kind.ADJUSTED) {
        throw new RuleFileMerge.BadRequest(
            ("nothing was changed: this edit would resume %s, which has forgotten its past, and"
                    + " --fresh would hide that. Resume it first, or leave out --fresh")
                .formatted(each.rule()));
      }
    }
    return new OperatorRequest.ChangeRules(
        files, started.apply.request.fresh(), small ? edit : null, edited, last.number(), revision);
  }

  private void weighPast() {
    if (laneTimeout != null) {
      laneTimeout.cancel();
    }
    if (job != null) {
      String objection = job.claims.objection(job.firstUseNs.keySet());
      if (!job.lanesAwaited.isEmpty()) {
        finish(
            job,
            new OperatorReply.Refused("lanes " + job.lanesAwaited + " are not answering", true));
      } else if (objection != null) {
        finish(job, new OperatorReply.Refused(objection, false));
      } else if (job.apply.request.dryRun()) {
        finish(job, dryRun(job));
      } else {
        context.send(Address.agent(context.self().node()), changeFor(job));
      }
      startNext();
    }
  }

  private OperatorReply dryRun(Job done) {
    Set<String> past =
        done.apply.request.fresh()
            ? Set.of()
            : PastTypes.forChange(
                done.base, PastTypes.of(done.firstUseNs, programs.latest(done.base), done.rules));
    return applied(done, done.base.changes().getLast().number() + 1, 0, past);
  }

  private void finish(Job done, OperatorReply reply) {
    context.send(done.apply.caller, reply);
    job = null;
  }

  private OperatorReply applied(Job done, int change, long effectiveNs, Set<String> typesBefore) {
    Program present = programs.of(done.base, done.base.inForce().number());
    Map<String, Boolean> hasPast = new HashMap<>();
    for (Rule rule : done.rules.rules()) {
      hasPast.put(rule.name(), !AppliedRules.eventsWithAPast(rule, typesBefore).isEmpty());
    }
    List<RuleChange> changes = changes(done);
    List<RuleOutcome> outcomes =
        changes.stream()
            .map(each ->
                done.resumes(each) ? new RuleChange(each.rule(), RuleChange.Kind.CHANGED) : each)
            .map(each -> outcome(each, hasPast.getOrDefault(each.rule(), false)))
            .toList();
    List<String> warnings =
        done.rules.rules().stream()
            .filter(rule -> done.merge.given().contains(rule.place().file()))
            .flatMap(rule -> RuleWarnings.of(rule).stream())
            .collect(Collectors.toCollection(ArrayList::new));
    for (RuleChange each : changes) {
      if (done.suspension(each) != null && each.kind() != RuleChange.Kind.REMOVED) {
        String fate =
            done.resumes(each)
                ? "it was suspended, and starts again with no instances"
                : "it stays suspended";
        warnings.add("warning: " + each.rule() + ": " + fate);
      }
    }
    warnings.addAll(SieveWarnings.of(present, done.rules));
    return new OperatorReply.Applied(
        change,
        effectiveNs,
        outcomes,
        done.merge.removed(),
        SourceNotes.of(present, done.rules),
        warnings);
  }

  private static RuleOutcome outcome(RuleChange change, boolean hasPast) {
    return switch (change.kind()) {
      case NEW -> new RuleOutcome(change.rule(), RuleOutcome.Kind.ADDED, hasPast);
      case CHANGED -> new RuleOutcome(change.rule(), RuleOutcome.Kind.CHANGED, hasPast);
      case ADJUSTED -> new RuleOutcome(change.rule(), RuleOutcome.Kind.ADJUSTED, false);
      case UNCHANGED -> new RuleOutcome(change.rule(), RuleOutcome.Kind.UNCHANGED, false);
      case REMOVED -> new RuleOutcome(change.rule(), RuleOutcome.Kind.REMOVED, false);
    };
  }
}
