package io.slicewatch.cluster.lane;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the posts that reach one node to their lanes, and tells lanes how far it has got.
 *
 * <p>A post without times happened when it reached the node, so a lane's frontier must not pass
 * that moment while the post is on its way. The desk therefore {@linkplain Report reports} the time
 * before which every post that reached the node has been committed or turned away. That is the
 * node's promise to the {@link NodeWatch}. Its lease lasts for 10 minutes after its last such post.
 *
 * <p>The desk holds back each answer until the post's time has provably passed. So whatever a
 * client posts after an answer is ordered after that post, on any node and whatever its tags were.
 */
public final class PostDesk implements Actor {
  /**
   * A post from this node's port. The answer is its lane's, {@link Unanswered} or {@link CutOff}.
   * Times are by the node's monotonic clock.
   *
   * @param post has no arrival yet, and no numbers in parts that the node is to number
   * @param refused whether the post is only to be made a gap. Its lines are what could be read
   * @param onArrival whether its events count as happening when their lane takes them
   * @param earliestNs the last moment at which it had not reached the node
   * @param change the newest change that the node knew when it read the events
   * @param again the answer that made the node read this post again, if one did
   * @param home what chooses its lane, or null for the name of its first source
   * @param key not read. It keeps the shape that was released
   * @param poster counts only for a post that is timed by its arrival
   */
  public record Submit(
      Post post,
      boolean refused,
      boolean onArrival,
      long earliestNs,
      long readNs,
      int change,
      @Nullable Reread again,
      @Nullable String home,
      @Nullable Long key,
      Poster poster)
      implements Message {
    /** Submits a post to the lane of its first source. */
    public Submit(
        Post post,
        boolean refused,
        boolean onArrival,
        long earliestNs,
        long readNs,
        int change,
        @Nullable Reread again) {
      this(post, refused, onArrival, earliestNs, readNs, change, again, null, null, Poster.PLAIN);
    }

    /** Submits a post whose reading no change of rules can outdate. */
    public Submit(Post post, boolean refused, boolean onArrival, long earliestNs, long readNs) {
      this(post, refused, onArrival, earliestNs, readNs, Integer.MAX_VALUE, null);
    }

    /**
     * Asks only whether the node knows the newest rules. If not, the answer is a {@link Reread}.
     */
    public static Submit toConfirm(int change, @Nullable Reread again) {
      Post.Part none = new Post.Part("", Post.Numbering.NODE, 0, 0, null, List.of());
      Post empty = new Post(List.of(), List.of(none), new byte[0], null);
      return new Submit(empty, true, true, 0, 0, change, again);
    }

    public Submit from(Poster client) {
      return new Submit(
          post, refused, onArrival, earliestNs, readNs, change, again, home, key, client);
    }
  }

  /**
   * The post must be read again once the node knows this change. For {@link #PATIENCE} the desk
   * still answers for its time, and keeps its numbers, since an earlier copy may have been taken.
   */
  public record Reread(long id, int change) implements Message {}

  /**
   * The lane did not answer in time. It has taken all of the post or none.
   *
   * @param mayBeTaken false if the post was never sent to it
   */
  public record Unanswered(int lane, boolean mayBeTaken) implements Message {
    Unanswered(int lane) {
      this(lane, true);
    }
  }

  /** The node reaches no lane, and has passed nothing on. The client should turn to another. */
  public record CutOff() implements Message {}

  /**
   * Every post that reached the port before this monotonic time has been submitted. A desk that is
   * never told so has no port, and gets each post as it arrives. If the port has lately turned
   * posts away, it also tells the node's agent, since there may be no desk yet.
   *
   * @param holdsPost whether the port has a post without times that is yet to be answered
   * @param lately the posts that the port has kept out or answered slowly, since its last sweep
   * @param ever all that it has kept out, since sweeps are lost until the node is ready
   */
  public record Swept(
      long untilNs, boolean holdsPost, @Nullable KeptOut lately, @Nullable KeptOut ever)
      implements Message {}

  /** A lane's question, which a {@link Report} answers. */
  public record Ask() implements LaneMessage {}

  /**
   * How far a node has got with its posts, in cluster time.
   *
   * @param doneNs every post that truly reached it by then is committed, or was turned away
   * @param errorNs how wrong its clock may be
   * @param hasLease whether it has lately had a post without times
   * @param keptOut what this lane has yet to say is {@link Logged}
   * @param lastPostNs when its last post without times had come, or 0
   * @param lastPosts the same by type. Releases before 0.5.0 neither give nor read it
   */
  public record Report(
      long bootId,
      long doneNs,
      long errorNs,
      boolean hasLease,
      @Nullable KeptOut keptOut,
      long lastPostNs,
      @Nullable LastPosts lastPosts)
      implements LaneMessage {}

  /** A lane has committed its gap for these posts. */
  public record Logged(KeptOut posts) implements LaneMessage {}

  /** How long a post waits for its lane. */
  public static final Duration PATIENCE = Duration.ofSeconds(8);

  /** For how long a process that has just started keeps posts, before it turns them away. */
  public static final Duration START_PATIENCE = Duration.ofSeconds(3);

  private static final long SERVICE_ID = 70;
  private static final long FIRST_RESEND_NS = 300_000_000;

  /** A large post takes its lane longer, and each copy that waits there takes its size again. */
  private static final long RESEND_NS_PER_BYTE = 500;

  private static final long LEASE_NS = Duration.ofMinutes(10).toNanos();

  /** A post that came longer ago, and is not open, has had its answer. */
  private static final long LAST_ANSWER_NS = 300_000_000;

  /** No client gives up on a node sooner. */
  private static final long STALL_NS = 100_000_000;

  private static final int MAX_SPARE_LOANS = 1000;

  /** A post on its way to its lane, with the desk's number for it. */
  public record Forward(long id, Post post, boolean refused, int change) implements LaneMessage {}

  /** A post whose lane was chosen by a map with so many home lanes, if that is not 0. Level 4. */
  public record AmongHomes(int homeLanes, Forward forward) implements LaneMessage {}

  /** A post whose client is not {@linkplain Poster#PLAIN plain}. Level 4. */
  public record FromPoster(Poster poster, AmongHomes post) implements LaneMessage {}

  /** A lane's answer to a {@link Forward}. Without any of the four, it is {@link Post.Noted}. */
  record Return(
      long id,
      Post.@Nullable Taken taken,
      Post.@Nullable Busy busy,
      Post.@Nullable Conflict conflict,
      Post.@Nullable Stale stale)
      implements LaneMessage {
    static Return of(long id, LaneMessage answer) {
      return new Return(
          id,
          answer instanceof Post.Taken taken ? taken : null,
          answer instanceof Post.Busy busy ? busy : null,
          answer instanceof Post.Conflict conflict ? conflict : null,
          answer instanceof Post.Stale stale ? stale : null);
    }

    LaneMessage answer() {
      return Stream.<@Nullable LaneMessage>of(taken, busy, conflict, stale)
          .filter(Objects::nonNull)
          .findAny()
          .orElseGet(Post.Noted::new);
    }
  }

  /**
   * The answer to a repeat whose tag was still ahead, and so does not date the first try. Level 4.
   *
   * @param takenByNs the lane had taken that try by then
   */
  record EarlyRepeat(Return answer, long takenByNs) implements LaneMessage {
    static LaneMessage orPlain(Return answer, ClusterMap map, long nowNs) {
      Post.Taken taken = answer.taken;
      boolean isEarly = taken != null && taken.repeated() > 0 && taken.tag().timeNs() > nowNs;
      return isEarly && map.level() >= Release.FOURTH_LEVEL
          ? new EarlyRepeat(answer, nowNs)
          : answer;
    }
  }

  /** A post that its lane has not answered yet. */
  private static final class Open {
    final Address caller;
    final long homeHash;
    final long earliestNs;
    final long submittedNs;
    Forward forward;
    Poster poster = Poster.PLAIN;
    int lane;
    long epoch;
    long pauseNs;
    int unansweredCopies;

    /** Whether a copy that was read by older rules got no answer, and so may have been taken. */
    boolean mayBeTaken;

    Context.@Nullable Timer resending;

    Open(Address caller, Forward forward, long homeHash, long earliestNs, long submittedNs) {
      this.caller = caller;
      this.forward = forward;
      this.homeHash = homeHash;
      this.earliestNs = earliestNs;
      this.submittedNs = submittedNs;
    }
  }

  private final Context context;
  private final NodeServices services;
  private final ClusterClock clock;
  private final LaneReach reach;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final Map<Long, Open> rereading = new LinkedHashMap<>();
  private final Deque<Post.Loan> spareLoans = new ArrayDeque<>();
  private final PostAnnouncer announcer;
  private final UnloggedPosts unlogged;
  private final SlowUploads slowUploads;
  private ClusterMap map;
  private long nextId;
  private long leaseEndNs;
  private LastPosts lastPosts = LastPosts.NONE;
  private long receivedNs;
  private @Nullable Swept swept;

  public PostDesk(Context context, NodeServices services, ClusterMap map) {
    this.context = context;
    this.services = services;
    this.clock = services.clock();
    this.map = map;
    this.reach = new LaneReach(context, this::postLanes, this::hasLease);
    this.unlogged = new UnloggedPosts(this::watchers);
    this.slowUploads = new SlowUploads(context, services, unlogged);
    this.announcer = new PostAnnouncer(context, services, () -> this.map);
    this.leaseEndNs = context.monotonicNs();
    this.receivedNs = context.monotonicNs();
    // A late answer to an earlier process must find no post.
    this.nextId = context.random().nextLong();
  }

  public static Address address(int node) {
    return new Address(node, Address.Kind.SERVICE, SERVICE_ID);
  }

  @Override
  public void start() {
    unlogged.load(context, clock, services.bootId());
  }

  @Override
  public void receive(Address from, Message message) {
    noteSuspension();
    switch (message) {
      case Submit submit -> submit(from, submit);
      case Return answer -> answered(answer, clock.nowNs());
      case EarlyRepeat repeat -> answered(repeat.answer(), repeat.takenByNs());
      case Ask _ -> {
        reach.start();
        context.send(from, report((int) from.id()));
      }
      case Logged logged -> unlogged.logged((int) from.id(), logged.posts());
      case Post.Expect news -> announcer.committed((int) from.id(), news.types(), Map.of());
      case Post.ExpectDelays news ->
          announcer.committed((int) from.id(), Set.of(), news.delayNsByType());
      case LaneReach.Probe answer -> reach.trust(answer.lane());
      case SlowUploads.Stretch stretch when from.kind() == Address.Kind.LOG ->
          slowUploads.committed(stretch);
      case SlowUploads.Stretch stretch ->
          slowUploads.add(
              stretch.types(), startAt(stretch.beganNs()), startAt(stretch.fromNs()), map);
      case Swept newer -> swept(newer);
      case MapUpdate update -> follow(update.map());
      default -> {}
    }
  }

  /** Answers are timed by the monotonic clock, which does not count a machine's suspension. */
  private void noteSuspension() {
    if (hasLease() && clock.steppedSinceNs(receivedNs) > Protocol.MAX_ERROR_NS - LAST_ANSWER_NS) {
      unlogged.add(new KeptOut(startAt(receivedNs) - LAST_ANSWER_NS, clock.nowNs(), true));
    }
    receivedNs = context.monotonicNs();
  }

  private void swept(Swept newer) {
    KeptOut posts = swept == null ? newer.ever() : newer.lately();
    swept = newer;
    if (posts != null) {
      long untilNs = posts.untilNs() + clock.offsetNs();
      long fromNs = startAt(posts.fromNs());
      unlogged.add(new KeptOut(fromNs, Math.max(fromNs, untilNs), posts.wereOnlySlow()));
    }
    if (posts != null || newer.holdsPost()) {
      renewLease();
    }
  }

  /** A new lease is told at once, since the node's death must now be a gap. */
  private void renewLease() {
    boolean isNew = !hasLease();
    leaseEndNs = context.monotonicNs() + LEASE_NS;
    if (isNew) {
      reportToWatchers();
    }
  }

  private void reportToWatchers() {
    watchers().forEach(lane -> context.send(lane.primary(), report(lane.id())));
  }

  private boolean hasLease() {
    long leftNs = leaseEndNs - context.monotonicNs();
    Member self = map.member(context.self().node());
    // A node that was told to stop gives its lease up, unless a client may yet meet its end.
    boolean isLeaving = self != null && self.fitness() == Member.Fitness.STOPPING;
    return leftNs > 0
        && (!isLeaving || LEASE_NS - leftNs < LAST_ANSWER_NS || oldestOpenNs() != Long.MAX_VALUE);
  }

  private void submit(Address caller, Submit submit) {
    long offsetNs = clock.offsetNs();
    Post.Arrival arrival =
        new Post.Arrival(
            earliestAt(submit.earliestNs()), submit.readNs() + offsetNs, clock.errorNs());
    List<Post.Part> parts = submit.post().parts();
    Post.Part first = parts.getFirst();
    long homeHash = Post.hash(Objects.requireNonNullElse(submit.home(), first.source()));
    int lane = laneOf(homeHash).id();
    Open before = submit.again() == null ? null : rereading.remove(submit.again().id());
    if (submit.again() != null && before == null) {
      context.send(caller, new Unanswered(lane));
      return;
    }
    boolean timedByArrival = first.ownTimes() == null && !submit.onArrival();
    if (timedByArrival) {
      reach.start();
      lastPosts = lastPosts.and(LastPosts.of(submit.post().typeNames(), arrival.latestNs()));
    }
    if (timedByArrival && before == null && reach.hasLost(lane)) {
      unlogged.add(new KeptOut(arrival.earliestNs() - arrival.errorNs(), clock.nowNs()));
      renewLease();
      context.send(caller, reach.hasLostAll() ? new CutOff() : new Unanswered(lane, false));
      return;
    }
    Post post = submit.post();
    Poster poster = timedByArrival ? submit.poster() : Poster.PLAIN;
    if (first.numbering() != Post.Numbering.CLIENT) {
      Post.Loan had = before == null ? null : before.forward.post().loan();
      long firstNs = Math.min(arrival.earliestNs() - poster.waitedNs(), post.earliestBatchedNs());
      Post.Loan loan = had != null ? had : borrow(firstNs);
      post = post.with(loan);
      if (first.numbering() == Post.Numbering.NODE) {
        parts =
            parts.stream()
                .map(part -> part.numbered(loan.incarnation(), loan.firstSequence()))
                .toList();
      }
    }
    post = post.with(parts, timedByArrival ? arrival : null);
    if (timedByArrival && !submit.refused()) {
      announcer.announce(poster.waitedNs() > 0 ? post.with(PostWatermark.ROOM_FOR_WAITS) : post);
    }
    Open sent =
        new Open(
            caller,
            new Forward(nextId++, post, submit.refused(), submit.change()),
            homeHash,
            timedByArrival ? arrival.earliestNs() - arrival.errorNs() : Long.MAX_VALUE,
            context.monotonicNs());
    sent.poster = poster;
    sent.mayBeTaken = before != null && (before.mayBeTaken || before.unansweredCopies > 1);
    open.put(sent.forward.id(), sent);
    if (timedByArrival) {
      renewLease();
    }
    send(sent, FIRST_RESEND_NS);
  }

  /**
   * Events of one incarnation never race. So a post gets a used one only if it provably arrived
   * after all the events that have had it, whichever clients sent them.
   */
  private Post.Loan borrow(long earliestNs) {
    for (Iterator<Post.Loan> spares = spareLoans.iterator(); spares.hasNext(); ) {
      Post.Loan spare = spares.next();
      if (spare.afterNs() < earliestNs) {
        spares.remove();
        return spare;
      }
    }
    return new Post.Loan(context.random().nextLong(), 0, 0);
  }

  private List<LogChain> postLanes() {
    return HomeLanes.all(map);
  }

  private List<LogChain> watchers() {
    return HomeLanes.watchers(map);
  }

  private LogChain laneOf(long hash) {
    return HomeLanes.of(map, hash);
  }

  private void send(Open post, long pauseNs) {
    LogChain lane = laneOf(post.homeHash);
    post.lane = lane.id();
    post.epoch = lane.open().epoch();
    post.pauseNs = pauseNs;
    post.unansweredCopies++;
    context.send(lane.primary(), messageOf(post.forward, post.poster));
    long workNs = RESEND_NS_PER_BYTE * post.forward.post().values().length;
    post.resending = context.schedule(pauseNs + workNs, () -> resend(post));
  }

  /** Below the fourth level, a lane takes a client's wait for the node's. */
  private LaneMessage messageOf(Forward forward, Poster poster) {
    int homeLanes = map.control().homeLanes();
    if (map.level() >= Release.FOURTH_LEVEL && !poster.equals(Poster.PLAIN)) {
      return new FromPoster(poster, new AmongHomes(homeLanes, forward));
    }
    Forward plain =
        new Forward(
            forward.id(), poster.backdate(forward.post()), forward.refused(), forward.change());
    return homeLanes == 0 ? plain : new AmongHomes(homeLanes, plain);
  }

  private void resend(Open post) {
    if (context.monotonicNs() - post.submittedNs < PATIENCE.toNanos()) {
      send(post, Math.min(2 * post.pauseNs, 4 * FIRST_RESEND_NS));
      return;
    }
    open.remove(post.forward.id());
    turnAway(post);
    context.send(post.caller, new Unanswered(post.lane));
  }

  private void turnAway(@Nullable Open post) {
    if (post != null && post.forward.post().arrival() != null) {
      unlogged.add(new KeptOut(post.earliestNs, clock.nowNs()));
    }
  }

  private void follow(ClusterMap newer) {
    List<LogChain> before = postLanes();
    boolean hadLease = hasLease();
    boolean hasNewHomes = newer.control().homeLanes() != map.control().homeLanes();
    map = newer;
    if (hasNewHomes) {
      announcer.tellNewLanes();
      // No lane has taken or answered any post yet.
      open.values().forEach(post -> post.unansweredCopies = 0);
    }
    if (hadLease && !hasLease()) {
      reportToWatchers();
    }
    before.stream()
        .filter(lane -> map.log(lane.id()).open().epoch() != lane.open().epoch())
        .forEach(lane -> reach.trust(lane.id()));
    for (Open post : open.values()) {
      if (hasNewHomes || map.log(post.lane).open().epoch() != post.epoch) {
        requireNonNull(post.resending).cancel();
        send(post, FIRST_RESEND_NS);
      }
    }
  }

  private void answered(Return answer, long takenByNs) {
    Open post = open.get(answer.id());
    // Backpressure says that nothing was taken, which is known only once every copy has had it.
    if (post == null || (answer.busy() != null && --post.unansweredCopies > 0)) {
      return;
    }
    open.remove(answer.id());
    requireNonNull(post.resending).cancel();
    if (answer.stale() != null) {
      rereading.put(answer.id(), post);
      context.schedule(PATIENCE.toNanos(), () -> turnAway(rereading.remove(answer.id())));
      context.send(post.caller, new Reread(answer.id(), answer.stale().change()));
      return;
    }
    if (answer.busy() != null || wasOvertaken(post, answer.taken(), takenByNs)) {
      turnAway(post);
    } else if (post.forward.post().arrival() != null
        && context.monotonicNs() - post.submittedNs > Protocol.MAX_ERROR_NS) {
      unlogged.add(new KeptOut(post.earliestNs, clock.nowNs(), true));
    }
    Post.Taken taken = answer.taken();
    if (taken == null) {
      context.send(post.caller, post.mayBeTaken ? new Unanswered(post.lane) : answer.answer());
      return;
    }
    giveBack(post.forward.post(), taken);
    confirm(post, taken);
  }

  /** An empty post is there to announce a delay, so it is answered once every lane has that. */
  private void confirm(Open post, Post.Taken taken) {
    Post sent = post.forward.post();
    if (sent.size() == 0 && announcer.awaitsDelayOf(sent.delayNsByType().keySet())) {
      if (context.monotonicNs() - post.submittedNs < PATIENCE.toNanos()) {
        context.schedule(STALL_NS, () -> confirm(post, taken));
      } else {
        context.send(post.caller, new Unanswered(post.lane));
      }
      return;
    }
    long waitNs = Math.min(taken.answerAtNs() - clock.nowNs(), 2 * Protocol.MAX_AHEAD_NS);
    if (waitNs <= 0) {
      context.send(post.caller, taken);
    } else {
      context.schedule(waitNs, () -> context.send(post.caller, taken));
    }
  }

  /**
   * Whether a post's client gave up on this node, and a try at another was taken first. The bounds
   * of that second try then miss when its events happened.
   */
  private static boolean wasOvertaken(Open post, Post.@Nullable Taken taken, long takenByNs) {
    Post.Arrival arrival = post.forward.post().arrival();
    return arrival != null
        && taken != null
        && taken.repeated() > 0
        && post.forward.post().parts().getFirst().numbering() != Post.Numbering.NODE
        && Math.min(taken.tag().timeNs(), takenByNs) - arrival.earliestNs() > STALL_NS;
  }

  /** After a refusal, a repeat under the same incarnation could not be answered with certainty. */
  private void giveBack(Post post, Post.Taken taken) {
    Post.Loan loan = post.loan();
    if (loan != null && taken.refused().isEmpty() && !taken.repeatsMayBeRefused()) {
      long errorNs = post.batching() == null ? 0 : post.batching().errorNs();
      long afterNs = Math.max(loan.afterNs(), taken.tag().timeNs() + errorNs);
      spareLoans.addFirst(
          new Post.Loan(loan.incarnation(), loan.firstSequence() + post.size(), afterNs));
      if (spareLoans.size() > MAX_SPARE_LOANS) {
        spareLoans.removeLast();
      }
    }
  }

  /** Returns how early a past moment may have been, apart from the clock's present error. */
  private long earliestAt(long monotonicNs) {
    long timeNs = monotonicNs + clock.offsetNs();
    return timeNs - clock.steppedSinceNs(monotonicNs) - clock.unconfirmedAtNs(monotonicNs);
  }

  /** Returns where a gap starts that is to cover a past moment. */
  private long startAt(long monotonicNs) {
    return Math.max(earliestAt(monotonicNs) - clock.errorNs(), clock.countsBackToNs());
  }

  private long oldestOpenNs() {
    return Stream.concat(open.values().stream(), rereading.values().stream())
        .mapToLong(post -> post.earliestNs)
        .reduce(slowUploads.oldestNs(), Math::min);
  }

  private Report report(int lane) {
    long doneNs = swept == null ? clock.nowNs() : earliestAt(swept.untilNs());
    long errorNs = clock.errorNs();
    doneNs = Math.min(doneNs - errorNs, oldestOpenNs());
    boolean isWatcher = watchers().stream().anyMatch(each -> each.id() == lane);
    return new Report(
        services.bootId(),
        doneNs - 1,
        errorNs,
        hasLease() && isWatcher,
        unlogged.of(lane),
        lastPosts.latestNs(),
        lastPosts);
  }
}
