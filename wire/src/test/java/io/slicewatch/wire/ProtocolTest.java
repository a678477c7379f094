package io.slicewatch.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.wire.EventSchema.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class ProtocolTest {
  /** Raise it for a longer search: {@code -Dfuzz.runs=50000000}. */
  private static final int FUZZ_RUNS = Integer.getInteger("fuzz.runs", 100_000);

  private static final EventSchema PAYMENT =
      EventSchema.of(
          "payment",
          new Field("note", FieldType.TEXT),
          new Field("id", FieldType.KEY),
          new Field("count", FieldType.INT),
          new Field("amount", FieldType.DECIMAL),
          new Field("final", FieldType.BOOL));
  private static final FieldType[][] LAYOUTS = EventCursor.layouts(List.of(PAYMENT));
  private static final ClockReading CLOCK = new ClockReading(-5, 6, 7, 8);
  private static final List<Request> REQUESTS =
      List.of(
          new Request.AskDirectory(-1),
          new Request.AskTime(-2),
          new Request.StandsBy(-2, "b:1", "east"),
          new Request.Time(-3, "c", 4, 5, 2, 7),
          new Request.Time(-3, "c", 4, 5, 5, 0),
          new Request.Hello(
              2, 3, new SourceInfo("né", -4, "h", 5, true, List.of(PAYMENT)), 8, 6, 7),
          new Request.Hello(
              2,
              3,
              new SourceInfo("b", 4, "h", 5, true, List.of()),
              0,
              6,
              7,
              SourceKind.BRIDGE,
              false),
          new Request.Close(1, 2, 3, Request.Ending.PAUSED),
          new Request.Close(1, 2, 3, Request.Ending.UNKNOWN_TAIL));
  private static final List<Reply> REPLIES =
      List.of(
          new Reply.Move(1, 2, new Reply.Directory("c", 3, List.of(), List.of("a:1"), CLOCK)),
          new Reply.Cadence(500_000_000, 0),
          new Reply.Cadence(500_000_000, 30),
          new Reply.SendAgain(3, 17, new ClockReading(1, 2, 3, 4)),
          new Reply.Welcome(1, 2, 3, -4, CLOCK),
          new Reply.Rejected(1, Reply.Rejection.BUSY, "later"),
          new Reply.Ack(1, Long.MAX_VALUE, 3, CLOCK),
          new Reply.Refused(1, 2, 3, DropReason.LATE),
          new Reply.Backpressure(1, 2, 3),
          new Reply.Credit(4),
          new Reply.StandByAt("b:1", true),
          new Reply.Closed(1),
          new Reply.Time(CLOCK),
          new Reply.AskTime(-1),
          new Reply.Directory(
              "c", 9, List.of(new Reply.LaneAddress(1, "a:1", true)), List.of("a:1"), CLOCK));

  private final Random random = new Random(Long.getLong("fuzz.seed", 1));

  @Test
  void nodesTakeTheEmittersOfEveryRelease() {
    assertThat(List.of(0x89535702, 0x89535703, 0x89535704, 0x89535705))
        .allMatch(Protocol::isEmitter);
    assertThat(Protocol.isEmitter(0x89535706)).isFalse();
  }

  @Test
  void everyMessageComesBack() {
    for (Request request : REQUESTS) {
      byte[] bytes = request.encode();
      assertThat(Request.decode(bytes, 0, bytes.length)).isEqualTo(request);
      assertThat(Request.stampOf(bytes, 0, bytes.length)).isEqualTo(request.stampNs());
    }
    for (Reply reply : REPLIES) {
      byte[] bytes = reply.encode();
      assertThat(Reply.decode(bytes, 0, bytes.length)).isEqualTo(reply);
    }
  }

  @Test
  void aDataFrameCarriesEveryKindOfRecord() {
    byte[] bytes = dataFrame();
    DataFrame frame = new DataFrame().read(bytes, 0, bytes.length);
    assertThat(List.of(frame.stampNs(), frame.firstSequence(), frame.promiseNs()))
        .containsExactly(-9L, 40L, 130L);
    assertThat(Request.stampOf(bytes, 0, bytes.length)).isEqualTo(-9);
    assertThat(walk(bytes))
        .containsExactly(
            "EVENT 100-100 k1", "EVENT 100-100 k2", "LOST 105-105 k3", "UNKNOWN 110-120");
  }

  @Test
  void anyFlippedBitIsNoticed() {
    byte[] bytes = dataFrame();
    for (int bit = 0; bit < 8 * bytes.length; bit++) {
      byte[] damaged = bytes.clone();
      damaged[bit / 8] ^= (byte) (1 << (bit % 8));
      assertThatThrownBy(() -> walk(damaged)).isInstanceOf(WireException.class);
    }
  }

  @Test
  void fuzzedRequestsAreRefusedOrEncodeToTheSameBytes() {
    fuzz(
        REQUESTS.stream().map(Request::encode).toList(),
        bytes -> assertThat(Request.decode(bytes, 0, bytes.length).encode()).isEqualTo(bytes));
  }

  @Test
  void fuzzedRepliesAreRefusedOrEncodeToTheSameBytes() {
    fuzz(
        REPLIES.stream().map(Reply::encode).toList(),
        bytes -> assertThat(Reply.decode(bytes, 0, bytes.length).encode()).isEqualTo(bytes));
  }

  @Test
  void fuzzedBlocksAreRefusedOrSafeToWalkUnchecked() {
    fuzz(List.of(dataFrame()), ProtocolTest::walk);
  }

  /** Mutates payloads and mends their checksums, so that the decoders behind those are reached. */
  private void fuzz(List<byte[]> samples, Consumer<byte[]> decoder) {
    int refused = 0;
    for (int run = 0; run < FUZZ_RUNS; run++) {
      byte[] bytes = samples.get(random.nextInt(samples.size()));
      do {
        bytes = mutate(bytes);
      } while (random.nextBoolean());
      if (bytes.length >= Checksums.BYTES) {
        Checksums.append(new CRC32C(), bytes, 0, bytes.length - Checksums.BYTES);
      }
      try {
        decoder.accept(bytes);
      } catch (WireException expected) {
        refused++;
      }
    }
    assertThat(refused).isBetween(FUZZ_RUNS / 10, FUZZ_RUNS * 99 / 100);
  }

  private byte[] mutate(byte[] bytes) {
    int at = random.nextInt(bytes.length + 1);
    int removed =
        Math.min(random.nextInt(10) == 0 ? bytes.length : random.nextInt(3), bytes.length - at);
    byte[] inserted = new byte[random.nextInt(10) == 0 ? random.nextInt(12) : Math.min(removed, 2)];
    if (random.nextInt(4) == 0) {
      Arrays.fill(inserted, (byte) 0xFF);
    } else {
      random.nextBytes(inserted);
    }
    byte[] result = Arrays.copyOf(bytes, bytes.length - removed + inserted.length);
    System.arraycopy(inserted, 0, result, at, inserted.length);
    System.arraycopy(
        bytes, at + removed, result, at + inserted.length, bytes.length - at - removed);
    return result;
  }

  /** Describes each record, and checks that the trusting walk sees the same. */
  private static List<String> walk(byte[] bytes) {
    DataFrame frame = new DataFrame().read(bytes, 0, bytes.length);
    EventCursor checked =
        new EventCursor().reset(LAYOUTS, bytes, frame.blockOffset(), frame.blockLength());
    EventCursor trusting =
        new EventCursor().reset(LAYOUTS, bytes, frame.blockOffset(), frame.blockLength());
    List<String> records = new ArrayList<>();
    while (checked.nextChecked()) {
      assertThat(trusting.next()).isTrue();
      assertThat(describe(trusting)).isEqualTo(describe(checked));
      records.add(describe(checked));
    }
    return records;
  }

  private static String describe(EventCursor record) {
    String text = record.kind() + " " + record.timeNs() + "-" + record.untilNs();
    if (record.kind() == EventCursor.Kind.UNKNOWN) {
      return text;
    }
    return text + " " + Keys.unpack(record.bytes(), record.fieldOffset(1));
  }

  private static byte[] dataFrame() {
    byte[] bytes = new byte[1000];
    DataFrame frame = new DataFrame().begin(bytes, 0, -9, 7, 40);
    BlockWriter block = new BlockWriter();
    int end = payment("k1", bytes, block.event(bytes, frame.blockOffset(), 0, 100));
    end = payment("k2", bytes, block.tracedEvent(bytes, end, 0, 100) + Protocol.TRACE_ID_BYTES);
    end = Keys.pack("k3", bytes, block.lost(bytes, end, 0, 105, DropReason.OVERFLOW));
    end = block.unknown(bytes, end, -1, 110, 120, 3, DropReason.OVERFLOW);
    return Arrays.copyOf(bytes, frame.finish(end, 4, 130, DataFrame.Asks.ROUTINELY));
  }

  private static int payment(String id, byte[] bytes, int at) {
    at = Keys.pack(id, bytes, Values.writeText("über", bytes, at, bytes.length));
    at = Varints.writeSigned(Values.MAX_MILLIONTHS, bytes, Varints.writeSigned(-3, bytes, at));
    return Varints.write(1, bytes, at);
  }
}
