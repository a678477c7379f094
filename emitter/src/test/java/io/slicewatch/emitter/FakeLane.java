package io.slicewatch.emitter;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.wire.ClockReading;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.EventCursor;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.SourceInfo;
import io.slicewatch.wire.SourceKind;
import io.slicewatch.wire.Values;
import io.slicewatch.wire.Varints;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A cluster of one lane that keeps what it is sent, and fails on any breach of the protocol. */
final class FakeLane {
  /** A record as text, such as {@code h1 12}, {@code OVERFLOW h1} or {@code OVERFLOW x3}. */
  record Taken(String text, long timeNs, long untilNs, long earlyNs, long lateNs, long tagNs) {
    long earliestNs() {
      return timeNs - earlyNs;
    }

    long latestNs() {
      return untilNs + lateNs;
    }

    Taken withBoundsOf(Taken other) {
      return new Taken(text, timeNs, untilNs, other.earlyNs, other.lateNs, tagNs);
    }

    Taken as(String other) {
      return new Taken(other, timeNs, untilNs, earlyNs, lateNs, tagNs);
    }
  }

  static final class Source {
    SourceInfo info;
    final List<Taken> records = new ArrayList<>();
    final BitSet tentative = new BitSet();
    long promiseNs;
    long refused;
    boolean jumped;
    SourceKind kind = SourceKind.PLAIN;
    volatile Request.@Nullable Ending ending;

    Source(SourceInfo info) {
      this.info = info;
    }

    List<String> texts() {
      return records.stream().map(Taken::text).toList();
    }
  }

  private final Map<Long, Source> sources = new LinkedHashMap<>();
  private final LongSupplier clock;
  volatile String clusterId = "test";
  List<String> nodes;
  String primary;
  long version;
  boolean overloaded;
  boolean isBelowLevel2;
  boolean crowded;
  boolean commitsNothing;

  /** Records that began more recently than this are held back. */
  long lagNs;

  /** How wrong the node's clock is, and how wrong it says that it may be. */
  volatile long aheadNs;

  volatile long errorNs;

  /** If this is set, it runs at the next hello, whose connection is turned away for good. */
  volatile @Nullable Runnable turningAway;

  volatile boolean hasTurnedOneAwayTwice;

  int dataFrames;
  int acks;
  int timesTold;
  int recordsAskedAgain;

  FakeLane(LongSupplier clock, List<String> nodes) {
    this.clock = clock;
    this.nodes = nodes;
    this.primary = nodes.get(0);
  }

  synchronized List<Source> sources() {
    return List.copyOf(sources.values());
  }

  Source only() {
    assertThat(sources()).hasSize(1);
    return sources().get(0);
  }

  /** The node's end of one connection. */
  final class Peer {
    private final Map<Integer, Source> handles = new HashMap<>();
    private final String node;
    private final int lane;
    private boolean wasTurnedAway;

    Peer(String node, int lane) {
      this.node = node;
      this.lane = lane;
    }

    List<Reply> answer(byte[] bytes) {
      synchronized (FakeLane.this) {
        long nowNs = clock.getAsLong() + aheadNs;
        ClockReading reading =
            new ClockReading(Request.stampOf(bytes, 0, bytes.length), nowNs, nowNs, errorNs);
        if (lane != 0 || !node.equals(primary)) {
          List<Reply.LaneAddress> lanes = List.of(new Reply.LaneAddress(0, primary, true));
          return List.of(new Reply.Directory(clusterId, version, lanes, nodes, reading));
        } else if (DataFrame.isData(bytes, 0, bytes.length)) {
          return data(bytes, reading);
        }
        Request request = Request.decode(bytes, 0, bytes.length);
        if (request instanceof Request.StandsBy) {
          return List.of();
        }
        if (request instanceof Request.AskTime) {
          timesTold++;
          return List.of(new Reply.Time(reading));
        }
        Reply reply = control(request, reading);
        return crowded
            ? List.of(new Reply.Cadence(2 * Protocol.PERIOD_NS, 30), reply)
            : List.of(reply);
      }
    }

    private Reply control(Request request, ClockReading reading) {
      if (request instanceof Request.Hello hello) {
        if (wasTurnedAway) {
          hasTurnedOneAwayTwice = true;
        } else if (turningAway != null) {
          turningAway.run();
          turningAway = null;
          wasTurnedAway = true;
        }
        if (wasTurnedAway) {
          return new Reply.Rejected(hello.handle(), Reply.Rejection.BUSY, "another token's type");
        }
        Source source =
            sources.computeIfAbsent(hello.source().incarnation(), id -> new Source(hello.source()));
        if (isBelowLevel2 && !hello.source().equals(source.info)) {
          return new Reply.Rejected(hello.handle(), Reply.Rejection.INVALID, "other types");
        }
        source.info = hello.source();
        assertThat(hello.firstSequence()).isLessThanOrEqualTo(source.records.size());
        source.kind = hello.kind();
        handles.put(hello.handle(), source);
        source.promiseNs = Math.max(source.promiseNs, hello.earliestNs() - 1);
        return new Reply.Welcome(
            hello.handle(), source.records.size(), source.refused, source.promiseNs, reading);
      }
      Request.Close close = (Request.Close) request;
      Source source = sourceOf(close.handle());
      assertThat(close.nextSequence()).isEqualTo(source.records.size());
      source.ending = source.ending == null ? close.ending() : source.ending;
      return new Reply.Closed(close.handle());
    }

    private Source sourceOf(int handle) {
      return Objects.requireNonNull(handles.get(handle), "no hello");
    }

    private List<Reply> data(byte[] bytes, ClockReading reading) {
      dataFrames++;
      DataFrame frame = new DataFrame().read(bytes, 0, bytes.length);
      Source source = sourceOf(frame.handle());
      if (frame.firstSequence() > source.records.size()) {
        return List.of();
      } else if (frame.isTentative() && !frame.arrivedAsExpected(reading)) {
        timesTold++;
        recordsAskedAgain += frame.count();
        return List.of(new Reply.SendAgain(frame.handle(), source.records.size(), reading));
      } else if (overloaded && frame.count() > 0) {
        return List.of(new Reply.Backpressure(frame.handle(), source.records.size(), 100_000_000));
      }
      EventCursor cursor = new EventCursor();
      cursor.reset(
          EventCursor.layouts(source.info.schemas()),
          bytes,
          frame.blockOffset(),
          frame.blockLength());
      int sequence = (int) frame.firstSequence();
      for (; cursor.nextChecked(); sequence++) {
        Taken taken =
            new Taken(
                describe(source.info, cursor),
                cursor.timeNs(),
                cursor.untilNs(),
                cursor.earlyNs(),
                cursor.lateNs(),
                cursor.tagNs());
        if (sequence < source.records.size()) {
          Taken first = source.records.get(sequence);
          assertThat(source.tentative.get(sequence) ? taken.withBoundsOf(first) : taken)
              .as("a record that is sent again")
              .isEqualTo(first);
        } else if (lagNs > 0 && taken.timeNs() > clock.getAsLong() - lagNs) {
          return List.of(
              new Reply.Ack(frame.handle(), sequence, source.refused, reading),
              new Reply.Backpressure(frame.handle(), sequence, 100_000_000));
        } else {
          take(source, taken);
          source.tentative.set(sequence, frame.isTentative());
        }
      }
      assertThat(sequence).isEqualTo(frame.firstSequence() + frame.count());
      source.promiseNs = Math.max(source.promiseNs, frame.promiseNs());
      if (!frame.wantsAck() || commitsNothing) {
        return List.of();
      }
      acks++;
      return List.of(new Reply.Ack(frame.handle(), source.records.size(), source.refused, reading));
    }
  }

  private static void take(Source source, Taken taken) {
    int count = source.records.size();
    // A clock that was wrong may have made wrong promises.
    source.jumped |= taken.text().startsWith("CLOCK") || taken.earlyNs() > Protocol.MAX_ERROR_NS;
    boolean late = taken.earliestNs() <= source.promiseNs && !source.jumped;
    if (source.ending != null
        || (late && !source.info.ownTimes())
        || (count > 0 && taken.timeNs() < source.records.get(count - 1).untilNs())) {
      throw new AssertionError(taken + " follows a close, a later promise or a later record");
    }
    source.refused += late ? 1 : 0;
    source.records.add(late ? taken.as(DropReason.LATE + " " + taken.text()) : taken);
  }

  private static String describe(SourceInfo info, EventCursor cursor) {
    if (cursor.kind() == EventCursor.Kind.UNKNOWN) {
      return cursor.reason() + " x" + cursor.eventCount();
    }
    List<String> parts = new ArrayList<>();
    if (cursor.kind() == EventCursor.Kind.LOST) {
      parts.add(cursor.reason().toString());
    }
    byte[] bytes = cursor.bytes();
    FieldType[] types = info.schemas().get(cursor.schemaIndex()).types();
    for (int i = 0; i < types.length; i++) {
      int at = cursor.fieldOffset(i);
      if (cursor.fieldLength(i) > 0) {
        parts.add(
            switch (types[i]) {
              case KEY -> Keys.unpack(bytes, at);
              case TEXT -> Values.readText(bytes, at);
              case INT, DECIMAL -> Long.toString(Varints.readSigned(bytes, at));
              case BOOL -> Boolean.toString(bytes[at] == 1);
            });
      }
    }
    if (cursor.traceOffset() >= 0) {
      parts.add(HexFormat.of().formatHex(bytes, cursor.traceOffset(), cursor.valuesOffset()));
    }
    return String.join(" ", parts);
  }
}
