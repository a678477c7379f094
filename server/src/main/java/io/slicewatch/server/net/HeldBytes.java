package io.slicewatch.server.net;

import java.util.LinkedHashMap;

/**
 * Bounds the memory that one loop holds for clients: what they have half sent, and what they have
 * not yet read. Past the bound it closes whoever has held memory longest, so slow clients harm only
 * themselves.
 */
public final class HeldBytes {
  /** A connection, or one direction of one. */
  public interface Holder {
    /** Closes the connection at once, dropping what has not been written. */
    void abort();
  }

  private static final long LIMIT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 16, 40L << 20, 128L << 20);

  private final LinkedHashMap<Holder, Long> holders = new LinkedHashMap<>();
  private long totalBytes;

  /** Records what a connection holds now. It keeps its place in line until it is released. */
  public void hold(Holder holder, long bytes) {
    Long before = holders.put(holder, bytes);
    totalBytes += bytes - (before == null ? 0 : before);
    while (totalBytes > LIMIT_BYTES) {
      Holder slowest = holders.firstEntry().getKey();
      release(slowest);
      slowest.abort();
    }
  }

  public void release(Holder holder) {
    Long before = holders.remove(holder);
    totalBytes -= before == null ? 0 : before;
  }
}
