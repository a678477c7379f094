package io.slicewatch.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.wire.Varints;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FormatsTest {
  private static final long NOON_NS = 1_799_064_000_000_000_001L;
  private static final Verdict VERDICT =
      new Verdict(
          new VerdictId(1, -1),
          Verdict.Kind.INCONCLUSIVE,
          new Verdict.Rule("settled", 255, "payments", "page", "", true),
          Map.of("hold", "h\"ü\n"),
          NOON_NS,
          NOON_NS + 5,
          "late",
          List.of(
              new Evidence.Event(
                  "hold", "auth", NOON_NS - 1, "start", "open", Map.of("n", "1"), "ab"),
              new Evidence.Deadline(NOON_NS, "open", "done", List.of("capture"))),
          "a gap",
          List.of(new Verdict.Gap("g", "pay", NOON_NS, Verdict.Gap.OPEN, "silent")));

  @Test
  void aVerdictIsOneLineOfJson() {
    assertThat(VERDICT.toJson())
        .isEqualTo(
            """
            {"id":"0000000000000001ffffffffffffffff","verdict":"inconclusive","rule":"settled",\
            "binding":{"hold":"h\\"ü\\n"},"time":"2027-01-04T12:00:00.000000001Z","message":"late",\
            "reason":"a gap","gaps":[{"id":"g","source":"pay",\
            "from":"2027-01-04T12:00:00.000000001Z","cause":"silent"}],\
            "evidence":[{"event":"hold","source":"auth","fields":{"n":"1"},"trace":"ab",\
            "time":"2027-01-04T12:00:00Z","from":"start","to":"open"},\
            {"deadline":true,"expected":["capture"],"time":"2027-01-04T12:00:00.000000001Z",\
            "from":"open","to":"done"}],\
            "version":"00000000000000ff","owner":"payments","severity":"page","shadow":true}\
            """);
  }

  @Test
  void aVerdictSurvivesItsBinaryFormAndACutOneIsRefused() {
    byte[] bytes = VERDICT.toBytes();

    assertThat(Verdict.fromBytes(bytes)).isEqualTo(VERDICT);
    for (int length = 0; length < bytes.length; length++) {
      byte[] cut = Arrays.copyOf(bytes, length);
      assertThatThrownBy(() -> Verdict.fromBytes(cut)).isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void aVerdictThatTheFirstReleaseStoredIsRead() {
    String stored =
        """
        AQEAAAAAAAAA//////////8GgDEYLY/3GAoBB3NldHRsZWT/AAAAAAAAAAhwYXltZW50cwRwYWdlAAEB
        BGhvbGQFaCLDvAoEbGF0ZQICBXN0YXJ0BG9wZW4ABGhvbGQEYXV0aAEBbgExAmFiAARvcGVuBGRvbmUB
        AQdjYXB0dXJlBWEgZ2FwAQFnA3BheQGAMRgtj/cY/////////38Gc2lsZW50
        """;
    assertThat(Verdict.fromBytes(Base64.getMimeDecoder().decode(stored))).isEqualTo(VERDICT);
  }

  @Test
  void suspectsWithdrawalsAndMassLossAreMarkedInEveryForm() {
    Verdict suspect = Verdicts.suspect(VERDICT, "a race", List.of());
    Verdict withdrawal = Verdicts.withdrawal(VERDICT, "a late event", VERDICT.gaps());
    Verdict.Rule replaced = new Verdict.Rule("settled", 255, "", "", "", false, true);
    Verdict loss =
        new Verdict(
            VERDICT.id(),
            VERDICT.kind(),
            replaced,
            Map.of(),
            1,
            1,
            "",
            List.of(),
            "lost",
            List.of(),
            false,
            null,
            1234);

    assertThat(List.of(VERDICT.id(), suspect.id(), withdrawal.id())).doesNotHaveDuplicates();
    assertThat(suspect.toJson())
        .contains("\"message\":\"late\",\"suspect\":true,\"reason\":\"a race\"");
    assertThat(withdrawal.toJson()).contains("\"withdraws\":\"" + VERDICT.id() + '"');
    assertThat(loss.toJson()).contains("\"lost_events\":1234", "\"old_text\":true");
    for (Verdict verdict : List.of(suspect, withdrawal, loss)) {
      assertThat(Verdict.fromBytes(verdict.toBytes())).isEqualTo(verdict);
    }
  }

  @Test
  void timesAreWrittenAsTheJdkWritesThem() {
    RandomGenerator random = new SplittableRandom(1);
    LongStream.concat(LongStream.of(0, -1, Long.MIN_VALUE, Long.MAX_VALUE), random.longs(20_000))
        .flatMap(
            ns -> LongStream.of(1, 1_000, 1_000_000, 1_000_000_000).map(unit -> ns / unit * unit))
        .forEach(ns ->
            assertThat(VerdictJson.time(ns)).isEqualTo(Instant.ofEpochSecond(0, ns).toString()));
  }

  @Test
  void varintsOfEveryLengthAreThoseOfTheWire() {
    for (int bits = 0; bits < Long.SIZE; bits++) {
      for (long value :
          new long[] {1L << bits, (1L << bits) - 1, 0xA5C3_96F0_1E87_4B2DL >>> bits}) {
        ByteWriter out = new ByteWriter(0);
        out.writeVarint(value);
        byte[] expected = new byte[Varints.size(value)];
        Varints.write(value, expected, 0);

        assertThat(out.toArray()).isEqualTo(expected);
        assertThat(new ByteReader(expected, 0, expected.length).readVarint()).isEqualTo(value);
      }
    }
  }
}
