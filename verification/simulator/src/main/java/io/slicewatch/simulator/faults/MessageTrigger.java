package io.slicewatch.simulator.faults;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.Network;
import io.slicewatch.simulator.world.SimulatedWorld;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds a fault back until a message of some kind is sent, and then aims it at one of its ends.
 *
 * <p>The dangerous moments of a protocol last a millisecond, so faults at random times seldom meet
 * them. Every kind of message is as likely to be chosen, however rare it is.
 */
final class MessageTrigger implements Network.Observer {
  private static final int MOST_WAITING = 8;
  private static final long MOST_DELAY_NS = MILLISECONDS.toNanos(3);

  private record Waiting(Class<?> kind, Consumer<Host> strike) {}

  private final SimulatedWorld world;
  private final Schedule schedule;
  private final Set<Class<?>> kinds = new LinkedHashSet<>();
  private final List<Waiting> waiting = new ArrayList<>();

  MessageTrigger(SimulatedWorld world, Schedule schedule) {
    this.world = world;
    this.schedule = schedule;
    world.network().addObserver(this);
  }

  void lay(Consumer<Host> strike) {
    if (waiting.size() == MOST_WAITING) {
      waiting.removeFirst();
    }
    waiting.add(new Waiting(schedule.pick(List.copyOf(kinds)), strike));
  }

  @Override
  public void sent(Address from, Address to, Message message) {
    kinds.add(message.getClass());
    for (int i = 0; i < waiting.size(); i++) {
      if (waiting.get(i).kind().equals(message.getClass())) {
        Consumer<Host> strike = waiting.remove(i).strike();
        int node = schedule.random().nextBoolean() ? from.node() : to.node();
        Optional<Host> victim = world.hosts().stream().filter(host -> host.id() == node).findAny();
        world.schedule(schedule.random().nextLong(MOST_DELAY_NS), () -> victim.ifPresent(strike));
        return;
      }
    }
  }
}
