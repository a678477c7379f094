package io.slicewatch.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/**
 * Works out when posts of events reached this node, which may be long before it read them.
 *
 * <p>The port's loop ticks, so a late tick shows that the loop, the process or the whole machine
 * stood still. A post that is read just after such a stall may have come at any moment of it. Any
 * other post has waited only as long as the kernel says, which it measures in its own ticks of 1 to
 * 10 ms. What is left of one of those counts as time on the network.
 *
 * <p>Times are {@link System#nanoTime}'s. Only the port's loop may call this class.
 */
public final class Arrivals {
  private static final long TICK_NS = 40_000_000;
  private static final long STALL_NS = 100_000_000;

  /** After a stall, handshakes and full windows may delay its posts by this much more. */
  private static final long BACKLOG_NS = 100_000_000;

  /** A refusal is reported for this long, since on a node that is starting nobody hears it yet. */
  private static final long TURNED_AWAY_NS = 1_500_000_000;

  /** Hears, every tick, how far the port has got. */
  public interface Listener {
    /**
     * Every post that reached the node before {@code untilNs} has been passed on or answered.
     *
     * @param turnedAway whether one was lately told to come back later
     */
    void swept(long untilNs, boolean turnedAway);
  }

  /** When one post arrived. Any thread may use it. */
  public static final class Arrival {
    private final long earliestNs;
    private final long readNs;
    private final long backlogEndNs;
    private volatile boolean passedOn;

    private Arrival(long earliestNs, long readNs, long backlogEndNs) {
      this.earliestNs = earliestNs;
      this.readNs = readNs;
      this.backlogEndNs = backlogEndNs;
    }

    /** The last moment at which it had not arrived. */
    public long earliestNs() {
      return earliestNs;
    }

    public long readNs() {
      return readNs;
    }

    /** Another part of the node answers for the post from now on. */
    public void passedOn() {
      passedOn = true;
    }

    /** Waits until the client's next post could not be taken for one that sat in the same stall. */
    public void awaitBacklog() {
      for (long leftNs; (leftNs = backlogEndNs - System.nanoTime()) > 0; ) {
        LockSupport.parkNanos(leftNs);
      }
    }
  }

  private final Listener listener;
  private final EpollTcpInfo tcpInfo = new EpollTcpInfo();
  private final Set<Arrival> unanswered = new HashSet<>();
  private long tickNs = System.nanoTime();
  private long tickBeforeNs = tickNs;
  private long stallStartNs = tickNs;
  private long backlogEndNs = tickNs;
  private long kernelTickMs = 10;
  private long turnedAwayUntilNs = tickNs;

  public Arrivals(Listener listener) {
    this.listener = listener;
  }

  /** Starts to tick on the loop that serves HTTP. */
  public void start(EventLoop loop) {
    var _ = loop.scheduleWithFixedDelay(this::tick, 0, TICK_NS, NANOSECONDS);
  }

  /** A post has been read whole. */
  Arrival read(Channel channel) {
    long nowNs = System.nanoTime();
    noticeStall(nowNs);
    long earliestNs =
        nowNs - backlogEndNs < 0
            ? stallStartNs
            : nowNs - Math.min(waitedNs(channel, nowNs), nowNs - tickBeforeNs);
    Arrival arrival = new Arrival(earliestNs, nowNs, backlogEndNs);
    unanswered.add(arrival);
    return arrival;
  }

  void answered(Arrival arrival, int status) {
    unanswered.remove(arrival);
    if (!arrival.passedOn && (status == 429 || status == 503)) {
      turnedAwayUntilNs = System.nanoTime() + TURNED_AWAY_NS;
    }
  }

  private long waitedNs(Channel channel, long nowNs) {
    if (!(channel instanceof EpollSocketChannel socket) || !channel.isOpen()) {
      return Math.max(0, nowNs - tickNs - TICK_NS);
    }
    long waitedMs = socket.tcpInfo(tcpInfo).lastDataRecv();
    if (waitedMs == 0) {
      return 0;
    }
    kernelTickMs = Math.min(kernelTickMs, waitedMs);
    return MILLISECONDS.toNanos(waitedMs - kernelTickMs);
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
    for (Arrival arrival : unanswered) {
      untilNs =
          !arrival.passedOn && arrival.earliestNs - untilNs < 0 ? arrival.earliestNs : untilNs;
    }
    listener.swept(untilNs, nowNs - turnedAwayUntilNs < 0);
  }
}
