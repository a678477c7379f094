package io.slicewatch.wire;

import java.nio.ByteBuffer;

/**
 * The constants of the emitter's protocol.
 *
 * <p>A connection starts with a preamble from the emitter. Then each side sends frames: a 32-bit
 * big-endian length and a payload, which is a {@link Request}, a {@link DataFrame} or a {@link
 * Reply}. Every payload starts with a byte for its type and ends with a CRC32C.
 */
public final class Protocol {
  /** {@code 0x89 S W} and the version. No HTTP request or TLS handshake starts like this. */
  public static final int MAGIC = 0x89535705;

  /**
   * Version 4, whose sources are all {@link SourceKind#PLAIN} and whose tags have no givers. Nodes
   * take it.
   */
  public static final int MAGIC_V4 = 0x89535704;

  /** Version 3, which takes no detours and has a shorter {@link Request.Time}. Nodes take it. */
  public static final int MAGIC_V3 = 0x89535703;

  /** Version 2, whose emitters state no error bounds. Nodes still take it. */
  public static final int MAGIC_V2 = 0x89535702;

  /** The error bound, each way, that a time from an emitter of version 2 is taken to have. */
  public static final long V2_ERROR_NS = 50_000_000;

  public static final int PREAMBLE_BYTES = 8;

  /** In a preamble, the lane number that asks for the directory. */
  public static final int DIRECTORY = -1;

  /** In place of a frame's length, a node's last word to a client whose credentials it refuses. */
  public static final int UNAUTHORIZED = -1;

  /** The longest payload. */
  public static final int MAX_FRAME_BYTES = 1 << 20;

  /** The most that one event's values may take. */
  public static final int MAX_EVENT_BYTES = 128 << 10;

  /** The longest name of a source, host, event type or field, in bytes of UTF-8. */
  public static final int MAX_NAME_BYTES = 512;

  public static final int MAX_EVENT_TYPES = 4096;
  public static final int MAX_FIELDS = 256;
  public static final int TRACE_ID_BYTES = 16;

  /** A time or tag further ahead of the cluster's time than this is refused. */
  public static final long MAX_AHEAD_NS = 1_000_000_000L;

  /** A record whose time is less certain than this, either way, is a gap. */
  public static final long MAX_ERROR_NS = 1_000_000_000L;

  /** The error bound, each way, of times that a source gives itself, unless it states another. */
  public static final long DEFAULT_OWN_ERROR_NS = 50_000_000;

  /** How often a source sends a frame, until its lane asks for another {@link Reply.Cadence}. */
  public static final long PERIOD_NS = 250_000_000;

  private static final int FIRST_STANDBY = 1 << 16;

  /** See {@link #driftNs}. */
  public static final long DRIFT_DIVISOR = 800;

  private Protocol() {}

  /**
   * Returns the most that a monotonic clock may gain or lose against cluster time in a stretch:
   * 1,250 parts in a million. That is 500 for it, 500 for the leader's, and some to spare.
   */
  public static long driftNs(long elapsedNs) {
    return Math.abs(elapsedNs) / DRIFT_DIVISOR;
  }

  /** Returns whether a connection's first four bytes are those of an emitter that nodes take. */
  public static boolean isEmitter(int magic) {
    return magic == MAGIC || magic == MAGIC_V4 || magic == MAGIC_V3 || magic == MAGIC_V2;
  }

  /** Returns the lane number that asks any node to pass a connection on to a lane's primary. */
  public static int detourTo(int lane) {
    return DIRECTORY - 1 - lane;
  }

  /** Returns the lane number that asks a lane's backup to hold a connection until it takes over. */
  public static int standbyFor(int lane) {
    return FIRST_STANDBY + lane;
  }

  /** Returns the lane that a number names, be it that of a detour or of a standby connection. */
  public static int laneOf(int laneNumber) {
    if (isStandby(laneNumber)) {
      return laneNumber - FIRST_STANDBY;
    }
    return laneNumber < DIRECTORY ? DIRECTORY - 1 - laneNumber : laneNumber;
  }

  public static boolean isStandby(int laneNumber) {
    return laneNumber >= FIRST_STANDBY;
  }

  /** Returns the first bytes of a connection to a lane, or to the {@link #DIRECTORY}. */
  public static byte[] preamble(int lane) {
    return ByteBuffer.allocate(PREAMBLE_BYTES).putInt(MAGIC).putInt(lane).array();
  }
}
