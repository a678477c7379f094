package io.slicewatch.server.api;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.runtime.NodeRuntime;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How a route asks the cluster's actors. Its calls block, and fail with a 503. */
public final class ClusterAccess {
  private static final Duration AGENT_PATIENCE =
      Duration.ofSeconds(OperatorRequest.PATIENCE_SECONDS + 2);
  private static final Duration VIEW_PATIENCE = Duration.ofSeconds(5);
  private static final Duration PRIMARY_PATIENCE = Duration.ofSeconds(8);
  private static final Duration READ_PATIENCE = Duration.ofSeconds(4);
  private static final int MAX_NODES_NAMED = 8;
  private static final long FIRST_RESEND_NS = 300_000_000;
  private static final Duration MAP_CHECK = Duration.ofMillis(50);

  private static final long RECENT_NS = 10_000_000;

  private record DatedView(OperatorReply.NodeView view, long askedNs) {}

  private final NodeRuntime runtime;
  private final RecentAnswer<StatusReport> status =
      new RecentAnswer<>(
          System::nanoTime, () -> StatusReport.of(Survey.take(this, _ -> true), node()));
  private final Supplier<@Nullable ClusterMap> maps;
  private final RuleSamples ruleSamples = new RuleSamples(this);
  private final long startedNs = System.nanoTime();
  private volatile boolean isStarting = true;
  private volatile @Nullable DatedView lastReadyView;

  public ClusterAccess(NodeRuntime runtime, Supplier<@Nullable ClusterMap> maps) {
    this.runtime = runtime;
    this.maps = maps;
  }

  /** The whole cluster's status, which in a large one may be some seconds old. */
  StatusReport status() {
    ClusterMap map = maps.get();
    return status.get(map == null ? 0 : map.members().size());
  }

  public RuleSamples ruleSamples() {
    return ruleSamples;
  }

  /** This node's ID. */
  public int node() {
    return runtime.node();
  }

  boolean hearsOtherRelease() {
    return runtime.peers().hearsOtherRelease();
  }

  List<Integer> refusers() {
    return runtime.peers().refusers();
  }

  long clusterId() {
    return runtime.peers().clusterId();
  }

  public OperatorReply.NodeView view() {
    Message view = await(ask(Address.agent(node()), new OperatorRequest.GetView(), VIEW_PATIENCE));
    if (view == null) {
      throw HttpFailure.unavailable("this node is too busy to answer");
    }
    return (OperatorReply.NodeView) view;
  }

  /**
   * Waits until a node that has just started is ready, or should have been. Turning a post away
   * would be a gap, so such a node keeps its posts, and their true times.
   */
  public void awaitStart() {
    while (isStarting) {
      String notReady = view().notReady();
      if (System.nanoTime() - startedNs > PostDesk.START_PATIENCE.toNanos()
          || notReady == null
          || notReady.equals(OperatorReply.NodeView.DRAINED)) {
        isStarting = false;
      } else {
        LockSupport.parkNanos(MAP_CHECK.toNanos());
      }
    }
  }

  /**
   * The view of a node that has not been drained. No lane hears of the posts that a drained one
   * turns away, so their clients must not be kept waiting.
   */
  public OperatorReply.NodeView memberView() {
    OperatorReply.NodeView view = view();
    if (OperatorReply.NodeView.DRAINED.equals(view.notReady())) {
      throw HttpFailure.elsewhere(OperatorReply.NodeView.DRAINED);
    }
    return view;
  }

  /** The same, of one that thinks that events can be accepted. Lanes may hear of no other. */
  public OperatorReply.NodeView readyView() {
    OperatorReply.NodeView view = memberView();
    if (view.notReady() != null) {
      throw HttpFailure.elsewhere("this node is not ready: " + view.notReady());
    }
    return view;
  }

  /** The same, but perhaps some milliseconds old, so that a stream of posts seldom asks for it. */
  OperatorReply.NodeView recentReadyView() {
    long nowNs = System.nanoTime();
    DatedView last = lastReadyView;
    if (last == null || nowNs - last.askedNs > RECENT_NS || !isOfNewestMap(last.view)) {
      last = new DatedView(readyView(), nowNs);
      lastReadyView = last;
    }
    return last.view;
  }

  private boolean isOfNewestMap(OperatorReply.NodeView view) {
    return view.map() != null && view.map().version() >= map().version();
  }

  /** The view of a node that knows the rules. One that is starting would seem to have none. */
  public OperatorReply.NodeView viewWithRules() {
    OperatorReply.NodeView view = view();
    if (view.services() == null) {
      throw HttpFailure.unavailable("this node does not know the rules yet: " + view.notReady());
    }
    return view;
  }

  /** The newest map that this node has. */
  public ClusterMap map() {
    ClusterMap map = maps.get();
    if (map == null) {
      OperatorReply.NodeView view = view();
      map = view.map();
      if (map == null) {
        throw HttpFailure.unavailable("this node is not ready: " + view.notReady());
      }
    }
    return map;
  }

  @Nullable ClusterMap mapIfAny() {
    return maps.get();
  }

  /** A map with all that the controller had decided when this was called. */
  public ClusterMap newestMap() {
    control(new OperatorRequest.CatchUp(), OperatorReply.Done.class);
    return Objects.requireNonNullElseGet(view().map(), this::map);
  }

  /** Whether this node has come by all that the controller had decided, in this much time. */
  public boolean catchesUp(Duration patience) {
    return await(ask(Address.agent(node()), new OperatorRequest.CatchUp(), patience))
        instanceof OperatorReply.Done;
  }

  /** Wraps a route that answers from this node's map, which is old if the node was cut off. */
  public HttpRoute.Handler whenCurrent(HttpRoute.Handler handler) {
    return call -> {
      // A lone voter knows all, and a question must not count as a decision of one on an old disk.
      if (!map().voters().equals(List.of(node()))) {
        if (!catchesUp(READ_PATIENCE)) {
          throw HttpFailure.unavailable(
              "the controller does not answer, so this node may not know the latest changes");
        }
        long version = Objects.requireNonNullElseGet(view().map(), this::map).version();
        for (long endNs = System.nanoTime() + READ_PATIENCE.toNanos();
            map().version() < version && System.nanoTime() - endNs < 0; ) {
          LockSupport.parkNanos(RECENT_NS / 10);
        }
      }
      return handler.handle(call);
    };
  }

  /**
   * Changes one of the settings' values, provided that nothing changes between the decision and the
   * change. Otherwise it decides again.
   *
   * @param decide may refuse by throwing, and returns null if there is nothing to do
   * @return whether it changed anything
   */
  public boolean changeValue(Function<ClusterMap, OperatorRequest.@Nullable SetValue> decide) {
    long untilNanos = System.nanoTime() + AGENT_PATIENCE.toNanos();
    do {
      ClusterMap map = newestMap();
      OperatorRequest.SetValue set = decide.apply(map);
      if (set == null
          || control(set.basedOn(map), OperatorReply.class) instanceof OperatorReply.Done) {
        return set != null;
      }
    } while (System.nanoTime() - untilNanos < 0);
    throw HttpFailure.unavailable("other requests keep changing the settings");
  }

  /** The newest map that this node has, once the cluster has logs. */
  public ClusterMap mapWithLogs() {
    ClusterMap map = map();
    if (map.logs().isEmpty()) {
      throw HttpFailure.unavailable("the cluster needs a second node");
    }
    return map;
  }

  /** Names the cluster and some of its nodes in an answer, so that the client can turn to those. */
  Answer withNodes(Answer answer) {
    // A node that has been cut off since it started has no map, but remembers where others were.
    ClusterMap map = maps.get();
    Stream<String> endpoints =
        map == null
            ? runtime.peers().knownEndpoints().stream()
            : map.members().stream().filter(Member::available).map(Member::endpoint);
    String nodes = endpoints.limit(MAX_NODES_NAMED).collect(Collectors.joining(","));
    return answer
        .with("Slicewatch-Cluster", HexFormat.of().toHexDigits(clusterId()))
        .with("Slicewatch-Nodes", nodes);
  }

  /** Has the controller carry out a request. */
  public <T extends OperatorReply> T control(OperatorRequest request, Class<T> replyType) {
    return switch (await(ask(Address.agent(node()), request, AGENT_PATIENCE))) {
      case null -> throw HttpFailure.unavailable("the controller did not answer");
      case OperatorReply.Refused refused ->
          throw new HttpFailure(refused.retry() ? 503 : 400, refused.message());
      case Message reply -> replyType.cast(reply);
    };
  }

  void tell(Address to, Message message) {
    runtime.tell(to, message);
  }

  public CompletableFuture<Message> ask(Address to, Message message, Duration patience) {
    return runtime.ask(to, message, patience);
  }

  /**
   * Asks a log's primary, and asks again when the log moves or the answer is late.
   *
   * @param holdNs how long the primary may rightly keep the question before it answers
   */
  public <T extends Message> T askPrimary(
      int log, Message message, long holdNs, Class<T> replyType) {
    return askPrimary(log, _ -> true, message, holdNs, replyType);
  }

  /** The same, but it gives up once the primary is on a node that is not wanted. */
  <T extends Message> T askPrimary(
      int log, IntPredicate isWanted, Message message, long holdNs, Class<T> replyType) {
    CompletableFuture<Message> first = new CompletableFuture<>();
    long giveUpNs = System.nanoTime() + holdNs + PRIMARY_PATIENCE.toNanos();
    long pauseNs = FIRST_RESEND_NS;
    long resendNs = 0;
    Segment asked = null;
    while (System.nanoTime() - giveUpNs < 0) {
      LogChain chain = mapWithLogs().log(log);
      if (!isWanted.test(chain.primary().node())) {
        throw HttpFailure.unavailable("the log has moved to another node");
      }
      boolean moved = asked == null || asked.epoch() != chain.open().epoch();
      if (moved || System.nanoTime() - resendNs >= 0) {
        pauseNs = moved ? FIRST_RESEND_NS : Math.min(2 * pauseNs, 4 * FIRST_RESEND_NS);
        resendNs = System.nanoTime() + holdNs + pauseNs;
        asked = chain.open();
        var _ =
            ask(chain.primary(), message, PRIMARY_PATIENCE.plusNanos(holdNs))
                .thenAccept(first::complete);
      }
      Message reply = await(first.copy().orTimeout(MAP_CHECK.toNanos(), NANOSECONDS));
      if (reply != null) {
        return replyType.cast(reply);
      }
    }
    throw HttpFailure.unavailable(
        (log == LogChain.VERDICTS ? "the verdict log" : "lane " + log)
            + " is not answering; see 'slicewatch status'");
  }

  /** Asks every lane's primary at once, and gives the replies in the order of the lanes. */
  public <T extends Message> List<T> askLanes(Message message, Class<T> replyType) {
    List<CompletableFuture<T>> replies =
        mapWithLogs().lanes().stream()
            .map(lane ->
                CompletableFuture.supplyAsync(
                    () -> askPrimary(lane.id(), message, 0, replyType), Thread::startVirtualThread))
            .toList();
    try {
      return replies.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof HttpFailure failure ? failure : e;
    }
  }

  /** Waits for a reply, and gives null if none came in time. */
  public static @Nullable Message await(CompletableFuture<Message> reply) {
    try {
      return reply.join();
    } catch (CompletionException timedOut) {
      return null;
    }
  }
}
