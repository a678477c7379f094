package io.slicewatch.server.runtime;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.EventExecutor;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.shard.Dispatcher;
import io.slicewatch.cluster.verdicts.VerdictRelay;
import io.slicewatch.server.net.IoLoop;
import io.slicewatch.server.process.Threads;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives each actor its thread.
 *
 * <ul>
 *   <li>The agent and the controller share the control loop, with the control links.
 *   <li>Services that only pass messages on share a loop with links, which saves a wake-up each
 *       time.
 *   <li>Any other service gets a socket loop of its own. So do logs, which share them past two for
 *       each core. On one core all lanes share one, so that their messages to a node share a
 *       packet.
 *   <li>A shard gets a thread of its own at a low priority. The operating system shares the cores
 *       evenly between busy shards, and takes one back whenever a loop has work.
 * </ul>
 *
 * <p>An address keeps its thread while any actor of that address is alive, so one that is started
 * again runs after its predecessor has stopped.
 */
final class ActorThreads {
  private static final class Lease {
    final EventExecutor thread;
    int actors;

    Lease(EventExecutor thread) {
      this.thread = thread;
    }
  }

  private final IoLoop control = new IoLoop("control");
  private final Map<IoLoop, Integer> actorsByLoop = new LinkedHashMap<>();
  private final Map<Address, Lease> leases = new HashMap<>();
  private final int maxLoops;

  ActorThreads(int cores) {
    maxLoops = cores == 1 ? 1 : 2 * cores;
  }

  IoLoop control() {
    return control;
  }

  synchronized EventExecutor acquire(Address address, IoLoop linkLoop) {
    if (onlyPassesOn(address)) {
      return linkLoop;
    }
    Lease lease = leases.computeIfAbsent(address, _ -> new Lease(choose(address)));
    lease.actors++;
    return lease.thread;
  }

  synchronized void release(Address address) {
    if (onlyPassesOn(address)) {
      return;
    }
    Lease lease = requireNonNull(leases.get(address));
    if (--lease.actors == 0) {
      leases.remove(address);
      if (lease.thread instanceof IoLoop loop
          && (loop.equals(control) || actorsByLoop.containsKey(loop))) {
        actorsByLoop.computeIfPresent(loop, (_, actors) -> actors - 1);
      } else {
        var _ = lease.thread.shutdownGracefully(0, 1, SECONDS);
      }
    }
  }

  synchronized void stall(Duration length) {
    long untilNs = System.nanoTime() + length.toNanos();
    for (Lease lease : leases.values()) {
      lease.thread.execute(() -> {
        while (untilNs - System.nanoTime() > 0) {
          LockSupport.parkNanos(untilNs - System.nanoTime());
        }
      });
    }
  }

  synchronized void stop() {
    control.stop();
    actorsByLoop.keySet().forEach(IoLoop::stop);
  }

  private static boolean onlyPassesOn(Address address) {
    return address.equals(Dispatcher.address(address.node()))
        || address.equals(VerdictRelay.address(address.node()));
  }

  private EventExecutor choose(Address address) {
    return switch (address.kind()) {
      case AGENT, CONTROLLER -> control;
      case SHARD -> new DefaultEventExecutor(Threads.background("shard-" + address.id()));
      case SERVICE -> new IoLoop("service-" + address.id());
      case LOG ->
          maxLoops == 1 && address.id() == LogChain.VERDICTS
              ? new IoLoop("verdicts")
              : leastUsedLoop();
      case CALLER -> throw new IllegalArgumentException("a caller is not an actor");
    };
  }

  private IoLoop leastUsedLoop() {
    if (actorsByLoop.size() < maxLoops && !actorsByLoop.containsValue(0)) {
      actorsByLoop.put(new IoLoop("logs-" + actorsByLoop.size()), 0);
    }
    IoLoop loop = Collections.min(actorsByLoop.entrySet(), Map.Entry.comparingByValue()).getKey();
    actorsByLoop.merge(loop, 1, Integer::sum);
    return loop;
  }
}
