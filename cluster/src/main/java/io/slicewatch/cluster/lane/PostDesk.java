package io.slicewatch.cluster.lane;

import static java.util.Objects.requireNonNull;

import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.node.NodeServices;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.Trigger;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the posts that reach one node to their lanes, and tells lanes how far it has got.
 *
 * <p>A post without times happened when it reached the node, so a lane's frontier must not pass
 * that moment while the post is on its way. The desk therefore {@linkplain Report reports} the time
 * before which every post that reached the node has been committed or turned away.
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
   * @param uploadNs see {@link Post.Arrival}
   * @param home what chooses its lane, or null for the name of its first source
   * @param key the hash of its idempotency key alone, if it has one
   */
  public record Submit(
      Post post,
      boolean refused,
      boolean onArrival,
      long earliestNs,
      long readNs,
      int change,
      @Nullable Reread again,
      long uploadNs,
      @Nullable String home,
      @Nullable Long key)
      implements Message {
    /** Submits a post that arrived all at once. */
    public Submit(
        Post post,
        boolean refused,
        boolean onArrival,
        long earliestNs,
        long readNs,
        int change,
        @Nullable Reread again) {
      this(post, refused, onArrival, earliestNs, readNs, change, again, 0, null, null);
    }

    /** Submits a post whose reading no change of rules can outdate. */
    public Submit(Post post, boolean refused, boolean onArrival, long earliestNs, long readNs) {
      this(post, refused, onArrival, earliestNs, readNs, Integer.MAX_VALUE, null);
    }
  }

  /**
   * The post must be read again once the node knows this change. For {@link #PATIENCE} the desk
   * still answers for its time, and keeps its numbers, since an earlier copy may have been taken.
   */
  public record Reread(long id, int change) implements Message {}

  /** The lane did not answer in time. It has taken all of the post or none. */
  public record Unanswered(int lane) implements Message {}

  /** The node reaches no lane, and has passed nothing on. The client should turn to another. */
  public record CutOff() implements Message {}

  /**
   * Every post that reached the port before this monotonic time has been submitted. A desk that is
   * never told so has no port, and gets each post as it arrives.
   *
   * @param turnedAway whether the port has lately told a post to come back later
   * @param kept the same every time, once the start is over
   */
  public record Swept(long untilNs, boolean turnedAway, @Nullable Kept kept) implements Message {}

  /**
   * From the arrival of the first to the refusal of the last post without times that a starting
   * node kept in vain. No lane may have been waiting for that node.
   */
  public record Kept(long fromNs, long untilNs) {
    /** Adds another post. */
    public static Kept with(@Nullable Kept others, long arrivedNs, long refusedNs) {
      return new Kept(
          others == null || arrivedNs - others.fromNs < 0 ? arrivedNs : others.fromNs, refusedNs);
    }
  }

  /** A lane's question, which a {@link Report} answers. */
  public record Ask() implements LaneMessage {}

  /**
   * How far a node has got with its posts, in cluster time.
   *
   * @param doneNs every post that truly reached it by then is committed, or was turned away
   * @param turnedAwayNs when it last told a client to come back later, or 0
   * @param errorNs how wrong its clock may be
   * @param postedNs when it last had a post without times, or 0
   */
  public record Report(
      long bootId, long doneNs, long turnedAwayNs, long errorNs, long postedNs, @Nullable Kept kept)
      implements LaneMessage {
    /** That of a node which turned no post away as it started. */
    public Report(long bootId, long doneNs, long turnedAwayNs, long errorNs, long postedNs) {
      this(bootId, doneNs, turnedAwayNs, errorNs, postedNs, null);
    }
  }

  /** How long a post waits for its lane. */
  public static final Duration PATIENCE = Duration.ofSeconds(8);

  /** For how long a process that has just started keeps posts, before it turns them away. */
  public static final Duration START_PATIENCE = Duration.ofSeconds(3);

  private static final long SERVICE_ID = 70;
  private static final long FIRST_RESEND_NS = 300_000_000;

  /** A large post takes its lane longer, and each copy that waits there takes its size again. */
  private static final long RESEND_NS_PER_BYTE = 500;

  private static final long ANNOUNCE_EVERY_NS = 10_000_000_000L;

  /** Each new primary that hears of kept posts makes their gap again, so they are soon dropped. */
  private static final long REPORT_KEPT_NS = Duration.ofMinutes(1).toNanos();

  private static final int MAX_SPARE_LOANS = 1000;

  /** A post on its way to its lane, with the desk's number for it. */
  public record Forward(long id, Post post, boolean refused, int change) implements LaneMessage {}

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

  /** A post that its lane has not answered yet. */
  private static final class Open {
    final Address caller;
    final int lane;
    final long earliestNs;
    final long submittedNs;
    Forward forward;
    long epoch;
    long pauseNs;
    int unansweredCopies;

    /** Null while its key is being claimed. */
    Context.@Nullable Timer resending;

    Open(Address caller, Forward forward, int lane, long earliestNs, long submittedNs) {
      this.caller = caller;
      this.forward = forward;
      this.lane = lane;
      this.earliestNs = earliestNs;
      this.submittedNs = submittedNs;
    }
  }

  private final Context context;
  private final NodeServices services;
  private final ClusterClock clock;
  private final LaneReach reach;
  private final KeyClaims claims;
  private final Map<Long, Open> open = new LinkedHashMap<>();
  private final Map<Long, Open> rereading = new LinkedHashMap<>();
  private final Deque<Post.Loan> spareLoans = new ArrayDeque<>();
  private final Set<String> announced = new HashSet<>();
  private ClusterMap map;
  private long nextId;
  private long announcedSinceNs;
  private long turnedAwayNs;
  private long postedNs;
  private @Nullable Swept swept;
  private @Nullable Kept kept;

  public PostDesk(Context context, NodeServices services, ClusterMap map) {
    this.context = context;
    this.services = services;
    this.clock = services.clock();
    this.map = map;
    this.reach = new LaneReach(context, this::postLanes);
    this.claims = new KeyClaims(context);
    // A late answer to an earlier process must find no post.
    this.nextId = context.random().nextLong();
  }

  public static Address address(int node) {
    return new Address(node, Address.Kind.SERVICE, SERVICE_ID);
  }

  @Override
  public void start() {
    // It has nothing to do until it is spoken to.
  }

  @Override
  public void receive(Address from, Message message) {
    switch (message) {
      case Submit submit -> submit(from, submit);
      case Return answer -> answered(answer);
      case KeyClaims.Ruling ruling -> claims.heard(ruling);
      case Ask _ -> {
        reach.start();
        context.send(from, report());
      }
      case LaneReach.Probe answer -> reach.trust(answer.lane());
      case Swept newer -> swept(newer);
      case MapUpdate update -> follow(update.map());
      default -> {}
    }
  }

  private void swept(Swept newer) {
    Kept posts = newer.kept();
    if (posts != null && (swept == null || !posts.equals(swept.kept()))) {
      long untilNs = clock.nowNs() - (context.monotonicNs() - posts.untilNs);
      kept = new Kept(earliestAt(posts.fromNs) - clock.errorNs(), untilNs);
      context.schedule(REPORT_KEPT_NS, () -> kept = null);
    }
    swept = newer;
    turnedAwayNs = newer.turnedAway() ? clock.nowNs() : turnedAwayNs;
  }

  private void submit(Address caller, Submit submit) {
    long offsetNs = clock.nowNs() - context.monotonicNs();
    Post.Arrival arrival =
        new Post.Arrival(
            earliestAt(submit.earliestNs()),
            submit.readNs() + offsetNs,
            clock.errorNs(),
            submit.uploadNs());
    List<Post.Part> parts = submit.post().parts();
    Post.Part first = parts.getFirst();
    int lane = laneOf(Post.hash(Objects.requireNonNullElse(submit.home(), first.source()))).id();
    Open before = submit.again() == null ? null : rereading.remove(submit.again().id());
    if (submit.again() != null && before == null) {
      context.send(caller, new Unanswered(lane));
      return;
    }
    boolean timedByArrival = first.ownTimes() == null && !submit.onArrival();
    postedNs = timedByArrival ? clock.nowNs() : postedNs;
    if (timedByArrival) {
      reach.start();
    }
    if (timedByArrival && before == null && reach.hasLost(lane)) {
      turnedAwayNs = clock.nowNs();
      context.send(caller, reach.hasLostAll() ? new CutOff() : new Unanswered(lane));
      return;
    }
    Post post = submit.post();
    if (first.numbering() != Post.Numbering.CLIENT) {
      Post.Loan had = before == null ? null : before.forward.post().loan();
      Post.Loan loan = had != null ? had : borrow(arrival.earliestNs());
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
      announce(post.schemas());
    }
    Open sent =
        new Open(
            caller,
            new Forward(nextId++, post, submit.refused(), submit.change()),
            lane,
            timedByArrival ? arrival.earliestNs() - arrival.errorNs() : Long.MAX_VALUE,
            context.monotonicNs());
    open.put(sent.forward.id(), sent);
    Long key = submit.key();
    if (key == null || submit.refused()) {
      send(sent, FIRST_RESEND_NS);
    } else {
      var claim = new KeyClaims.Claim(sent.forward.id(), key, (int) Post.hash(first.source()));
      claims.ask(laneOf(key), claim, isAnothers -> claimed(sent, isAnothers));
    }
  }

  /** Only the post's own lane can tell whether it is a repeat, and make it a gap if it is not. */
  private void claimed(Open sent, boolean isAnothers) {
    if (isAnothers) {
      Post post = sent.forward.post();
      List<Post.Part> parts = post.parts().stream().map(Post.Part::withAnothersKey).toList();
      sent.forward =
          new Forward(
              sent.forward.id(), post.with(parts, post.arrival()), false, sent.forward.change());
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

  /**
   * Has every lane that takes posts wait for these types, and for those that share a rule with
   * them. The first post of a capture is then awaited as soon as a hold has been posted.
   */
  private void announce(List<EventSchema> schemas) {
    if (clock.nowNs() - announcedSinceNs > ANNOUNCE_EVERY_NS) {
      announcedSinceNs = clock.nowNs();
      announced.clear();
    }
    Set<String> fresh = new HashSet<>();
    schemas.stream().map(EventSchema::name).filter(announced::add).forEach(fresh::add);
    if (fresh.isEmpty()) {
      return;
    }
    Set<String> types = new TreeSet<>();
    for (Rule rule : services.programs().latest(map).latest().rules()) {
      List<String> used = rule.triggers().stream().map(Trigger::event).toList();
      if (used.stream().anyMatch(fresh::contains)) {
        types.addAll(used);
      }
    }
    postLanes().forEach(lane -> context.send(lane.primary(), new Post.Expect(types)));
  }

  /** A source's lane must never change, so it is one of those that the cluster began with. */
  private List<LogChain> postLanes() {
    List<LogChain> lanes = map.lanes();
    return lanes.stream().filter(lane -> lane.fromNs() == lanes.getFirst().fromNs()).toList();
  }

  private LogChain laneOf(long hash) {
    List<LogChain> lanes = postLanes();
    return lanes.get(Math.floorMod(hash, lanes.size()));
  }

  private void send(Open post, long pauseNs) {
    LogChain lane = map.log(post.lane);
    post.epoch = lane.open().epoch();
    post.pauseNs = pauseNs;
    post.unansweredCopies++;
    context.send(lane.primary(), post.forward);
    long workNs = RESEND_NS_PER_BYTE * post.forward.post().values().length;
    post.resending = context.schedule(pauseNs + workNs, () -> resend(post));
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
      turnedAwayNs = clock.nowNs();
    }
  }

  private void follow(ClusterMap newer) {
    List<LogChain> before = postLanes();
    map = newer;
    before.stream()
        .filter(lane -> map.log(lane.id()).open().epoch() != lane.open().epoch())
        .forEach(lane -> reach.trust(lane.id()));
    for (Open post : open.values()) {
      if (post.resending != null && map.log(post.lane).open().epoch() != post.epoch) {
        post.resending.cancel();
        send(post, FIRST_RESEND_NS);
      }
    }
  }

  private void answered(Return answer) {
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
    if (answer.busy() != null || context.monotonicNs() - post.submittedNs > Protocol.MAX_ERROR_NS) {
      // Its client may have to keep later events back, and those may be for any lane.
      turnAway(post);
    }
    Post.Taken taken = answer.taken();
    if (taken == null) {
      context.send(post.caller, answer.answer());
      return;
    }
    giveBack(post.forward.post(), taken);
    long waitNs = Math.min(taken.answerAtNs() - clock.nowNs(), 2 * Protocol.MAX_AHEAD_NS);
    if (waitNs <= 0) {
      context.send(post.caller, taken);
    } else {
      context.schedule(waitNs, () -> context.send(post.caller, taken));
    }
  }

  /** After a refusal, a repeat under the same incarnation could not be answered with certainty. */
  private void giveBack(Post post, Post.Taken taken) {
    Post.Loan loan = post.loan();
    if (loan != null && taken.refused().isEmpty() && !taken.repeatsMayBeRefused()) {
      long afterNs = Math.max(loan.afterNs(), taken.tag().timeNs());
      spareLoans.addFirst(
          new Post.Loan(loan.incarnation(), loan.firstSequence() + post.size(), afterNs));
      if (spareLoans.size() > MAX_SPARE_LOANS) {
        spareLoans.removeLast();
      }
    }
  }

  /** Returns how early a past moment may have been, apart from the clock's present error. */
  private long earliestAt(long monotonicNs) {
    long timeNs = clock.nowNs() - (context.monotonicNs() - monotonicNs);
    return timeNs - clock.steppedSinceNs(monotonicNs) - clock.unconfirmedAtNs(monotonicNs);
  }

  private Report report() {
    long doneNs = swept == null ? clock.nowNs() : earliestAt(swept.untilNs());
    long errorNs = clock.errorNs();
    doneNs -= errorNs;
    doneNs =
        Stream.concat(open.values().stream(), rereading.values().stream())
            .mapToLong(post -> post.earliestNs)
            .reduce(doneNs, Math::min);
    return new Report(services.bootId(), doneNs - 1, turnedAwayNs, errorNs, postedNs, kept);
  }
}
