package io.slicewatch.server.net;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.util.OptionalLong;

/**
 * Asks the kernel how long ago a connection's last bytes came. It measures that in its own ticks of
 * 1 to 10 ms, and what is left of one of those counts as time on the network.
 */
public final class KernelWaits {
  private final EpollTcpInfo tcpInfo = new EpollTcpInfo();
  private long tickMs = 10;

  /** How long ago a peer was last heard, if it has left a probe or data unanswered, or else 0. */
  public synchronized long unansweredNs(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !channel.isOpen()) {
      return 0;
    }
    EpollTcpInfo info = socket.tcpInfo(tcpInfo);
    return info.probes() == 0 && info.retransmits() == 0
        ? 0
        : MILLISECONDS.toNanos(Math.min(info.lastAckRecv(), info.lastDataRecv()));
  }

  /** The connection's smoothed round trip, or 0 if the kernel cannot be asked. */
  public synchronized long roundTripNs(Channel channel) {
    return channel instanceof EpollSocketChannel socket && channel.isOpen()
        ? MICROSECONDS.toNanos(socket.tcpInfo(tcpInfo).rtt())
        : 0;
  }

  /** It is empty if the kernel cannot be asked. */
  public synchronized OptionalLong waitedNs(Channel channel) {
    if (!(channel instanceof EpollSocketChannel socket) || !channel.isOpen()) {
      return OptionalLong.empty();
    }
    long waitedMs = socket.tcpInfo(tcpInfo).lastDataRecv();
    if (waitedMs == 0) {
      return OptionalLong.of(0);
    }
    tickMs = Math.min(tickMs, waitedMs);
    return OptionalLong.of(MILLISECONDS.toNanos(waitedMs - tickMs));
  }
}
