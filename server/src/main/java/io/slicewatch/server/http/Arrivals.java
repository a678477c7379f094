package io.slicewatch.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.slicewatch.cluster.lane.KeptOut;
import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.lane.SlowUploads;
import io.slicewatch.server.net.HandshakeStarts;
import io.slicewatch.server.net.KernelWaits;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Works out when posts of events reached this node, which may be long before it read them.
 *
 * <p>The port's loop ticks, so a late tick shows that the loop, the process or the whole machine
 * stood still. A post that is read just after such a stall may have come at any moment of it. Any
 * other post has waited only as long as the kernel says.
 *
 * <p>An event without a time happened before its post's first byte, or the handshake that it waited
 * for. So the sweep waits for a post that is half sent, and after a moment tells of it as kept out.
 * A post that states its delay arrives with its last byte, unless the node stood still meanwhile.
 *
 * <p>A client may keep its next events until it has its answer. So the sweep also waits until that
 * is written, and tells of a post that took over a second, wherever in the node the time went. If
 * it took less, but was not prompt, the connection's next post may be as old as a prompt answer.
 *
 * <p>Times are {@link System#nanoTime}'s. Only the port's loop may call this class.
 */
public final class Arrivals {
  private static final long TICK_NS = 40_000_000;
  private static final long STALL_NS = 100_000_000;

  /** After a stall, handshakes and full windows may delay its posts by this much more. */
  private static final long BACKLOG_NS = 100_000_000;

  /** No client waits longer for one node. */
  private static final long CLIENT_PATIENCE_NS = 10_000_000_000L;

  /** How long the sweep waits for a request that is queued behind another, which may be slow. */
  private static final long SWEEP_PATIENCE_NS = 3_000_000_000L;

  /** How long the sweep waits for the rest of a post. Every posted type's alerts wait with it. */
  private static final long UPLOAD_PATIENCE_NS = Protocol.MAX_ERROR_NS;

  /**
   * Ends a stretch of a slow upload before a lane would take the post for one that was kept out.
   */
  private static final long STRETCH_NS = UPLOAD_PATIENCE_NS * 3 / 4;

  /**
   * A healthy node answers within this time, and a client with a backlog posts it within as long.
   */
  private static final long PROMPT_NS = 250_000_000;

  /** The request that is coming in on one connection. */
  final class Incoming {
    private final Channel channel;
    private boolean isNew = true;
    private boolean hasBegun;
    private boolean isAwaited;
    private long beganNs;
    private List<String> types = List.of();

    /** Where the part of its upload begins that no gap stands for. */
    private long untoldNs;

    /** Bytes that are read next came after this, as far as the connection itself shows. */
    private long floorNs = System.nanoTime() - Duration.ofDays(365).toNanos();

    /** The last moment at which the bytes that were read last had not come, and their reading. */
    private long chunkNs = floorNs;

    private long readNs = floorNs;
    private boolean isSuspended;
    private long resumedNs = floorNs;

    /** While it is {@link #heldUp}: when its last answer was due, and when that was written. */
    private long dueNs;

    private long answeredNs;

    private Incoming(Channel channel) {
      this.channel = channel;
    }

    /** Bytes have been read. */
    void read() {
      readNs = System.nanoTime();
      boolean mayHaveWaited = isSuspended || readNs - resumedNs < TICK_NS;
      chunkNs = mayHaveWaited ? floorNs : later(floorNs, earliestNs(channel, readNs, isNew));
      isNew = false;
    }

    /** Nothing more is read for now, so the next bytes may come at any time until it resumes. */
    void suspend() {
      floorNs = isSuspended ? floorNs : later(floorNs, readNs);
      isSuspended = true;
      queued.add(this);
    }

    void resume() {
      resumedNs = isSuspended ? System.nanoTime() : resumedNs;
      isSuspended = false;
    }

    /** The next request has begun with the bytes that were read last, unless it had before. */
    void begin() {
      beganNs =
          hasBegun
              ? beganNs
              : earlier(
                  chunkNs,
                  handshakeStarts.take(channel).stream()
                      .map(Arrivals.this::beforeStall)
                      .findAny()
                      .orElse(chunkNs));
      hasBegun = true;
    }

    /** Its client may send only these event types, or any if there are none. */
    void limitTo(List<String> allowed) {
      types = allowed;
    }

    /**
     * Its head has been read. Only a post whose events the cluster stamps is waited for now.
     *
     * @param awaitsUpload whether the time that its upload takes is the cluster's to allow for
     */
    void admit(boolean isAwaited, boolean awaitsUpload) {
      this.isAwaited = isAwaited;
      if (isAwaited && awaitsUpload) {
        untoldNs = beganNs;
        uploading.add(this);
        silentClients.posted(channel, types, readNs);
      } else {
        heldUp.remove(this);
      }
      if (!isAwaited) {
        queued.remove(this);
      }
    }

    /** Whether its last bytes may have waited for so long that their sender has given up. */
    boolean mayBeAbandoned() {
      return System.nanoTime() - chunkNs > CLIENT_PATIENCE_NS;
    }

    /** An answer is being written. A client that had sent nothing more has waited for it. */
    void answered() {
      floorNs = hasBegun ? floorNs : System.nanoTime();
    }

    /** It is whole, or the connection has closed. */
    void end() {
      queued.remove(this);
      uploading.remove(this);
      heldUp.remove(this);
      hasBegun = false;
    }
  }

  /** Hears, every tick, how far the port has got. */
  public interface Listener {
    void swept(PostDesk.Swept swept);
  }

  /** When one post arrived. Any thread may use it. */
  public static final class Arrival {
    private final Incoming connection;
    private final long reachedNs;
    private final long earliestNs;
    private final long readNs;
    private final long backlogEndNs;
    private final boolean isAwaited;
    private final List<String> types;

    private volatile long dueNs;

    private Arrival(
        long reachedNs, long earliestNs, long readNs, long backlogEndNs, Incoming post) {
      this.connection = post;
      this.reachedNs = reachedNs;
      this.dueNs = readNs;
      this.earliestNs = earliestNs;
      this.isAwaited = post.isAwaited;
      this.types = post.types;
      this.readNs = readNs;
      this.backlogEndNs = backlogEndNs;
    }

    /**
     * The last moment at which it had not arrived, nor been held up. Any wait since is the node's.
     */
    public long earliestNs() {
      return earliestNs;
    }

    /**
     * The same for a post whose client says how long it has waited. That includes any time behind a
     * slow answer, which must not count twice.
     */
    public long earliestNs(long waitedNs) {
      return earlier(reachedNs, earliestNs + waitedNs);
    }

    public long readNs() {
      return readNs;
    }

    /** Says from when on it could be answered. Its client's next post is later than that. */
    public void couldBeAnsweredAt(long timeNs) {
      dueNs = later(readNs, timeNs);
    }

    /** The event types that its client may send, or none for all. */
    public List<String> types() {
      return types;
    }

    /** Waits until the client's next post could not be taken for one that sat in the same stall. */
    public void awaitBacklog() {
      for (long leftNs; (leftNs = backlogEndNs - System.nanoTime()) > 0; ) {
        LockSupport.parkNanos(leftNs);
      }
    }
  }

  private final HandshakeStarts handshakeStarts;
  private final Listener listener;
  private final Consumer<SlowUploads.Stretch> slowUploads;
  private final Set<Incoming> queued = new HashSet<>();
  private final Set<Incoming> uploading = new HashSet<>();

  /** The connections whose next post may have waited behind an answer that was not prompt. */
  private final Set<Incoming> heldUp = new HashSet<>();

  private final KernelWaits kernel = new KernelWaits();
  private final SilentClients silentClients =
      new SilentClients(kernel::unansweredNs, kernel::roundTripNs, this::keptWaiting);
  private final Set<Arrival> unanswered = new HashSet<>();
  private long tickNs = System.nanoTime();
  private long tickBeforeNs = tickNs;
  private long stallStartNs = tickNs;
  private long backlogEndNs = tickNs;
  private @Nullable KeptOut turnedAwayLately;
  private @Nullable KeptOut turnedAwayEver;

  public Arrivals(
      HandshakeStarts handshakeStarts,
      Listener listener,
      Consumer<SlowUploads.Stretch> slowUploads) {
    this.slowUploads = slowUploads;
    this.handshakeStarts = handshakeStarts;
    this.listener = listener;
  }

  /**
   * Starts to tick on the loop that serves HTTP, just before it does. The time since the port was
   * opened is a stall, since posts may have waited in it.
   */
  public void start(EventLoop loop, long openedNs) {
    tickNs = tickBeforeNs = stallStartNs = backlogEndNs = openedNs;
    var _ = loop.scheduleWithFixedDelay(this::tick, 0, TICK_NS, NANOSECONDS);
  }

  Incoming watch(Channel channel) {
    return new Incoming(channel);
  }

  /** A post has been read whole. */
  Arrival read(Incoming post) {
    long nowNs = System.nanoTime();
    noticeStall(nowNs);
    boolean metStall = post.beganNs - backlogEndNs < 0;
    long earliestNs =
        metStall ? earlier(post.chunkNs, later(post.beganNs, stallStartNs)) : post.chunkNs;
    earliestNs = uploading.contains(post) ? earlier(post.untoldNs, earliestNs) : earliestNs;
    long reachedNs = earliestNs;
    if (heldUp.contains(post) && !post.types.isEmpty() && nowNs - post.dueNs >= STRETCH_NS) {
      keptWaiting(post.types, post.dueNs, post.dueNs);
    } else if (heldUp.contains(post)) {
      earliestNs = earlier(earliestNs, post.dueNs);
    }
    Arrival arrival = new Arrival(reachedNs, earliestNs, nowNs, backlogEndNs, post);
    unanswered.add(arrival);
    return arrival;
  }

  /**
   * The last moment at which the bytes that were just read had not reached the node. Those of a new
   * connection may have waited to be accepted, however promptly this loop ticked.
   */
  private long earliestNs(Channel channel, long nowNs, boolean isNew) {
    noticeStall(nowNs);
    return nowNs - backlogEndNs < 0
        ? stallStartNs
        : nowNs - Math.min(waitedNs(channel, nowNs), isNew ? Long.MAX_VALUE : nowNs - tickBeforeNs);
  }

  /** A handshake that was read just after a stall may have waited through it. */
  private long beforeStall(long greetedNs) {
    return greetedNs - backlogEndNs < 0 ? earlier(stallStartNs, greetedNs) : greetedNs;
  }

  void answered(Arrival arrival, int status) {
    unanswered.remove(arrival);
    if (!arrival.isAwaited) {
      return;
    }
    long nowNs = System.nanoTime();
    boolean wasSlow = nowNs - arrival.reachedNs > Protocol.MAX_ERROR_NS;
    if (status == 429 || status == 503) {
      keptOutSince(arrival.earliestNs);
    } else if (wasSlow && arrival.types.isEmpty()) {
      turnedAwayLately = new KeptOut(arrival.earliestNs, nowNs, true).and(turnedAwayLately);
    } else if (wasSlow) {
      keptWaiting(arrival.types, arrival.earliestNs, arrival.earliestNs);
    }
    if (nowNs - arrival.dueNs > PROMPT_NS) {
      arrival.connection.dueNs = arrival.dueNs;
      arrival.connection.answeredNs = nowNs;
      heldUp.add(arrival.connection);
    }
  }

  /** One client has been held up, perhaps by itself. That is a gap for the types it may send. */
  private void keptWaiting(List<String> types, long beganNs, long untoldNs) {
    if (types.isEmpty()) {
      keptOutSince(beganNs);
      return;
    }
    long nowNs = System.nanoTime();
    slowUploads.accept(new SlowUploads.Stretch(types, beganNs, untoldNs, nowNs));
    // A node that is not ready yet has no desk to hear that.
    turnedAwayEver = new KeptOut(beganNs, nowNs).and(turnedAwayEver);
  }

  private void keptOutSince(long fromNs) {
    KeptOut posts = new KeptOut(fromNs, System.nanoTime());
    turnedAwayLately = posts.and(turnedAwayLately);
    turnedAwayEver = posts.and(turnedAwayEver);
  }

  private static long earlier(long aNs, long bNs) {
    return aNs - bNs < 0 ? aNs : bNs;
  }

  private static long later(long aNs, long bNs) {
    return aNs - bNs < 0 ? bNs : aNs;
  }

  private long waitedNs(Channel channel, long nowNs) {
    return kernel.waitedNs(channel).orElse(Math.max(0, nowNs - tickNs - TICK_NS));
  }

  private void noticeStall(long nowNs) {
    if (nowNs - tickNs > TICK_NS + STALL_NS) {
      // What came just before the last tick may not have been read by it.
      stallStartNs =
          nowNs - backlogEndNs < 0 || tickNs - backlogEndNs < 0 ? stallStartNs : tickBeforeNs;
      backlogEndNs = nowNs + BACKLOG_NS;
      tickNs = nowNs;
    }
  }

  private void tick() {
    long nowNs = System.nanoTime();
    noticeStall(nowNs);
    tickBeforeNs = tickNs;
    tickNs = nowNs;
    long untilNs = nowNs - backlogEndNs < 0 ? stallStartNs : tickBeforeNs;
    queued.removeIf(request ->
        nowNs - request.beganNs >= SWEEP_PATIENCE_NS
            || (!request.isSuspended && request.resumedNs - tickBeforeNs < 0));
    for (Incoming request : queued) {
      untilNs = earlier(untilNs, request.beganNs);
    }
    heldUp.removeIf(next -> nowNs - next.answeredNs > PROMPT_NS);
    for (Incoming next : heldUp) {
      untilNs = earlier(untilNs, next.dueNs);
    }
    boolean holdsPost = !uploading.isEmpty();
    for (Incoming post : uploading) {
      if (!post.types.isEmpty() && nowNs - post.untoldNs >= STRETCH_NS) {
        keptWaiting(post.types, post.beganNs, post.untoldNs);
        post.untoldNs = nowNs;
      }
      if (nowNs - post.untoldNs < UPLOAD_PATIENCE_NS) {
        untilNs = earlier(untilNs, post.untoldNs);
      } else {
        keptOutSince(post.beganNs);
      }
    }
    for (Arrival arrival : unanswered) {
      if (arrival.isAwaited) {
        holdsPost = true;
        untilNs = earlier(untilNs, arrival.earliestNs);
      }
    }
    untilNs = earlier(untilNs, silentClients.sweep(nowNs));
    listener.swept(new PostDesk.Swept(untilNs, holdsPost, turnedAwayLately, turnedAwayEver));
    turnedAwayLately = null;
  }
}
