package io.slicewatch.simulator.faults;

import io.slicewatch.cluster.lane.LaneMessage;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.simulator.load.Client;
import io.slicewatch.simulator.load.EmitterClient;
import io.slicewatch.simulator.load.Tenant;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.Network;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;

/** Faults of applications. Those that may lose an event fall only on the lossy tenant. */
final class SourceFaults {
  /** Well inside the shortest wait for a silent source, even twice in a row. */
  private static final Duration BRIEF = Duration.ofMillis(1_500);

  private static final Duration LONG = Duration.ofSeconds(12);
  private static final int BURST_EVENTS = 2_500;

  /** More gaps than this might be merged, and then dismissing each would not dismiss them all. */
  private static final int MOST_VANISHED = 8;

  private final SimulatedCluster cluster;
  private final Operator operator;
  private final Schedule schedule;
  private final ClockFaults clocks;
  private final List<Tenant> tenants;
  private final Tenant lossy;

  /** When a source's host died, by the source's own clock and truly. */
  private record Death(long readingNs, long trueNs) {}

  /** The last of each name. */
  private final Map<String, Death> deaths = new TreeMap<>();

  private boolean givesTimesOfDeath;
  private boolean overflowed;
  private int vanished;

  SourceFaults(
      SimulatedCluster cluster,
      Operator operator,
      Schedule schedule,
      ClockFaults clocks,
      List<Tenant> tenants) {
    this.clocks = clocks;
    this.cluster = cluster;
    this.operator = operator;
    this.schedule = schedule;
    this.tenants = tenants;
    this.lossy = tenant(Tenant.Fate.LOSSY);
  }

  void strike(Fault fault) {
    boolean harmless = EnumSet.range(Fault.SOURCE_RESTART, Fault.SOURCE_STRAGGLES).contains(fault);
    EmitterClient client = schedule.pick((harmless ? schedule.pick(tenants) : lossy).emitters());
    Application application = client.application();
    if (!application.isWatched()) {
      return;
    }
    Host host = application.host();
    String what = fault + " of " + application.name();
    switch (fault) {
      case SOURCE_RESTART -> {
        schedule.note(what);
        application.reopen();
      }
      case SOURCE_CRASH -> {
        application.kill();
        schedule.undoWithin(BRIEF, what, application::boot);
      }
      case SOURCE_STRAGGLES -> {
        host.pause();
        schedule.undoWithin(BRIEF, what, host::resume);
      }
      case SOURCE_CUT_OFF -> cutOff(what, client);
      case SOURCE_SUSPENSION -> clocks.suspendSource(what, client, LONG);
      case SOURCE_HOST_LOSS -> {
        noteDeath(application);
        client.loseHost(schedule.random().nextBoolean());
        schedule.undoWithin(LONG, what, application::boot);
      }
      case SOURCE_DROPS -> {
        schedule.note(what);
        client.dropNext(schedule.random().nextInt(1, 4));
      }
      case SOURCE_OVERFLOW -> {
        schedule.note(what);
        lossy.send(
            client, schedule.random().nextInt(overflowed ? BURST_EVENTS / 10 : BURST_EVENTS));
        overflowed = true;
      }
      default -> throw new IllegalArgumentException(fault + " is not a fault of sources");
    }
  }

  /** Starts an application that cannot reach the cluster for a while, and emits meanwhile. */
  void startCutOff() {
    lossy
        .addNewcomer(cluster)
        .ifPresent(client -> cutOff("NEWCOMER_CUT_OFF of " + client.name(), client));
  }

  /** Starts two applications while every node is down. The cluster must wait for them. */
  void startInOutage() {
    Tenant tenant = schedule.random().nextBoolean() ? lossy : tenant(Tenant.Fate.STEADY);
    for (int i = 0; i < 2; i++) {
      tenant.addNewcomer(cluster).ifPresent(client -> schedule.note(client.name() + " starts"));
    }
  }

  /** The clients that may be cut off along with some nodes. */
  List<Client> exposedClients() {
    return lossy.clients();
  }

  /** Lets an application fall idle, and takes its host away once all its events are accepted. */
  void vanish() {
    EmitterClient client = schedule.pick(tenant(Tenant.Fate.VOUCHED).emitters());
    Application application = client.application();
    if (!application.isWatched() || vanished++ >= MOST_VANISHED) {
      return;
    }
    Runnable vanish =
        schedule.inThisStep(() -> {
          noteDeath(application);
          client.vanish(schedule.random().nextBoolean());
          schedule.note("SOURCE_VANISHES of " + application.name());
          cluster.world().schedule(schedule.random().nextLong(LONG.toNanos()), application::boot);
        });
    application.whenIdle(() -> cluster.world().schedule(0, vanish));
  }

  private Tenant tenant(Tenant.Fate fate) {
    return tenants.stream().filter(tenant -> tenant.fate() == fate).findAny().orElseThrow();
  }

  /** Retires the sources whose hosts have died. A lane leaves alone those that it still hears. */
  void retireDead() {
    if (givesTimesOfDeath) {
      deaths.forEach((name, death) ->
          retire(
              node -> new LaneMessage.Retire(Set.of(name), null, Set.of(), dateOn(node, death))));
    } else if (!deaths.isEmpty()) {
      retire(_ -> new LaneMessage.Retire(new TreeSet<>(deaths.keySet()), null));
    }
  }

  private void retire(IntFunction<Message> requestForNode) {
    for (LogChain lane : cluster.map().lanes()) {
      operator.ask(lane.primary(), requestForNode.apply(lane.primary().node()), _ -> {});
    }
  }

  /** A host that was suspended may have died before it learned how far behind its clock was. */
  private long dateOn(int node, Death death) {
    long agoNs = cluster.world().trueTimeNs() - death.trueNs;
    return cluster.world().host(node).actor(Address.agent(node)) instanceof NodeAgent agent
        ? Math.max(death.readingNs, agent.services().clock().nowNs() - agoNs)
        : death.readingNs;
  }

  void giveTimesOfDeath() {
    givesTimesOfDeath = true;
  }

  private void noteDeath(Application application) {
    Death death = new Death(application.clusterTimeNs(), cluster.world().trueTimeNs());
    deaths.merge(
        application.name(),
        death,
        (earlier, last) -> new Death(Math.max(earlier.readingNs, last.readingNs), last.trueNs));
  }

  private void cutOff(String what, Client client) {
    Host host = client.host();
    Network network = cluster.world().network();
    Runnable endSilence = client.beginSilence();
    network.isolate(host.id());
    if (schedule.random().nextBoolean()) {
      network.resetConnectionsOf(host);
    }
    schedule.undoWithin(
        LONG,
        what,
        () -> {
          endSilence.run();
          for (Host other : List.copyOf(cluster.world().hosts())) {
            network.heal(host.id(), other.id());
            network.heal(other.id(), host.id());
          }
        });
  }
}
