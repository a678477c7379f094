package io.slicewatch.simulator.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.cluster.lane.KeptOut;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.lane.Poster;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.simulator.world.Host;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands for the HTTP port of one node's process. Posts wait in it while the process is paused, and
 * it hands them to the node's desk and tells it how far it has read, as the real server does.
 */
public final class FakePort {
  private static final long SWEEP_EVERY_NS = MILLISECONDS.toNanos(100);

  /** The answer of a node that is not ready yet. */
  public record Unavailable() implements Message {}

  private record Waiting(Post post, Poster poster, long arrivedNs, Consumer<Message> listener) {}

  private final Host host;
  private final Operator operator;
  private final Address desk;
  private final Context context;
  private final Queue<Waiting> socket = new ArrayDeque<>();
  private final long startedNs;
  private @Nullable KeptOut turnedAway;

  FakePort(Host host, Operator operator) {
    this.host = host;
    this.operator = operator;
    this.startedNs = host.monotonicNs();
    this.desk = PostDesk.address(host.id());
    this.context =
        host.spawn(new Address(host.id(), Address.Kind.CALLER, -1), _ -> new MessageInbox(_ -> {}));
    host.schedule(0, this::keepSweeping);
  }

  /** A post reaches the node now. The listener runs in the node's process, unless that ends. */
  public void accept(Post post, Poster poster, Consumer<Message> listener) {
    socket.add(new Waiting(post, poster, host.monotonicNs(), listener));
    host.schedule(0, this::read);
  }

  private void read() {
    if (host.actor(desk) == null
        && host.monotonicNs() - startedNs < PostDesk.START_PATIENCE.toNanos()) {
      return;
    }
    for (Waiting next = socket.poll(); next != null; next = socket.poll()) {
      if (host.actor(desk) == null) {
        if (next.post.parts().getFirst().ownTimes() == null) {
          turnedAway = new KeptOut(next.arrivedNs - 1, host.monotonicNs()).and(turnedAway);
        }
        context.send(
            Address.agent(host.id()),
            new PostDesk.Swept(next.arrivedNs - 1, false, turnedAway, turnedAway));
        next.listener.accept(new Unavailable());
      } else {
        operator.ask(
            desk,
            new PostDesk.Submit(next.post, false, false, next.arrivedNs - 1, host.monotonicNs())
                .from(next.poster),
            next.listener);
      }
    }
  }

  private void keepSweeping() {
    read();
    if (host.actor(desk) != null) {
      context.send(desk, new PostDesk.Swept(host.monotonicNs(), false, turnedAway, turnedAway));
      turnedAway = null;
    }
    host.schedule(SWEEP_EVERY_NS, this::keepSweeping);
  }
}
