package io.slicewatch.wire;

/**
 * A control message from an emitter to a node. Events travel in a {@link DataFrame}.
 *
 * <p>A <em>handle</em> is the emitter's number for one source on one connection. A <em>stamp</em>
 * is a reading of the emitter's own clock, which the node echoes in a {@link ClockReading}.
 */
public sealed interface Request {
  long stampNs();

  /** Returns the frame's payload. */
  byte[] encode();

  /** Asks for a {@link Reply.Directory}. */
  record AskDirectory(long stampNs, boolean v2) implements Request {
    private static final int TYPE_V2 = 2;
    private static final int TYPE = 5;

    public AskDirectory(long stampNs) {
      this(stampNs, false);
    }

    @Override
    public byte[] encode() {
      return new FrameWriter(v2 ? TYPE_V2 : TYPE).int64(stampNs).finish();
    }
  }

  /** Asks a lane for a {@link Reply.Time}, which it sends at once. */
  record AskTime(long stampNs) implements Request {
    private static final int TYPE = 7;

    @Override
    public byte[] encode() {
      return new FrameWriter(TYPE).int64(stampNs).finish();
    }
  }

  /**
   * Tells a lane where this connection has a standby connection, or with an empty address that it
   * has none. The first one also asks for {@link Reply.StandByAt}.
   *
   * @param zone the emitter's own, or empty
   */
  record StandsBy(long stampNs, String address, String zone) implements Request {
    private static final int TYPE = 9;

    @Override
    public byte[] encode() {
      return new FrameWriter(TYPE).int64(stampNs).text(address).text(zone).finish();
    }
  }

  /**
   * Answers a {@link Reply.AskTime} with the time that the emitter has kept for a cluster. Earlier
   * releases leave out the last two fields.
   *
   * @param measuredErrorNs the part of {@code errorNs} that is not an allowance for drift
   * @param process tells processes apart, so that one that answers often counts once. 0 if left out
   */
  record Time(
      long stampNs, String clusterId, long nowNs, long errorNs, long measuredErrorNs, long process)
      implements Request {
    private static final int TYPE = 8;

    @Override
    public byte[] encode() {
      FrameWriter out = new FrameWriter(TYPE).int64(stampNs).text(clusterId);
      out.varint(nowNs).varint(errorNs);
      return (process == 0 ? out : out.varint(measuredErrorNs).int64(process)).finish();
    }

    private static Time read(long stampNs, FrameReader in) {
      String clusterId = in.name();
      long nowNs = in.count();
      long errorNs = in.count();
      if (!in.hasMore()) {
        return new Time(stampNs, clusterId, nowNs, errorNs, errorNs, 0);
      }
      Time time = new Time(stampNs, clusterId, nowNs, errorNs, in.count(), in.int64());
      if (time.process == 0) {
        throw new WireException("a time names no process");
      }
      return time;
    }
  }

  /**
   * Introduces a source, on each new connection. The answer is {@link Reply.Welcome} or {@link
   * Reply.Rejected}, or {@link Reply.Move} for a bridge that belongs in another lane. The emitter
   * sends nothing else for the source until then.
   *
   * @param visit numbers the source's stays on lanes. A lane takes each for a source of its own
   * @param firstSequence the lowest sequence number that was never acknowledged, by this lane or by
   *     one that the source has left. The lane expects none before it
   * @param earliestNs nothing that is still to be sent truly happened earlier, bounds included
   * @param v2 whether the emitter speaks protocol 2. Its records, its promises and {@code
   *     earliestNs} then leave out an error of {@link #unstatedErrorNs}
   */
  record Hello(
      long stampNs,
      int handle,
      SourceInfo source,
      int visit,
      long firstSequence,
      long earliestNs,
      SourceKind kind,
      boolean v2)
      implements Request {
    private static final int TYPE_V2 = 3;
    private static final int TYPE = 6;

    public Hello(
        long stampNs,
        int handle,
        SourceInfo source,
        int visit,
        long firstSequence,
        long earliestNs) {
      this(stampNs, handle, source, visit, firstSequence, earliestNs, SourceKind.PLAIN, false);
    }

    /** Returns the error bound that the lane must add to this source's times. */
    public long unstatedErrorNs() {
      return v2 ? Protocol.V2_ERROR_NS : 0;
    }

    @Override
    public byte[] encode() {
      FrameWriter out = new FrameWriter(v2 ? TYPE_V2 : TYPE).int64(stampNs).varint(handle);
      source.write(out);
      out.varint(visit).varint(firstSequence).varint(earliestNs);
      return (kind == SourceKind.PLAIN ? out : out.choice(kind)).finish();
    }

    private static SourceKind readKind(FrameReader in) {
      if (!in.hasMore()) {
        return SourceKind.PLAIN;
      }
      SourceKind kind = in.choice(SourceKind.values());
      if (kind == SourceKind.PLAIN) {
        throw new WireException("a plain source states no kind");
      }
      return kind;
    }
  }

  /**
   * Ends a source. It is sent only once everything before {@code nextSequence} is acknowledged, so
   * a lane may forget a closed source, and welcome and close it again if {@link Reply.Closed} was
   * lost.
   */
  record Close(long stampNs, int handle, long nextSequence, Ending ending) implements Request {
    private static final int TYPE = 4;

    @Override
    public byte[] encode() {
      FrameWriter out = new FrameWriter(TYPE).int64(stampNs).varint(handle);
      return out.varint(nextSequence).choice(ending).finish();
    }
  }

  /** How a source ended. */
  enum Ending {
    /** Its emitter was closed, or it goes on in another lane. */
    CLEAN,
    /** Its process died, and another sent all of its spool. */
    ADOPTED,
    /** It is dead, and what it emitted after its last promise cannot be known: a gap. */
    UNKNOWN_TAIL,
    /** It is a bridge that has sent all that it had, and a successor is to relay the rest. */
    PAUSED,
    /** The same, but what it took on after its last promise cannot be known: a gap. */
    PAUSED_WITH_UNKNOWN_TAIL
  }

  /**
   * Reads a payload for which {@link DataFrame#isData} is false.
   *
   * @throws WireException if it is not a valid request
   */
  static Request decode(byte[] bytes, int offset, int length) {
    FrameReader in = new FrameReader(bytes, offset, length);
    int type = in.index();
    long stampNs = in.int64();
    return in.finish(
        switch (type) {
          case AskDirectory.TYPE, AskDirectory.TYPE_V2 ->
              new AskDirectory(stampNs, type == AskDirectory.TYPE_V2);
          case Hello.TYPE, Hello.TYPE_V2 ->
              new Hello(
                  stampNs,
                  in.index(),
                  SourceInfo.read(in),
                  in.index(),
                  in.count(),
                  in.count(),
                  Hello.readKind(in),
                  type == Hello.TYPE_V2);
          case AskTime.TYPE -> new AskTime(stampNs);
          case StandsBy.TYPE -> new StandsBy(stampNs, in.name(), in.name());
          case Time.TYPE -> Time.read(stampNs, in);
          case Close.TYPE -> new Close(stampNs, in.index(), in.count(), in.choice(Ending.values()));
          default -> throw new WireException("no request has the type " + type);
        });
  }

  /** Returns whether a payload is one that a connection of protocol 2 begins with. */
  static boolean opensV2(byte[] bytes, int offset, int length) {
    return length > 0 && (bytes[offset] == AskDirectory.TYPE_V2 || bytes[offset] == Hello.TYPE_V2);
  }

  /**
   * Returns the stamp of any payload from an emitter, data frames included.
   *
   * @throws WireException if it is damaged
   */
  static long stampOf(byte[] bytes, int offset, int length) {
    FrameReader in = new FrameReader(bytes, offset, length);
    in.index();
    return in.int64();
  }
}
