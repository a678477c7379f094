package io.slicewatch.simulator.load;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.Poster;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.simulator.cluster.FakePort;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import io.slicewatch.simulator.load.TenantHistory.Cause;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.SimulatedWorld;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A client that posts its events over HTTP, one post at a time, and retries on any node.
 *
 * <p>No node can know how long a post was on its way to the cluster. So a first try arrives at the
 * instant at which its events happen, and only answers and retries cross the network. A client that
 * states its waits also keeps some posts back before their first try.
 */
final class PostingClient implements Client {
  private static final int FIRST_HOST = 10_000;
  private static final long RETRY_NS = MILLISECONDS.toNanos(200);
  private static final long LONGEST_WAIT_NS = MILLISECONDS.toNanos(3000);
  private static final int POSTS_FOR_EACH_WAIT = 30;
  private static final long OWN_TIMES_LAG_NS = MILLISECONDS.toNanos(50);

  /** How it makes a retry safe, and who gives its events their times. */
  enum Style {
    /** It retries only when it is told that nothing was taken. */
    PLAIN,
    KEYED,
    NUMBERED,
    OWN_TIMES
  }

  /** A post that has no answer yet. */
  private static final class Open {
    final List<Emission> events;
    final Post post;
    final boolean closes;
    int attempt;

    Open(List<Emission> events, Post post, boolean closes) {
      this.events = events;
      this.post = post;
      this.closes = closes;
    }
  }

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final String name;
  private final Host host;
  private final Style style;
  private final boolean statesWaits;
  private final Client neighbour;
  private final TenantHistory history;
  private final long bornNs;
  private final long timeoutNs;
  private final List<Emission> batch = new ArrayList<>();
  private @Nullable Open open;
  private @Nullable Emission lastTaken;
  private Emission.Tag tag = Emission.Tag.NONE;
  private @Nullable Long firstFaultNs;
  private long clusterAheadNs;
  private long promisedNs;
  private long incarnation = 1;
  private long sequence;
  private boolean mayBeForgotten;
  private int posts;
  private boolean answered;
  private boolean closing;
  private boolean closed;

  /**
   * @param neighbour it has the same event types, and takes the time from it
   */
  PostingClient(
      SimulatedCluster cluster,
      String name,
      Style style,
      boolean statesWaits,
      Client neighbour,
      TenantHistory history) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.random = world.newRandom();
    this.name = name;
    this.host = world.addHost(FIRST_HOST + world.hosts().size());
    this.style = style;
    this.statesWaits = statesWaits;
    this.neighbour = neighbour;
    this.history = history;
    this.bornNs = world.trueTimeNs();
    this.timeoutNs = MILLISECONDS.toNanos(random.nextInt(1_300, 4_000));
    cluster.openPorts();
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public Host host() {
    return host;
  }

  @Override
  public List<EventSchema> schemas() {
    return neighbour.schemas();
  }

  @Override
  public boolean canSend() {
    return open == null && isConnected() && !reachable().isEmpty();
  }

  @Override
  public boolean isConnected() {
    return !closing && (style == Style.OWN_TIMES ? answered : neighbour.isConnected() || answered);
  }

  @Override
  public void send(String type, Map<String, Object> fields, Emission.Tag after) {
    boolean own = style == Style.OWN_TIMES;
    Emission emission =
        new Emission(
            history.emissions().size(),
            name,
            name + "#" + (own || style == Style.NUMBERED ? "" : "%06d".formatted(posts)),
            type,
            fields,
            world.trueTimeNs(),
            own ? Emission.Timing.OWN : Emission.Timing.ARRIVAL,
            own ? ownTimeNs() : 0,
            after);
    history.add(emission);
    batch.add(emission);
    world.schedule(0, this::post);
  }

  @Override
  public Emission.Tag tag() {
    return tag;
  }

  @Override
  public long clusterTimeNs() {
    if (neighbour.isConnected()) {
      clusterAheadNs = neighbour.clusterTimeNs() - world.trueTimeNs();
    }
    return world.trueTimeNs() + clusterAheadNs;
  }

  @Override
  public void tick() {
    if (style == Style.OWN_TIMES && (answered || neighbour.isConnected())) {
      world.schedule(0, this::post);
    }
  }

  @Override
  public Runnable beginSilence() {
    allowGap(Cause.SILENCE);
    return () -> {};
  }

  @Override
  public void allowClockGap(Duration reach) {
    allowGap(Cause.LOSS, reach);
  }

  @Override
  public Runnable beginWrongClock(Duration error) {
    allowGap(Cause.LOSS, error);
    return () -> {};
  }

  @Override
  public void noteFaultOfCluster() {
    firstFaultNs = firstFaultNs == null ? world.trueTimeNs() : firstFaultNs;
    // A retry has no time of its own, so the cluster must doubt the order of what follows a fault.
    allowGap(style == Style.OWN_TIMES ? Cause.SILENCE : Cause.LOSS);
  }

  @Override
  public void noteRestore() {
    mayBeForgotten = true;
  }

  @Override
  public void close() {
    closing = true;
    post();
  }

  @Override
  public boolean isFinished() {
    return closing && open == null && (closed || style != Style.OWN_TIMES);
  }

  private long ownTimeNs() {
    return Math.max(promisedNs + 1, clusterTimeNs() - OWN_TIMES_LAG_NS);
  }

  private void post() {
    if (open != null || closed || (batch.isEmpty() && style != Style.OWN_TIMES)) {
      return;
    }
    List<Emission> events = List.copyOf(batch);
    batch.clear();
    open = new Open(events, encode(events), closing);
    posts++;
    sequence += events.size();
    Open post = open;
    if (statesWaits && random.nextInt(POSTS_FOR_EACH_WAIT) == 0) {
      world.schedule(random.nextLong(LONGEST_WAIT_NS), () -> attempt(post));
    } else {
      attempt(post);
    }
  }

  /** A short wait may make the events partly late, and a long one is a gap. */
  private Poster stateWait(Open post) {
    long waitedNs = statesWaits ? world.trueTimeNs() - post.events.getFirst().happenedNs() : 0;
    if (waitedNs > 0) {
      post.events.forEach(history::noteWait);
    }
    if (waitedNs >= Protocol.MAX_ERROR_NS || (waitedNs > 0 && firstFaultNs != null)) {
      // A node that has stood still must count the wait back from when that began.
      long reachNs = firstFaultNs == null ? 0 : world.trueTimeNs() - firstFaultNs + waitedNs;
      allowGap(Cause.LOSS, Duration.ofNanos(reachNs));
    }
    return new Poster(waitedNs, List.of());
  }

  private Post encode(List<Emission> events) {
    ByteArrayOutputStream values = new ByteArrayOutputStream();
    List<Post.Line> lines = new ArrayList<>();
    List<EventSchema> schemas =
        schemas().stream()
            .filter(schema ->
                style == Style.OWN_TIMES
                    || events.stream().anyMatch(event -> event.type().equals(schema.name())))
            .toList();
    for (Emission event : events) {
      int type = schemas.stream().map(EventSchema::name).toList().indexOf(event.type());
      byte[] bytes =
          TraceEvent.of(event.type(), name, 0, event.fields()).encode(schemas.get(type), false);
      long timeNs = style == Style.OWN_TIMES ? event.readingNs() : Post.ABSENT;
      long tagNs = event.tag().timeNs() == 0 ? Post.ABSENT : event.tag().timeNs();
      lines.add(
          new Post.Line(
              lines.size(),
              type,
              timeNs,
              tagNs,
              false,
              -1,
              values.size(),
              bytes.length,
              event.tag().giver()));
      values.writeBytes(bytes);
    }
    Post.Part part =
        switch (style) {
          case PLAIN -> new Post.Part(name, Post.Numbering.NODE, 0, 0, null, lines);
          case KEYED ->
              new Post.Part(
                  name,
                  Post.Numbering.KEY,
                  random.nextLong(),
                  random.nextInt(1 << 30),
                  null,
                  lines);
          case NUMBERED ->
              new Post.Part(name, Post.Numbering.CLIENT, incarnation, sequence, null, lines);
          case OWN_TIMES -> {
            promisedNs = ownTimeNs() - 1;
            Post.OwnTimes times = new Post.OwnTimes(0, promisedNs, closing);
            yield new Post.Part(name, Post.Numbering.CLIENT, incarnation, sequence, times, lines);
          }
        };
    return new Post(schemas, List.of(part), values.toByteArray(), null);
  }

  private void attempt(Open post) {
    int attempt = ++post.attempt;
    List<Host> nodes = reachable();
    if (nodes.isEmpty()) {
      world.schedule(RETRY_NS, () -> attempt(post));
      return;
    }
    Host node = nodes.get(random.nextInt(nodes.size()));
    Consumer<Message> listener =
        answer -> {
          if (post.equals(open) && post.attempt == attempt) {
            take(post, answer);
          }
        };
    cluster
        .port(node)
        .accept(
            post.post,
            stateWait(post),
            answer -> world.network().stream(node, host, () -> listener.accept(answer)));
    world.schedule(timeoutNs, () -> listener.accept(new FakePort.Unavailable()));
  }

  private void take(Open post, Message answer) {
    post.events.forEach(event -> history.noteAnswer(event, world.trueTimeNs()));
    if (answer instanceof Post.Taken taken) {
      for (int i = 0; i < post.events.size(); i++) {
        if (taken.repeatsMayBeRefused() || taken.refused().containsKey(i)) {
          history.allowLoss(post.events.get(i));
        }
      }
      lastTaken = post.events.isEmpty() ? lastTaken : post.events.getLast();
      tag =
          post.events.isEmpty()
              ? tag
              : new Emission.Tag(taken.tag().timeNs(), taken.tag().giver(), lastTaken, true, 0);
      finish(post);
      repeatNowAndThen(post);
    } else if (answer instanceof Post.Conflict && mayBeForgotten) {
      // It no longer has the events that the cluster asks for, so it starts to count again.
      mayBeForgotten = false;
      post.events.forEach(history::allowLoss);
      incarnation++;
      sequence = 0;
      open = null;
      batch.addAll(0, post.events);
      post();
    } else if (answer instanceof Post.Conflict conflict) {
      throw new AssertionError(name + " kept to its numbers, and got " + conflict);
    } else if (style == Style.PLAIN && !(answer instanceof Post.Busy)) {
      post.events.forEach(history::noteGivenUp);
      finish(post);
    } else {
      post.attempt++;
      world.schedule(RETRY_NS, () -> attempt(post));
    }
  }

  private void finish(Open post) {
    open = null;
    answered = true;
    closed = post.closes;
    if (closing) {
      post();
    }
  }

  /** A proxy may send a post again that the client has had its answer to. */
  private void repeatNowAndThen(Open post) {
    if (style != Style.PLAIN && random.nextInt(10) == 0) {
      world.schedule(random.nextLong(timeoutNs), () -> repeat(post));
    }
  }

  private void repeat(Open post) {
    // Its token names its types, so that a gap for the repeat is no other tenant's.
    Poster proxy = new Poster(0, List.copyOf(typeNames()));
    reachable().stream()
        .findAny()
        .ifPresent(node -> cluster.port(node).accept(post.post, proxy, _ -> {}));
    // To the cluster, a numbered client has then waited all that time for an answer.
    if (style == Style.NUMBERED
        && lastTaken != null
        && world.trueTimeNs() - lastTaken.happenedNs() >= Protocol.MAX_ERROR_NS) {
      allowGap(Cause.LOSS);
    }
  }

  private List<Host> reachable() {
    return cluster.hosts().stream()
        .filter(node -> node.running() && cluster.map().member(node.id()) != null)
        .filter(node -> !world.network().isCut(host.id(), node.id()))
        .toList();
  }

  private void allowGap(Cause cause) {
    allowGap(cause, Duration.ZERO);
  }

  private void allowGap(Cause cause, Duration reach) {
    history.allowGap(
        new TenantHistory.PossibleGap(typeNames(), lastTaken, bornNs, cause, reach.toNanos()));
  }
}
