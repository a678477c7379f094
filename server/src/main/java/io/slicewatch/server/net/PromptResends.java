package io.slicewatch.server.net;

import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;

/**
 * Has Linux resend a link's lost packets sooner. It usually waits 200 ms, and twice as long each
 * time. The messages that evict a node that loses packets pass over that node's own links, and
 * would take seconds.
 */
final class PromptResends {
  private static final int TCP = 6;
  private static final IntegerUnixChannelOption NO_DOUBLING =
      new IntegerUnixChannelOption("TCP_THIN_LINEAR_TIMEOUTS", TCP, 16);
  private static final IntegerUnixChannelOption LEAST_WAIT =
      new IntegerUnixChannelOption("TCP_RTO_MIN_US", TCP, 45);

  /** With less, a lost ping would not be late, and the node would keep sources that do suffer. */
  private static final int LEAST_WAIT_US = 100_000;

  private PromptResends() {}

  static void askFor(EpollSocketChannel channel) {
    try {
      channel.config().setOption(NO_DOUBLING, 1);
      channel.config().setOption(LEAST_WAIT, LEAST_WAIT_US);
    } catch (ChannelException _) {
      // Linux before 6.15 lacks the second.
    }
  }
}
