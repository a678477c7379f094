package io.slicewatch.simulator.world;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.runtime.MessageCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Carries messages between hosts, with delay and one-way cuts.
 *
 * <p>Messages on one link keep their order. One that is sent over a cut link is usually lost, but
 * as with TCP, some wait and arrive when the link heals, however old they are by then.
 */
public final class Network {
  /** Sees every message as it is sent. */
  public interface Observer {
    void sent(Address from, Address to, Message message);
  }

  /** Decides to lose a message between two hosts. */
  public interface Filter {
    boolean loses(Address from, Address to, Message message);
  }

  private static final int MAX_WAITING_MESSAGES = 200;

  /** Encoding is the dearest part of a seed, so after this many of a type, it is only sampled. */
  private static final int ALWAYS_ENCODED = 20;

  private static final int ENCODING_SAMPLE = 64;

  private static final long RETRANSMIT_NS = 200_000_000;
  private static final long LAST_RETRANSMIT_NS = 1_000_000_000;

  private static final class Link {
    final List<Runnable> waiting = new ArrayList<>();
    long lastArrivalNs;
    long extraDelayNs;
    int lossPercent;
    boolean cut;
    boolean keepsMessages;
  }

  Consumer<byte[]> frameObserver = _ -> {};
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Map<Long, Link> links = new LinkedHashMap<>();
  private final Map<String, Host> endpoints = new HashMap<>();
  private final Map<Class<?>, Integer> sentByType = new HashMap<>();
  private final Map<Integer, Long> sentUntilNs = new HashMap<>();
  private final Set<FakeConnection> connections = new LinkedHashSet<>();
  private final List<Observer> observers = new ArrayList<>();
  private Filter filter = (_, _, _) -> false;
  private long connectionsOpened;
  private long minDelayNs = 100_000;
  private long maxDelayNs = 500_000;

  Network(SimulatedWorld world, RandomGenerator random) {
    this.world = world;
    this.random = random;
  }

  public void addObserver(Observer observer) {
    observers.add(observer);
  }

  /** Shows every frame that an emitter sends. */
  public void setFrameObserver(Consumer<byte[]> observer) {
    frameObserver = observer;
  }

  public void setFilter(Filter filter) {
    this.filter = filter;
  }

  /** Sets the one-way delay of every link. */
  public void setDelay(Duration least, Duration most) {
    minDelayNs = least.toNanos();
    maxDelayNs = most.toNanos();
  }

  /** Delays what a host sends, or else what it is sent, until the returned task is run. */
  public Runnable delayOneWay(int id, boolean outward, Duration delay) {
    List<Link> slowed =
        world.hosts().stream()
            .map(other -> outward ? link(id, other.id()) : link(other.id(), id))
            .toList();
    slowed.forEach(link -> link.extraDelayNs = delay.toNanos());
    return () -> slowed.forEach(link -> link.extraDelayNs = 0);
  }

  /**
   * Loses a share of the packets between two hosts, both ways. As with TCP, what a lost packet held
   * comes later, and so does all that follows it.
   */
  public void losePackets(int one, int other, int percent) {
    link(one, other).lossPercent = percent;
    link(other, one).lossPercent = percent;
  }

  /** Cuts one direction between two hosts. */
  public void cut(int from, int to) {
    Link link = link(from, to);
    link.cut = true;
    link.keepsMessages = random.nextInt(3) == 0;
  }

  public boolean isCut(int from, int to) {
    return link(from, to).cut;
  }

  /** Cuts a host off from every other, both ways. */
  public void isolate(int id) {
    for (Host other : world.hosts()) {
      if (other.id() != id) {
        cut(id, other.id());
        cut(other.id(), id);
      }
    }
  }

  public void heal(int from, int to) {
    heal(link(from, to));
  }

  public void healAll() {
    List.copyOf(links.values()).forEach(this::heal);
  }

  /** Opens an emitter's connection to a lane, or to the directory, at an endpoint. */
  public FakeConnection connect(
      Host from, String endpoint, int lane, FakeConnection.Handler handler) {
    FakeConnection connection = new FakeConnection(this, from, endpoints.get(endpoint), handler);
    connections.add(connection);
    connectionsOpened++;
    connection.open(lane);
    return connection;
  }

  /** Breaks a host's emitter connections, as a proxy that closes its sockets does. */
  public void resetConnectionsOf(Host host) {
    connections.stream().filter(c -> c.touches(host)).toList().forEach(FakeConnection::reset);
  }

  /**
   * Acts as a proxy that stalls, closes its sockets to the emitters, and only afterwards passes on
   * what it held. So a host's old connections are overtaken by the new ones.
   */
  public void stallConnectionsOf(Host host, Duration untilClosed, Duration untilPassedOn) {
    for (FakeConnection connection : connections.stream().filter(c -> c.touches(host)).toList()) {
      Runnable passOn = connection.hold();
      world.schedule(untilClosed.toNanos(), connection::reset);
      world.schedule(untilClosed.plus(untilPassedOn).toNanos(), passOn);
    }
  }

  /** How many connections emitters have opened so far. */
  public long connectionsOpened() {
    return connectionsOpened;
  }

  void bind(Host host) {
    endpoints.put(host.endpoint(), host);
  }

  void closeConnectionsTo(ClientListener listener) {
    connections.stream()
        .filter(c -> c.servedBy(listener))
        .toList()
        .forEach(FakeConnection::closeFromServer);
  }

  void forget(FakeConnection connection) {
    connections.remove(connection);
  }

  void observe(Address from, Address to, Message message) {
    observers.forEach(observer -> observer.sent(from, to, message));
  }

  void send(Address from, Address to, Message message) {
    Host target = world.findHost(to.node());
    Link link = link(from.node(), to.node());
    boolean overCut =
        link.cut && (!link.keepsMessages || link.waiting.size() >= MAX_WAITING_MESSAGES);
    if (target == null || overCut || filter.loses(from, to, message)) {
      return;
    }
    Message arriving = throughCodec(message);
    Long branch = world.host(from.node()).branch;
    // Only what the cluster sends to itself has a cost, whatever a subscriber asks for.
    long bytes = to.kind() == Address.Kind.CALLER ? 0 : world.costs().bytesOf(message);
    carry(
        link,
        sendingNs(from.node(), bytes),
        () ->
            target.run(
                target.life(),
                () -> {
                  boolean parted =
                      branch != null && target.branch != null && !branch.equals(target.branch);
                  if (!parted || isControl(from) || isControl(to)) {
                    target.deliver(from, to, arriving);
                  }
                }));
  }

  private static boolean isControl(Address actor) {
    return actor.kind() == Address.Kind.AGENT || actor.kind() == Address.Kind.CONTROLLER;
  }

  /** Runs a task in the present process of a host once the link allows, and never loses it. */
  public void stream(Host from, Host to, Runnable arrival) {
    stream(from, to, 0, () -> {}, arrival);
  }

  /** The first task is the kernel's, and so runs even while the process is paused. */
  void stream(Host from, Host to, long bytes, Runnable atKernel, Runnable arrival) {
    long life = to.life();
    carry(
        link(from.id(), to.id()),
        sendingNs(from.id(), bytes),
        () -> {
          atKernel.run();
          to.run(life, arrival);
        });
  }

  /** How long until a host has sent some bytes, after those that it is sending already. */
  private long sendingNs(int host, long bytes) {
    long costNs = world.costs().sendNs(host, bytes);
    if (costNs == 0) {
      return 0;
    }
    long nowNs = world.elapsedNs();
    return sentUntilNs.merge(host, nowNs + costNs, (old, alone) -> Math.max(old + costNs, alone))
        - nowNs;
  }

  private void carry(Link link, long sendingNs, Runnable arrival) {
    if (link.cut) {
      link.waiting.add(arrival);
      return;
    }
    long nowNs = world.elapsedNs();
    long delayNs = sendingNs + link.extraDelayNs + random.nextLong(minDelayNs, maxDelayNs + 1);
    for (long retryNs = RETRANSMIT_NS;
        link.lossPercent > 0
            && random.nextInt(100) < link.lossPercent
            && retryNs < LAST_RETRANSMIT_NS;
        retryNs *= 2) {
      delayNs += retryNs;
    }
    link.lastArrivalNs = Math.max(link.lastArrivalNs, nowNs + delayNs);
    world.schedule(link.lastArrivalNs - nowNs, arrival);
  }

  private void heal(Link link) {
    link.cut = false;
    link.waiting.forEach(arrival -> carry(link, 0, arrival));
    link.waiting.clear();
  }

  private Link link(int from, int to) {
    return links.computeIfAbsent(from * 1_000_003L + to, _ -> new Link());
  }

  private Message throughCodec(Message message) {
    int sent = sentByType.merge(message.getClass(), 1, Integer::sum);
    return sent <= ALWAYS_ENCODED || sent % ENCODING_SAMPLE == 0
        ? Objects.requireNonNull(MessageCodec.decode(MessageCodec.encode(message)))
        : message;
  }
}
