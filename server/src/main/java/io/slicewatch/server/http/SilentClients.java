package io.slicewatch.server.http;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollChannelOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Notices that a client which posts without times has been cut off, while its connection is open.
 *
 * <p>Such a client keeps its events until it reaches a node again, and they are then dated too
 * late. Its posts cannot show that, since an idle client sends none either. But its host answers
 * TCP's keep-alive probes. So the connection is probed every second, and posts count as kept out
 * from its last answer until the next, until it is reset, or until the kernel gives it up.
 *
 * <p>One unanswered probe may be a lost packet on an idle connection, or a short cut with a post
 * behind it. The client's kernel sends such a post again within seconds. So the sweep waits for
 * that long, and posts count as kept out only if one comes meanwhile, or the connection ends.
 *
 * <p>Times are {@link System#nanoTime}'s. Only the port's loop may call this class.
 */
final class SilentClients {
  private static final int PROBE_EVERY_S = 1;

  /** The most that Linux allows. A host that is lost for good is a gap for about two minutes. */
  private static final int MOST_PROBES = 127;

  /** A round trip after this, the first probe has had time to be answered, so the sweep waits. */
  private static final long OVERDUE_NS = Duration.ofMillis(1200).toNanos();

  /** So has the second. */
  private static final long SILENT_NS = Duration.ofMillis(2200).toNanos();

  /** TCP doubles its pauses, so what a shorter cut held up has come by this time. */
  private static final long RESENT_NS = 2 * SILENT_NS;

  /** The kernel is asked this often about each connection. */
  private static final long CHECK_EVERY_NS = Duration.ofMillis(200).toNanos();

  /** The sweep waits for what is untold, but for limited types each telling is a gap. */
  private static final long TELL_EVERY_NS = Duration.ofMillis(750).toNanos();

  interface Listener {
    /**
     * A client has been silent since {@code beganNs}.
     *
     * @param types those that it may send, or none for all
     * @param untoldNs where the part begins that has not been told before
     */
    void silent(List<String> types, long beganNs, long untoldNs);
  }

  private enum State {
    HEARD,
    /** It has missed one probe, and may have answered the next. */
    DOUBTED,
    SILENT
  }

  private static final class Client {
    List<String> types = List.of();
    long checkAtNs;
    State state = State.HEARD;

    // These count only in the other states.
    long beganNs;
    long untoldNs;
  }

  private final ToLongFunction<Channel> unansweredNs;
  private final ToLongFunction<Channel> roundTripNs;
  private final Listener listener;
  private final Map<Channel, Client> clients = new HashMap<>();

  /** {@code unansweredNs} tells how long ago a peer that owes an answer was heard, or else 0. */
  SilentClients(
      ToLongFunction<Channel> unansweredNs,
      ToLongFunction<Channel> roundTripNs,
      Listener listener) {
    this.roundTripNs = roundTripNs;
    this.unansweredNs = unansweredNs;
    this.listener = listener;
  }

  /** A post without times has begun on this connection, from a client that may send these types. */
  void posted(Channel channel, List<String> types, long nowNs) {
    if (channel.isOpen()) {
      Client client = clients.computeIfAbsent(channel, SilentClients::probe);
      client.types = types;
      endSilence(client);
      // A busy connection costs no system calls.
      client.checkAtNs = nowNs + OVERDUE_NS;
    }
  }

  private static Client probe(Channel channel) {
    channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, PROBE_EVERY_S);
    channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, PROBE_EVERY_S);
    channel.config().setOption(EpollChannelOption.TCP_KEEPCNT, MOST_PROBES);
    return new Client();
  }

  /** Tells of the silent ones, and gives the time from which some client may be, untold. */
  long sweep(long nowNs) {
    long untilNs = nowNs;
    for (var all = clients.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Channel, Client> each = all.next();
      Client client = each.getValue();
      if (!each.getKey().isOpen()) {
        all.remove();
        endSilence(client);
      } else if (nowNs - client.checkAtNs >= 0) {
        check(client, each.getKey(), nowNs);
      }
      if (client.state != State.HEARD && client.untoldNs - untilNs < 0) {
        untilNs = client.untoldNs;
      }
    }
    return untilNs;
  }

  private void check(Client client, Channel channel, long nowNs) {
    long quietNs = unansweredNs.applyAsLong(channel);
    long travelNs = quietNs == 0 ? 0 : roundTripNs.applyAsLong(channel);
    long overdueNs = OVERDUE_NS + travelNs;
    if (client.state == State.DOUBTED && nowNs - client.beganNs > RESENT_NS) {
      client.state = State.HEARD;
    }
    if (client.state == State.HEARD && quietNs > overdueNs) {
      client.state = State.DOUBTED;
      client.beganNs = client.untoldNs = nowNs - quietNs;
    }
    if (quietNs > SILENT_NS + travelNs) {
      client.state = State.SILENT;
      if (nowNs - client.untoldNs >= TELL_EVERY_NS) {
        listener.silent(client.types, client.beganNs, client.untoldNs);
        client.untoldNs = nowNs;
      }
    } else if (client.state == State.SILENT) {
      endSilence(client);
    }
    long dueNs = quietNs <= overdueNs ? overdueNs - quietNs : CHECK_EVERY_NS;
    if (client.state == State.DOUBTED) {
      dueNs = Math.min(dueNs, client.beganNs + RESENT_NS - nowNs);
    }
    client.checkAtNs = nowNs + Math.min(dueNs, CHECK_EVERY_NS);
  }

  private void endSilence(Client client) {
    if (client.state != State.HEARD) {
      client.state = State.HEARD;
      listener.silent(client.types, client.beganNs, client.untoldNs);
    }
  }
}
