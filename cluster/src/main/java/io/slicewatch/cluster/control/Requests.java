package io.slicewatch.cluster.control;

import io.slicewatch.cluster.clock.ClockKeeper;
import io.slicewatch.cluster.control.ControlMessage.Answer;
import io.slicewatch.cluster.control.ControlMessage.Forward;
import io.slicewatch.cluster.control.ControlMessage.Parcel;
import io.slicewatch.cluster.control.ControllerStatus.NodeLoad;
import io.slicewatch.cluster.control.balance.LoadHistory;
import io.slicewatch.cluster.control.balance.LostDisks;
import io.slicewatch.cluster.control.balance.MovePlan;
import io.slicewatch.cluster.control.balance.Shuffler;
import io.slicewatch.cluster.kept.EventRetention;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogCommand;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.PastTypes;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.Revision;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.map.Voucher;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.shard.ShardLoad;
import io.slicewatch.cluster.teams.TeamSettings;
import io.slicewatch.rules.syntax.TeamNames;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Carries out operators' requests at the leader, each once, and answers when that is committed. */
final class Requests {
  private static final int REMEMBERED = 1_024;
  private static final int MOST_MEMBERS = 10_000;
  private static final int MOST_VALUE_CHARS = 4 << 20;
  private static final long PATIENCE_NS =
      Duration.ofSeconds(OperatorRequest.PATIENCE_SECONDS).toNanos();

  private record Waiting(Address from, long id, OperatorRequest request, long sinceNs) {}

  private final Context context;
  private final MapDraft draft;
  private final Liveness liveness;
  private final Shunning shunning;
  private final LaneTrimmer checkpoints;
  private final LoadHistory history;
  private final Changes changes;
  private final Upkeep upkeep;
  private final ClockKeeper keeper;
  private final List<Waiting> waiting = new ArrayList<>();

  /** By request ID, oldest first. The answer is null until there is one. */
  private final LinkedHashMap<Long, @Nullable Answer> taken = new LinkedHashMap<>();

  Requests(
      Context context,
      MapDraft draft,
      Liveness liveness,
      Shunning shunning,
      LaneTrimmer checkpoints,
      LoadHistory history,
      Changes changes,
      Upkeep upkeep,
      ClockKeeper keeper) {
    this.context = context;
    this.draft = draft;
    this.liveness = liveness;
    this.shunning = shunning;
    this.checkpoints = checkpoints;
    this.history = history;
    this.changes = changes;
    this.upkeep = upkeep;
    this.keeper = keeper;
  }

  void take(Address from, Forward forward, int term) {
    if (taken.containsKey(forward.id())) {
      Answer answer = taken.get(forward.id());
      if (answer != null) {
        context.send(from, answer);
      }
    } else if (forward.request().open() instanceof OperatorRequest request) {
      if (request instanceof OperatorRequest.GetStatus) {
        context.send(from, new Answer(forward.id(), -1, Parcel.of(status(term))));
      } else if (waiting.size() < REMEMBERED) {
        taken.put(forward.id(), null);
        if (taken.size() > REMEMBERED) {
          taken.pollFirstEntry();
        }
        waiting.add(new Waiting(from, forward.id(), request, context.monotonicNs()));
      }
    }
  }

  /** Carries out, in order, the requests that need not wait any longer. */
  void retryWaiting() {
    waiting.removeIf(each -> context.monotonicNs() - each.sinceNs > PATIENCE_NS || finish(each));
  }

  private boolean finish(Waiting each) {
    OperatorReply reply = carryOut(each.request, draft.map());
    if (reply == null) {
      return false;
    }
    draft.whenCommitted(() -> {
      Answer answer = new Answer(each.id, draft.committedVersion(), Parcel.of(reply));
      taken.replace(each.id, answer);
      context.send(each.from, answer);
    });
    return true;
  }

  /** Gives null if the request has to wait. */
  private @Nullable OperatorReply carryOut(OperatorRequest request, ClusterMap map) {
    return switch (request) {
      case OperatorRequest.Join join -> join(map, join);
      case OperatorRequest.ChangeRules rules -> changeRules(map, rules);
      case OperatorRequest.SuspendRules rules ->
          Changes.isPending(map) ? null : suspend(map, rules);
      case OperatorRequest.FinalizeUpgrade _ ->
          Changes.isPending(map) || !liveness.hasListened() ? null : finalizeUpgrade(map);
      case OperatorRequest.Drain drain -> drain(map, drain);
      case OperatorRequest.Vouch vouch -> liveness.hasListened() ? vouch(map, vouch) : null;
      case OperatorRequest.GiveUpDisks lost ->
          liveness.hasListened() ? giveUp(map, lost.nodes()) : null;
      case OperatorRequest.Succeed restore -> succeed(map, restore);
      case OperatorRequest.SetValue set -> setValue(map, set);
      case OperatorRequest.CatchUp _ -> new OperatorReply.Done("the node is up to date");
      case OperatorRequest.Shuffle shuffle -> shuffle(map, shuffle);
      default -> refuse("the leader does not take this request");
    };
  }

  private OperatorReply join(ClusterMap map, OperatorRequest.Join join) {
    OperatorReply.Joined known = OperatorReply.Joined.at(join.endpoint(), map);
    if (known != null) {
      return known;
    }
    if (join.cores() < 1 || join.memoryBytes() < 1 || join.endpoint().isBlank()) {
      return refuse("a node needs an address, a core and some memory");
    }
    if (map.members().size() >= MOST_MEMBERS) {
      return refuse("a cluster can have at most " + MOST_MEMBERS + " nodes");
    }
    int id = map.control().nextNode();
    Member member =
        Member.of(id, join.endpoint(), join.machine(), join.cores(), join.memoryBytes());
    draft.set(map.with(member.withState(false, false)));
    return join(draft.map(), join);
  }

  private @Nullable OperatorReply changeRules(ClusterMap map, OperatorRequest.ChangeRules rules) {
    if (Changes.isPending(map)) {
      return null;
    }
    Change change = Changes.lastOfRules(map);
    if (change.ruleFiles().equals(rules.ruleFiles())) {
      Set<String> past = change.fresh() ? Set.of() : change.typesBefore();
      return new OperatorReply.InForce(change.number(), change.effectiveNs(), past);
    } else if (change.number() > rules.after() || Changes.suspendsSince(map, rules.after())) {
      return new OperatorReply.Overtaken();
    } else if (map.logs().isEmpty() && !rules.fresh() && PastTypes.areAll(map)) {
      // Only lanes can give a change the time at which its past ends.
      return new OperatorReply.Refused(
          "nothing was changed: the cluster needs a second node first", true);
    }
    for (String file : rules.ruleFiles().keySet()) {
      String team = TeamNames.teamOfFile(file);
      boolean isNew = !team.isEmpty() && !change.ruleFiles().containsKey(file);
      if (isNew && TeamSettings.find(map.settings(), team) == null) {
        return refuse("the cluster has no team " + team);
      }
    }
    draft.set(Changes.changeRules(map, rules, history.drainedEverywhere(map)));
    return changeRules(draft.map(), rules);
  }

  private @Nullable OperatorReply suspend(ClusterMap map, OperatorRequest.SuspendRules request) {
    boolean isOperator = request.author().team().isEmpty();
    for (String rule : request.rules()) {
      String why = map.inForce().suspended().get(rule);
      if (request.resume() && !isOperator && why != null && !Change.isForTeamToResume(why)) {
        return refuse(
            "nothing was resumed: %s is suspended because %s, so an operator must resume it"
                .formatted(rule, why));
      }
    }
    String reason = isOperator ? Change.SUSPENDED_BY_OPERATOR : "its team asked for it";
    ClusterMap next = Changes.suspend(map, request.rules(), request.resume() ? null : reason);
    if (next.changes().size() > map.changes().size()) {
      String summary =
          Revision.summaryOf(request.resume() ? "resumed" : "suspended", request.rules());
      next = Changes.withRevision(next, new Revision(request.author(), summary, List.of()));
    }
    draft.set(next);
    String state = request.resume() ? "running: " : "suspended: ";
    return Changes.isPending(next)
        ? null
        : new OperatorReply.Done(state + String.join(", ", request.rules()));
  }

  /** A node that is not heard may be on its way back to the older release. */
  private @Nullable OperatorReply finalizeUpgrade(ClusterMap map) {
    int level =
        map.members().stream().mapToInt(node -> node.abilities().level()).max().orElseThrow();
    if (level <= map.level()) {
      return new OperatorReply.Done(
          "the cluster is at level " + map.level() + ", the highest that its nodes support");
    }
    List<Integer> ids = map.members().stream().map(Member::id).toList();
    List<Integer> silent = ids.stream().filter(node -> !liveness.heardLately(node)).toList();
    List<Integer> older =
        map.members().stream()
            .filter(node -> node.abilities().level() < level)
            .map(Member::id)
            .toList();
    if (!silent.isEmpty()) {
      return refuse("nothing was finalized: first start or drain " + ControllerWaits.nodes(silent));
    } else if (!older.isEmpty()) {
      return refuse("nothing was finalized: first upgrade " + ControllerWaits.nodes(older));
    }
    draft.set(Changes.raiseLevel(map, level));
    return null;
  }

  /** All of the nodes drain or none, so that no work moves to one that is about to go too. */
  private OperatorReply drain(ClusterMap before, OperatorRequest.Drain drain) {
    ClusterMap map = before;
    List<Integer> members = new ArrayList<>();
    for (int node : new TreeSet<>(drain.nodes())) {
      Member member = before.member(node);
      if (member != null) {
        members.add(node);
        map = map.with(member.withState(member.up(), !drain.cancel()));
      } else if (drain.cancel() || node < 0 || node >= before.control().nextNode()) {
        return noSuchNode(node);
      }
    }
    if (members.isEmpty()) {
      return new OperatorReply.Done(with(drain.nodes(), " has left", " have left"));
    }
    if (!drain.cancel() && Upkeep.staying(map).stream().filter(Member::up).count() < 2) {
      return refuse(
          "draining "
              + ControllerWaits.nodes(members)
              + " would leave fewer than two running nodes");
    }
    draft.set(map);
    return new OperatorReply.Done(
        drain.cancel()
            ? with(members, " stays", " stay")
            : with(members, " is draining", " are draining"));
  }

  private static String with(List<Integer> nodes, String ofOne, String ofSeveral) {
    return ControllerWaits.nodes(nodes) + (nodes.size() == 1 ? ofOne : ofSeveral);
  }

  /**
   * A word that outlasted its occasion would cover a later restart, so only waiting logs get it.
   * Any log may lack something on a restored disk, and each copy finds that out for itself.
   */
  private OperatorReply vouch(ClusterMap before, OperatorRequest.Vouch vouch) {
    int node = vouch.node();
    Member member = before.member(node);
    if (member == null) {
      return noSuchNode(node);
    }
    if (!liveness.heardLately(node)) {
      return refuse("node " + node + " is not running. Vouch for the node that has restarted");
    }

    List<Integer> missing =
        before.logs().stream()
            .flatMap(log -> log.nodes().stream())
            .distinct()
            .filter(other -> !liveness.heardLately(other))
            .toList();
    Voucher voucher = new Voucher(node, member.bootId(), vouch.restored(), missing);
    ClusterMap map = before;
    for (LogChain log : before.logs()) {
      if (vouch.restored() || !Collections.disjoint(log.open().holders(), missing)) {
        map = map.with(new LogCommand.Vouch(log.id(), log.open().epoch(), voucher).applyTo(log));
      }
    }
    for (ShardCopy copy : before.shards()) {
      if (vouch.restored() && copy.node() == node) {
        map = map.with(copy.withRestored(true));
      }
    }
    draft.set(map);
    return new OperatorReply.Done(
        "whatever waited for a missing node now trusts the disk of node "
            + node
            + (vouch.restored()
                ? ", and what that lacks is a gap. What did not wait has none: for copies of every folder, see 'slicewatch node mark-restored'"
                : ""));
  }

  private OperatorReply giveUp(ClusterMap before, List<Integer> nodes) {
    ClusterMap map = before;
    for (int node : nodes) {
      Member member = before.member(node);
      if (member == null && (node < 0 || node >= before.control().nextNode())) {
        return noSuchNode(node);
      } else if (member != null && member.up()) {
        return refuse("nothing was given up: node " + node + " is running, or was a moment ago");
      }
      map = member == null ? map : map.with(member.withState(false, true));
    }
    MovePlan plan = new MovePlan(map, history.loads());
    if (!LostDisks.giveUp(plan, nodes)) {
      return refuse("nothing was given up: first join nodes, so that two can hold the copies");
    }
    draft.set(upkeep.accept(plan));
    return new OperatorReply.Done(
        plan.notes().isEmpty()
            ? "nothing is lost with " + ControllerWaits.nodes(nodes) + " alone, so this only drains"
            : "what only " + ControllerWaits.nodes(nodes) + " held is given up, and becomes a gap");
  }

  /** With no lanes, a change of rules would be in force with no past. */
  private OperatorReply succeed(ClusterMap map, OperatorRequest.Succeed request) {
    Settings own = map.settings();
    Settings earlier = request.earlier();
    String restored = own.values().get(Settings.RESTORED_FROM);
    List<Map<String, String>> texts =
        map.changes().stream().map(Change::ruleFiles).filter(files -> !files.isEmpty()).toList();
    if (request.backup().equals(restored) && texts.stream().allMatch(request.ruleFiles()::equals)) {
      return new OperatorReply.Done("the settings have been restored already");
    } else if (restored != null) {
      return refuse("nothing was restored: this cluster was restored before, so found a new one");
    } else if (own.clusterId() == earlier.clusterId() || !texts.isEmpty()) {
      return refuse(
          "nothing was restored: a backup goes into a new cluster, which has had no rules");
    } else if (map.logs().isEmpty()) {
      return refuse("nothing was restored: the cluster needs a second node first");
    } else if (map.level() < Release.SECOND_LEVEL
        && earlier.values().containsKey(Settings.FORMER_DECLARATIONS)) {
      return refuse("nothing was restored: this backup needs 'slicewatch upgrade finalize' first");
    }
    Map<String, String> values = new TreeMap<>(earlier.values());
    values.remove(EventRetention.CHANGED_KEY);
    values.putAll(own.values());
    values.put(Settings.RESTORED_FROM, request.backup());
    boolean hasOwnWait = own.sourceWaitNs() != Settings.defaults(0).sourceWaitNs();
    long waitNs = (hasOwnWait ? own : earlier).sourceWaitNs();
    draft.set(
        map.with(
            new Settings(own.clusterId(), waitNs, earlier.verdictRetentionNs(), Map.of())
                .withValues(values)));
    return new OperatorReply.Done("the settings are restored");
  }

  private OperatorReply setValue(ClusterMap map, OperatorRequest.SetValue set) {
    Settings old = map.settings();
    Map<String, String> values = new TreeMap<>(old.values());
    values.compute(set.key(), (_, _) -> set.value());
    // A request that is sent again after a change of leader may find its own work.
    if (set.basis() != 0 && !values.equals(old.values()) && !set.equals(set.basedOn(map))) {
      return new OperatorReply.Overtaken();
    }
    long chars = old.withValues(values).valueChars();
    // Teams cannot use up the room for revocations, whose values are empty.
    boolean isEmpty = set.value() == null || set.value().isEmpty();
    if (chars > MOST_VALUE_CHARS + (isEmpty ? MOST_VALUE_CHARS / 4 : 0)) {
      return refuse("the cluster's settings may hold " + MOST_VALUE_CHARS + " characters in all");
    }
    draft.set(map.with(old.withValues(values)));
    return new OperatorReply.Done(set.key() + (set.value() == null ? " is removed" : " is set"));
  }

  private OperatorReply shuffle(ClusterMap map, OperatorRequest.Shuffle shuffle) {
    if (map.logs().isEmpty()) {
      return refuse("the cluster has nothing to move yet");
    }
    MovePlan plan = new MovePlan(map, history.loads());
    Shuffler shuffler = new Shuffler(plan, shuffle.choice());
    switch (shuffle.move()) {
      case SPLIT_SHARD -> shuffler.split();
      case MERGE_SHARDS -> shuffler.merge();
      case MOVE_SHARD -> shuffler.moveShard();
      case MOVE_LOG -> shuffler.moveLog();
      case ADD_LANE -> {
        if (!Changes.isPending(map)) {
          draft.set(Changes.addLanes(map, 1));
          return new OperatorReply.Done("add a lane, as asked");
        }
      }
    }
    draft.set(upkeep.accept(plan));
    return plan.notes().isEmpty()
        ? new OperatorReply.Refused("no such move is possible now", true)
        : new OperatorReply.Done(plan.notes().getFirst());
  }

  private ControllerStatus status(int term) {
    ClusterMap map = draft.map();
    Map<Integer, NodeLoad> nodes = new TreeMap<>();
    map.members().forEach(member -> nodes.put(member.id(), new NodeLoad(member.id(), 0, 0, 0, 0)));
    for (ShardCopy copy : map.shards()) {
      ShardLoad load = history.latest(copy.id());
      if (load != null) {
        NodeLoad part = new NodeLoad(copy.node(), load.cores(), load.rows(), load.bytes(), 0);
        nodes.merge(copy.node(), part, NodeLoad::plus);
      }
    }
    for (LogChain lane : map.lanes()) {
      LaneLoad load = history.loads().lanes().get(lane.id());
      int node = lane.primary().node();
      if (load != null) {
        nodes.merge(
            node, new NodeLoad(node, load.cpuCores(), 0, 0, load.connections()), NodeLoad::plus);
      }
    }
    List<ControllerStatus.Wait> waits = new ArrayList<>(shunning.waits(map));
    keeper.whyNoTime().ifPresent(why -> waits.add(new ControllerStatus.Wait(List.of(), why, "")));
    liveness.parted().stream().map(ControllerWaits::ofParted).forEach(waits::add);
    upkeep.shortages().stream().limit(1).map(ControllerWaits::of).forEach(waits::add);
    ControllerWaits.ofKeptEvents(upkeep.lackingKeptCopies(map)).ifPresent(waits::add);
    waits.addAll(
        ControllerWaits.of(
            map, changes.awaited(map), List.copyOf(history.lowDisks()), checkpoints::isProven));
    return new ControllerStatus(
        context.self().node(), term, waits, List.copyOf(nodes.values()), upkeep.notes(), 0);
  }

  private static OperatorReply noSuchNode(int node) {
    return refuse("the cluster has no node " + node);
  }

  private static OperatorReply refuse(String why) {
    return new OperatorReply.Refused(why, false);
  }
}
