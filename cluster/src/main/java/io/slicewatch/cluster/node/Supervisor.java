package io.slicewatch.cluster.node;

import io.slicewatch.cluster.kept.EventKeeper;
import io.slicewatch.cluster.kept.EventRetention;
import io.slicewatch.cluster.kept.Keeping;
import io.slicewatch.cluster.kept.KeptWriter;
import io.slicewatch.cluster.lane.Detours;
import io.slicewatch.cluster.lane.Lane;
import io.slicewatch.cluster.lane.ParkedSources;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.log.LogActor;
import io.slicewatch.cluster.log.RestoredMarks;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.cluster.shard.Dispatcher;
import io.slicewatch.cluster.shard.Shard;
import io.slicewatch.cluster.verdicts.VerdictRelay;
import io.slicewatch.cluster.verdicts.VerdictStore;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the actors that the map gives this node, and removes the files of those that it does not. It
 * is given only maps that were decided after this process started: an older one could disown files
 * that the node has been given since.
 */
final class Supervisor {
  private static final long SWEEP_PERIOD_NS = Duration.ofSeconds(2).toNanos();

  private final Context context;
  private final NodeServices services;
  private final Keeping keeping;
  private final int self;
  private final Set<Address> running = new LinkedHashSet<>();
  private final Set<Address> followers = new LinkedHashSet<>();
  private @Nullable ClusterMap map;

  private boolean restored;
  private Context.@Nullable Timer sweeper;
  private Set<Address> kept = Set.of();
  private Set<String> unwanted = Set.of();

  Supervisor(Context context, NodeServices services, Keeping keeping) {
    this.keeping = keeping;
    this.context = context;
    this.services = services;
    this.self = context.self().node();
  }

  /** The map that the actors have. */
  @Nullable ClusterMap map() {
    return map;
  }

  void addFollower(Address follower) {
    followers.add(follower);
    if (map != null) {
      context.send(follower, new MapUpdate(map));
    }
  }

  /** Removes files but starts nothing, for a node whose disk is too full for it to run. */
  void tidy(ClusterMap next) {
    keepFilesOf(wanted(next).keySet());
  }

  private void keepFilesOf(Set<Address> actors) {
    if (sweeper == null) {
      sweeper = context.every(SWEEP_PERIOD_NS, this::sweep);
    }
    kept = Set.copyOf(actors);
  }

  /** An operator's word for this disk, which the logs need as they start. */
  void noteVouched(boolean asRestored) {
    restored = asRestored && map == null;
    if (restored) {
      RestoredMarks.set(context.disk());
    }
  }

  void follow(ClusterMap next) {
    map = next;
    keeping.follow(next.settings());
    Map<Address, Function<Context, Actor>> wanted = wanted(next);
    keepFilesOf(wanted.keySet());
    MapUpdate update = new MapUpdate(next);
    for (Address actor : List.copyOf(running)) {
      if (wanted.remove(actor) != null) {
        context.send(actor, update);
      } else {
        running.remove(actor);
        context.stop(actor);
      }
    }
    running.addAll(wanted.keySet());
    if (!wanted.isEmpty()) {
      unwanted = Set.of();
    }
    wanted.forEach(context::spawn);
    restored = false;
    followers.forEach(follower -> context.send(follower, update));
  }

  /** Stops every actor for good, and leaves all files as they are. */
  void standDown() {
    if (sweeper != null) {
      sweeper.cancel();
    }
    running.forEach(context::stop);
    running.clear();
  }

  private Map<Address, Function<Context, Actor>> wanted(ClusterMap next) {
    Map<Address, Function<Context, Actor>> wanted = new LinkedHashMap<>();
    if (!next.logs().isEmpty() && next.member(self) != null) {
      wanted.put(PostDesk.address(self), own -> new PostDesk(own, services, next));
      wanted.put(Detours.address(self), own -> new Detours(own, next));
      wanted.put(Dispatcher.address(self), own -> new Dispatcher(own, next));
      wanted.put(VerdictRelay.address(self), own -> new VerdictRelay(own, next));
      if (EventRetention.of(next.settings()).isOn()) {
        wanted.put(EventKeeper.address(self), own -> new EventKeeper(own, services, keeping, next));
      }
    }
    for (LogChain log : next.logs()) {
      if (log.candidates().contains(self)
          || log.segments().stream().anyMatch(s -> s.involves(self))) {
        int id = log.id();
        boolean isRestored = restored;
        wanted.put(
            Address.log(self, id), own -> logActor(own, next, id).onRestoredDisk(isRestored));
      }
    }
    for (ShardCopy copy : next.shards()) {
      if (copy.node() == self) {
        wanted.put(Address.shard(self, copy.id()), own -> new Shard(own, services, next, copy));
      }
    }
    return wanted;
  }

  private LogActor logActor(Context own, ClusterMap first, int log) {
    if (log == LogChain.VERDICTS) {
      return new LogActor(
          own, services, first, log, current -> new VerdictStore(own, services, current));
    }
    ParkedSources parked = new ParkedSources();
    var _ = own.listen(Protocol.standbyFor(log), parked);
    KeptWriter writer = new KeptWriter(own, services, log, keeping);
    return new LogActor(
        own,
        services,
        first,
        log,
        current -> new Lane(own, services, current, log, parked).keepingEventsIn(writer),
        writer);
  }

  /** A folder goes at the second sweep that finds it, when its actor has had time to stop. */
  private void sweep() {
    Set<String> found = new HashSet<>();
    sweep("log", Address.Kind.LOG, found);
    sweep("shard", Address.Kind.SHARD, found);
    unwanted = found;
    if (!kept.contains(EventKeeper.address(self))) {
      EventKeeper.deleteAll(context.disk());
    }
  }

  private void sweep(String parent, Address.Kind kind, Set<String> found) {
    for (String name : context.disk().list(parent)) {
      if (name.matches("-?\\d{1,18}")
          && !kept.contains(new Address(self, kind, Long.parseLong(name)))) {
        String folder = parent + "/" + name;
        found.add(folder);
        if (unwanted.contains(folder) && !hasEventsToKeep(kind, Long.parseLong(name))) {
          context.disk().delete(folder);
        }
      }
    }
  }

  /** Whether a folder is a lane's, whose last entries the {@link EventKeeper} has yet to copy. */
  private boolean hasEventsToKeep(Address.Kind kind, long id) {
    return kind == Address.Kind.LOG
        && map != null
        && running.contains(EventKeeper.address(self))
        && map.lanes().stream().anyMatch(lane -> lane.id() == id && keeping.needsSegments(lane));
  }
}
