package io.slicewatch.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TimingTest {
  private static final long T = 1_800_000_000_000_000_000L;
  private static final FieldType[][] LAYOUTS = {{}};

  private final byte[] bytes = new byte[400];

  @Test
  void aBoundLastsUntilItChangesAndALiftAndATagAreOneRecords() {
    assertThat(walk(cursor(bytes, timedBlock())))
        .containsExactly("0 -5 +7 none", "1 -35 +7 -2 of -9", "2 -5 +7 none", "3 -0 +0 none");
  }

  @Test
  void anUnchangedBoundAndAnOldTagTakeNoBytes() {
    BlockWriter writer = new BlockWriter();
    int first = writer.bound(5, 7).event(bytes, 0, 0, T);
    int second = writer.bound(5, 7).cause(0, T - 2_000_000_000, -9).event(bytes, first, 0, T + 1);
    assertThat(second - first).isEqualTo(2);
  }

  @Test
  void aBlockCanBeCutAtAnyRecordAndKeepsAnAssumedBound() {
    int end = timedBlock();
    List<String> whole = walk(cursor(bytes, end));
    EventCursor cursor = cursor(bytes, end);
    for (int first = 0; cursor.nextChecked(); first++) {
      assertThat(walk(restFrom(cursor, end))).isEqualTo(whole.subList(first, whole.size()));
    }

    BlockWriter plain = new BlockWriter();
    end = plain.event(bytes, plain.event(bytes, 0, 0, T), 0, T + 1);
    cursor = cursor(bytes, end).assuming(50);
    cursor.nextChecked();
    assertThat(walk(restFrom(cursor, end))).containsExactly("0 -50 +50 none", "1 -50 +50 none");
  }

  @Test
  void aTagProvesNothingAboutAnySourceButItsGiver() {
    Random random = new Random(1);
    for (int i = 0; i < 500_000; i++) {
      long tagNs = T + random.nextInt(2) * random.nextLong(Integer.MAX_VALUE);
      long incarnation = random.nextLong();
      long name = random.nextLong();
      assertThat(Tags.proves(tagNs, incarnation, T, incarnation, name)).isTrue();
      assertThat(Tags.proves(tagNs, incarnation, tagNs + 1, incarnation, name)).isFalse();
      assertThat(Tags.proves(tagNs, incarnation + 1, T, incarnation, name)).isFalse();
      assertThat(Tags.proves(tagNs, Tags.NOBODY, T, incarnation, name)).isFalse();
    }
  }

  @Test
  void everyFormOfATagReadsAlike() {
    Tag bare = Tag.bare(T + 123_456_789);
    // The published FNV-1a hash of "foobar".
    Tag named = new Tag(bare.timeNs(), 0x85944171F73967E8L);
    for (String time :
        List.of(
            Instant.EPOCH.plusNanos(bare.timeNs()).toString(),
            "" + bare.timeNs(),
            "2027-01-15T09:00:00.123456789+01:00")) {
      assertThat(Tags.parse(time)).isEqualTo(bare);
      assertThat(Tags.parse(time + "@foobar")).isEqualTo(named);
    }
    assertThat(List.of(bare, named)).allMatch(tag -> Tags.parse(Tags.format(tag)).equals(tag));
    String damaged = "0" + Tags.format(bare).substring(1);
    for (String bad : List.of("", "soon", damaged, "9999-01-01T00:00Z", T + "@", "@foobar")) {
      assertThatIllegalArgumentException().isThrownBy(() -> Tags.parse(bad));
    }
  }

  @Test
  void aTagOfProtocol4IsReadAndHasNoGiver() {
    byte[] block = HexFormat.of().parseHex("840003000a");
    EventCursor cursor = cursor(block, block.length);

    assertThat(cursor.nextChecked()).isTrue();
    assertThat(new Tag(cursor.tagNs(), cursor.tagGiver())).isEqualTo(Tag.bare(7));
  }

  /** The bytes are what release 0.1.0 encodes. */
  @Test
  void anEmitterOfProtocol2IsUnderstoodAndAnsweredAsItExpects() {
    HexFormat hex = HexFormat.of();
    byte[] hello = hex.parseHex("03000000000000000203017300000000000000040168050000080607927360e7");
    assertThat(Request.opensV2(hello, 0, hello.length)).isTrue();
    Request.Hello read = (Request.Hello) Request.decode(hello, 0, hello.length);
    assertThat(List.of(read.earliestNs(), read.unstatedErrorNs())).containsExactly(7L, 50_000_000L);

    assertThat(Reply.forV2(new Reply.Ack(1, 2, 3, new ClockReading(5, 6, 7, 500_000_000)).encode()))
        .isEqualTo(Reply.forV2(new Reply.Ack(1, 2, 3, ClockReading.NONE).encode()));
    ClockReading clock = new ClockReading(-5, 6, 7, 8);
    assertThat(Reply.forV2(new Reply.Ack(1, 2, 3, clock).encode()))
        .isEqualTo(
            hex.parseHex("23010203fffffffffffffffb00000000000000060000000000000007cd37f96d"));
    assertThat(Reply.forV2(new Reply.Directory("c", 9, List.of(), List.of("a:1"), clock).encode()))
        .isEqualTo(
            hex.parseHex(
                "27016309000103613a31fffffffffffffffb000000000000000600000000000000078784da58"));
  }

  private int timedBlock() {
    BlockWriter writer = new BlockWriter();
    int at = writer.bound(5, 7).event(bytes, 0, 0, T);
    at = writer.cause(30, T - 2, -9).event(bytes, at, 0, T + 1);
    at = writer.unknown(bytes, at, -1, T + 2, T + 2, 1, DropReason.CLOCK);
    return writer.bound(0, 0).event(bytes, at, 0, T + 3);
  }

  private EventCursor restFrom(EventCursor cursor, int end) {
    byte[] rest = new byte[bytes.length];
    int at = cursor.writeAsFirst(rest, 0);
    System.arraycopy(bytes, cursor.bodyOffset(), rest, at, end - cursor.bodyOffset());
    return cursor(rest, at + end - cursor.bodyOffset());
  }

  private static EventCursor cursor(byte[] block, int end) {
    return new EventCursor().reset(LAYOUTS, block, 0, end);
  }

  private static List<String> walk(EventCursor cursor) {
    List<String> records = new ArrayList<>();
    while (cursor.nextChecked()) {
      String tag =
          cursor.tagNs() == Tags.NONE ? "none" : (cursor.tagNs() - T) + " of " + cursor.tagGiver();
      records.add(
          "%d -%d +%d %s".formatted(cursor.timeNs() - T, cursor.earlyNs(), cursor.lateNs(), tag));
    }
    return records;
  }
}
