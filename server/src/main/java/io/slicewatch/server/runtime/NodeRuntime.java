package io.slicewatch.server.runtime;

import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.server.disk.FileDisk;
import io.slicewatch.server.net.Envelope;
import io.slicewatch.server.net.Listeners;
import io.slicewatch.server.net.PeerLinks;
import io.slicewatch.server.security.Guard;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A node's actors, and the delivery of their messages. */
public final class NodeRuntime implements AutoCloseable {
  static final SecureRandom SEEDS = new SecureRandom();

  final CoreMeter coreMeter = new CoreMeter();

  private final int node;
  private final FileDisk disk;
  private final BiConsumer<String, Throwable> onFailure;
  private final ActorThreads actorThreads;
  private final PeerLinks peers;
  private final Listeners listeners = new Listeners();
  private final Map<Address, ActorContext> actors = new ConcurrentHashMap<>();
  private final Callers callers = new Callers();
  private final LongAdder droppedMessages = new LongAdder();

  private boolean closed;

  /** Makes a runtime with no actors. {@code onFailure} must not let the node go on. */
  public NodeRuntime(
      long clusterId,
      Member self,
      FileDisk disk,
      @Nullable Guard guard,
      BiConsumer<String, Throwable> onFailure) {
    this.node = self.id();
    this.disk = disk;
    this.onFailure = onFailure;
    this.actorThreads = new ActorThreads(self.cores());
    this.peers =
        new PeerLinks(
            clusterId,
            self,
            guard,
            actorThreads.control(),
            this::receive,
            why -> onFailure.accept("its ID is in use", why));
  }

  public int node() {
    return node;
  }

  public PeerLinks peers() {
    return peers;
  }

  public Listeners listeners() {
    return listeners;
  }

  public FileDisk disk() {
    return disk;
  }

  /** The messages dropped because a link's queue or an actor's was full. */
  public long droppedMessages() {
    return droppedMessages.sum() + peers.counts().droppedMessages();
  }

  public synchronized void spawn(Address address, Function<Context, Actor> factory) {
    if (actors.containsKey(address)) {
      throw new IllegalStateException(address + " is running already");
    }
    if (!closed) {
      ActorContext context =
          new ActorContext(
              this, address, actorThreads.acquire(address, peers.firstDataLoop()), factory);
      actors.put(address, context);
      context.start();
    }
  }

  public void stop(Address address) {
    var _ = end(address);
  }

  /** Sends a message from outside the actors. The first reply completes the future. */
  public CompletableFuture<Message> ask(Address to, Message message, Duration timeout) {
    CompletableFuture<Message> reply = new CompletableFuture<>();
    long caller = callers.add(reply, timeout);
    send(new Address(node, Address.Kind.CALLER, caller), to, message);
    return reply;
  }

  /** Sends a message that has no reply, from outside the actors. */
  public void tell(Address to, Message message) {
    send(new Address(node, Address.Kind.CALLER, 0), to, message);
  }

  /** For a rehearsal: keeps the actors from running, as a pause of the process would. */
  public void stall(Duration length) {
    actorThreads.stall(length);
  }

  /** Stops every actor, and then the threads. */
  @Override
  public void close() {
    List<CompletableFuture<?>> stops = new ArrayList<>();
    synchronized (this) {
      closed = true;
      List.copyOf(actors.keySet()).forEach(address -> stops.add(end(address)));
    }
    stops.forEach(CompletableFuture::join);
    peers.close();
    actorThreads.stop();
  }

  void send(Address from, Address to, Message message) {
    if (to.node() != node) {
      peers.send(new Envelope(from, to, message));
    } else if (to.kind() == Address.Kind.CALLER) {
      callers.answer(to.id(), message);
    } else {
      ActorContext actor = actors.get(to);
      if (actor != null) {
        actor.deliver(from, message);
      }
    }
  }

  void fail(String what, Throwable cause) {
    onFailure.accept(what, cause);
  }

  private synchronized CompletableFuture<?> end(Address address) {
    ActorContext context = actors.remove(address);
    CompletableFuture<Address> stopped = new CompletableFuture<>();
    if (context != null) {
      context.end(() -> {
        actorThreads.release(address);
        stopped.complete(address);
      });
    }
    return stopped;
  }

  private void receive(Envelope envelope, int sizeBytes) {
    if (envelope.to().kind() == Address.Kind.CALLER) {
      callers.answer(envelope.to().id(), envelope.message());
      return;
    }
    ActorContext actor = actors.get(envelope.to());
    if (actor != null && !actor.offer(envelope.from(), envelope.message(), sizeBytes)) {
      droppedMessages.increment();
    }
  }
}
