package io.slicewatch.server.net;

import io.netty.channel.Channel;
import java.util.LinkedHashMap;

/**
 * Bounds the memory that one loop holds for clients: what they have half sent, and what they have
 * not yet read. Past the bound it closes whoever has held memory longest, so slow clients harm only
 * themselves.
 */
public final class HeldBytes {
  private static final long LIMIT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 40L << 20, 128L << 20);

  private final LinkedHashMap<Channel, Long> holders = new LinkedHashMap<>();
  private long totalBytes;

  /** Records what a connection holds now. It keeps its place in line until it is released. */
  public void hold(Channel channel, long bytes) {
    Long before = holders.put(channel, bytes);
    totalBytes += bytes - (before == null ? 0 : before);
    while (totalBytes > LIMIT_BYTES) {
      Channel slowest = holders.firstEntry().getKey();
      release(slowest);
      Sockets.abort(slowest);
    }
  }

  public void release(Channel channel) {
    Long before = holders.remove(channel);
    totalBytes -= before == null ? 0 : before;
  }
}
