package io.slicewatch.server.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The kernel's queue of connections that a port has yet to accept. It drops calls once it is full,
 * and their callers try again only seconds later. Any thread may use this.
 */
final class AcceptQueue {
  /** The start of {@code tcp_info}. For a listener, its last field is the queue's length. */
  private static final RawUnixChannelOption LENGTH =
      new RawUnixChannelOption("TCP_INFO", 6, 11, 28);

  /** The last field counts the calls that were dropped. */
  private static final RawUnixChannelOption DROPS =
      new RawUnixChannelOption("SO_MEMINFO", 1, 55, 36);

  private static final int UNKNOWN = -1;

  private final Channel server;
  private int drops;
  private long lostCallNs = System.nanoTime();

  AcceptQueue(Channel server) {
    this.server = server;
  }

  /** A caller was hung up on. */
  synchronized void lostCall() {
    lostCallNs = System.nanoTime();
  }

  /** Drops are dated by the look that finds them, so call this every second or so. */
  synchronized void look() {
    int before = drops;
    drops = lastFieldOf(DROPS);
    if (drops != before || drops == UNKNOWN) {
      lostCall();
    }
  }

  /** Whether it is empty, and has lost no call in the last stretch of time. */
  synchronized boolean hasPassedOnAllFor(long stretchNs) {
    boolean isEmpty = lastFieldOf(LENGTH) == 0;
    look();
    return isEmpty && System.nanoTime() - lostCallNs > stretchNs;
  }

  private int lastFieldOf(RawUnixChannelOption option) {
    try {
      ByteBuffer value = server.config().getOption(option);
      return value == null
          ? UNKNOWN
          : value.order(ByteOrder.nativeOrder()).getInt(option.length() - Integer.BYTES);
    } catch (ChannelException unsupported) {
      return UNKNOWN;
    }
  }
}
