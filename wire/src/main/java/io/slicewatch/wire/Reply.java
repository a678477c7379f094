package io.slicewatch.wire;

import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A message from a node to an emitter.
 *
 * <p>Sequence numbers start at 0. {@code nextSequence} acknowledges everything below it, so it may
 * be sent only once all of that is committed. {@code refusedCount} says how many of the source's
 * events below it were refused, in all, so that a lost {@link Refused} cannot pass for acceptance.
 */
public sealed interface Reply {
  /** Returns the frame's payload. */
  byte[] encode();

  /** A reply to one of the sources on a connection. */
  sealed interface ToSource extends Reply {
    int handle();
  }

  /**
   * Answers a hello, and acknowledges like an {@link Ack}.
   *
   * @param floorNs the source's events at or below this time are late
   */
  record Welcome(int handle, long nextSequence, long refusedCount, long floorNs, ClockReading clock)
      implements ToSource {
    private static final int TYPE = 0x21;

    @Override
    public byte[] encode() {
      FrameWriter out = new FrameWriter(TYPE).varint(handle).varint(nextSequence);
      clock.write(out.varint(refusedCount).int64(floorNs));
      return out.finish();
    }
  }

  /** Refuses a hello. */
  record Rejected(int handle, Rejection reason, String message) implements ToSource {
    private static final int TYPE = 0x22;

    @Override
    public byte[] encode() {
      return new FrameWriter(TYPE).varint(handle).choice(reason).text(message).finish();
    }
  }

  /** Why a hello was refused. */
  enum Rejection {
    /** For now: the emitter tries again. */
    BUSY,
    /** The lane has never had this source and takes no new ones: the emitter picks another. */
    NO_NEW_SOURCES,
    /** The lane will never take a source that describes itself like this. */
    INVALID
  }

  /**
   * Answers a data frame that wants it, once all that was taken up to that frame is committed. One
   * with {@link ClockReading#NONE} may also come unasked, just before a {@link Time}.
   */
  record Ack(int handle, long nextSequence, long refusedCount, ClockReading clock)
      implements ToSource {
    private static final int TYPE = 0x23;

    @Override
    public byte[] encode() {
      FrameWriter out = new FrameWriter(TYPE).varint(handle).varint(nextSequence);
      clock.write(out.varint(refusedCount));
      return out.finish();
    }
  }

  /**
   * Says why some events became a gap. They keep their sequence numbers and are never resent: the
   * next acknowledgement passes over them, and counts them as refused.
   */
  record Refused(int handle, long firstSequence, int count, DropReason reason) implements ToSource {
    private static final int TYPE = 0x24;

    @Override
    public byte[] encode() {
      FrameWriter out = new FrameWriter(TYPE).varint(handle).varint(firstSequence);
      return out.varint(count).choice(reason).finish();
    }
  }

  /**
   * Nothing from {@code fromSequence} on was taken, and the emitter should send it again after the
   * delay. Frames already under way start further on, and the lane ignores them. This acknowledges
   * nothing. An emitter that keeps to its {@link Credit} gets this only if the lane takes credit
   * back.
   */
  record Backpressure(int handle, long fromSequence, long delayNs) implements ToSource {
    private static final int TYPE = 0x25;

    @Override
    public byte[] encode() {
      return new FrameWriter(TYPE).varint(handle).varint(fromSequence).varint(delayNs).finish();
    }
  }

  /**
   * A {@linkplain DataFrame#expectArrival tentative} frame did not arrive when it said, so nothing
   * from {@code fromSequence} on was taken. The emitter bounds those records by this reading, and
   * sends them again at once. This acknowledges nothing.
   */
  record SendAgain(int handle, long fromSequence, ClockReading clock) implements ToSource {
    private static final int TYPE = 0x30;

    @Override
    public byte[] encode() {
      FrameWriter out = new FrameWriter(TYPE).varint(handle).varint(fromSequence);
      clock.write(out);
      return out.finish();
    }
  }

  /** The source's end is committed. */
  record Closed(int handle) implements ToSource {
    private static final int TYPE = 0x26;

    @Override
    public byte[] encode() {
      return new FrameWriter(TYPE).varint(handle).finish();
    }
  }

  /** Asks a source to go on in another lane. It may ignore this. Its own lane means: stay. */
  record Move(int handle, int lane, Directory directory) implements ToSource {
    private static final int TYPE = 0x28;

    @Override
    public byte[] encode() {
      return directory.write(new FrameWriter(TYPE).varint(handle).varint(lane)).finish();
    }
  }

  /**
   * The latest time of a record, or of a stretch's start, that the connection's sources may send.
   * It holds until the next credit, and a new connection starts with {@link #UNLIMITED}. It is sent
   * at once, so it is no sign that the lane can commit.
   */
  record Credit(long untilNs) implements Reply {
    public static final long UNLIMITED = Long.MAX_VALUE;
    private static final int TYPE = 0x2C;

    /**
     * Returns whether a credit covers a record. One with a wide early bound holds its source's
     * promise back by more than that bound, and must not wait for a credit that waits for the
     * promise.
     */
    public static boolean covers(long untilNs, long timeNs, long earlyNs) {
      return timeNs - 2 * earlyNs <= untilNs;
    }

    @Override
    public byte[] encode() {
      return new FrameWriter(TYPE).int64(untilNs).finish();
    }
  }

  /**
   * How often the connection's sources should send a frame from now on.
   *
   * @param sourceWaitS at least how many seconds the cluster waits for a silent source, or 0. It is
   *     sent as the period's last three digits, where it does not disturb older emitters
   */
  record Cadence(long periodNs, long sourceWaitS) implements Reply {
    private static final int TYPE = 0x29;
    private static final int LAST_DIGITS = 1000;

    @Override
    public byte[] encode() {
      long statedS = Math.min(sourceWaitS, LAST_DIGITS - 1);
      return new FrameWriter(TYPE).varint(periodNs - periodNs % LAST_DIGITS + statedS).finish();
    }

    private static Cadence of(long sent) {
      return new Cadence(sent - sent % LAST_DIGITS, sent % LAST_DIGITS);
    }
  }

  /**
   * Names the lane's backup.
   *
   * @param hasRoom whether to open a standby connection now, and not only once the primary fails
   */
  record StandByAt(String address, boolean hasRoom) implements Reply {
    private static final int TYPE = 0x2D;

    @Override
    public byte[] encode() {
      return new FrameWriter(TYPE).text(address).flag(hasRoom).finish();
    }
  }

  /** Answers a {@link Request.AskTime}. */
  record Time(ClockReading clock) implements Reply {
    private static final int TYPE = 0x2A;

    @Override
    public byte[] encode() {
      FrameWriter out = new FrameWriter(TYPE);
      clock.write(out);
      return out.finish();
    }
  }

  /**
   * From a node that has restarted and does not know the time yet, in place of a directory. An
   * emitter that knows it answers with a {@link Request.Time} that has this stamp.
   */
  record AskTime(long stampNs) implements Reply {
    private static final int TYPE = 0x2B;

    @Override
    public byte[] encode() {
      return new FrameWriter(TYPE).int64(stampNs).finish();
    }
  }

  /**
   * Where the lanes are. The directory answers any frame with this, and so does a node that is not
   * the primary of the lane that the preamble named.
   *
   * @param clusterId keeps one cluster's spools from being sent to another
   * @param version of the cluster's map: an emitter prefers the newest directory that it hears
   * @param nodes every node's {@code host:port}, or a sample of them
   */
  record Directory(
      String clusterId,
      long version,
      List<LaneAddress> lanes,
      List<String> nodes,
      ClockReading clock)
      implements Reply {
    private static final int TYPE = 0x27;
    private static final int MAX_ENTRIES = 1 << 16;

    @Override
    public byte[] encode() {
      return write(new FrameWriter(TYPE)).finish();
    }

    private FrameWriter write(FrameWriter out) {
      out.text(clusterId).varint(version);
      out.list(lanes, lane -> out.varint(lane.id()).text(lane.primary()).flag(lane.takesNew()));
      clock.write(out.list(nodes, out::text));
      return out;
    }

    private static Directory read(FrameReader in) {
      return new Directory(
          in.name(),
          in.count(),
          in.list(MAX_ENTRIES, () -> new LaneAddress(in.index(), in.name(), in.flag())),
          in.list(MAX_ENTRIES, in::name),
          ClockReading.read(in));
    }
  }

  /**
   * One lane in a directory.
   *
   * @param primary {@code host:port}, or empty while it has none
   * @param takesNew whether a new source may pick it
   */
  record LaneAddress(int id, String primary, boolean takesNew) {}

  /**
   * Returns a reply's payload as protocol 2 has it, where a clock reading states no error. A
   * reading whose error is too great to go unsaid becomes {@link ClockReading#NONE}.
   */
  static byte[] forV2(byte[] payload) {
    return switch (payload[0]) {
      case Welcome.TYPE, Ack.TYPE, Move.TYPE, Directory.TYPE -> {
        byte[] shorter = Arrays.copyOf(payload, payload.length - ClockReading.ERROR_BYTES);
        int end = shorter.length - Checksums.BYTES;
        if (BigEndian.getLong(payload, end) > 2 * Protocol.V2_ERROR_NS) {
          Arrays.fill(shorter, end - 3 * Long.BYTES, end, (byte) 0);
        }
        Checksums.append(new CRC32C(), shorter, 0, end);
        yield shorter;
      }
      default -> payload;
    };
  }

  /**
   * Reads a payload.
   *
   * @throws WireException if it is not a valid reply
   */
  static Reply decode(byte[] bytes, int offset, int length) {
    FrameReader in = new FrameReader(bytes, offset, length);
    int type = in.index();
    return in.finish(
        switch (type) {
          case Welcome.TYPE ->
              new Welcome(in.index(), in.count(), in.count(), in.int64(), ClockReading.read(in));
          case Rejected.TYPE -> new Rejected(in.index(), in.choice(Rejection.values()), in.text());
          case Ack.TYPE -> new Ack(in.index(), in.count(), in.count(), ClockReading.read(in));
          case Refused.TYPE ->
              new Refused(in.index(), in.count(), in.index(), in.choice(DropReason.values()));
          case Backpressure.TYPE -> new Backpressure(in.index(), in.count(), in.count());
          case SendAgain.TYPE -> new SendAgain(in.index(), in.count(), ClockReading.read(in));
          case Closed.TYPE -> new Closed(in.index());
          case Move.TYPE -> new Move(in.index(), in.index(), Directory.read(in));
          case Credit.TYPE -> new Credit(in.int64());
          case Cadence.TYPE -> Cadence.of(in.count());
          case StandByAt.TYPE -> new StandByAt(in.name(), in.flag());
          case Time.TYPE -> new Time(ClockReading.read(in));
          case AskTime.TYPE -> new AskTime(in.int64());
          case Directory.TYPE -> Directory.read(in);
          default -> throw new WireException("no reply has the type " + type);
        });
  }
}
