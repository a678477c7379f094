package io.slicewatch.traces;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TimeParserTest {
  private final TimeParser times = new TimeParser(TraceOptions.DEFAULT);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-04T10:00:00.12Z",
        "2027-01-04t10:00:00.120000000z",
        "2027-01-04 10:00:00,120 UTC",
        "2027-01-04T15:30:00.120+05:30",
        "2027-01-03 23:00:00.120 -1100",
        "2027-01-04 11:00:00.12+01",
        "1799056800.12",
        "1799056800120",
        "1799056800120000",
        "1799056800120000000",
        "1.79905680012e9"
      })
  void oneInstantInManySpellingsAndUnits(String text) {
    assertThat(times.parse(text)).isEqualTo(1_799_056_800_120_000_000L);
  }

  @ParameterizedTest
  @CsvSource({
    "2027-01-04T10:00:00, no time zone",
    "2027-01-04, not a time",
    "01/02/2027 10:00:00Z, not a time",
    "2027-02-30T10:00:00Z, does not exist",
    "2027-01-04T24:00:00Z, not a time",
    "2027-01-04T10:00:00.1234567891Z, finer than",
    "9999-01-04T10:00:00Z, between the years",
    "20270104, --time-unit",
    "20270104100000, --time-unit",
    "46391.4166, --time-unit",
    "99999999999999999999, --time-unit",
    "1.79906E+12, lost its last digits"
  })
  void whatIsAmbiguousIsRefusedWithItsCause(String text, String cause) {
    assertThatThrownBy(() -> times.parse(text)).hasMessageContaining(cause);
  }

  @Test
  void secondsMayBeLeftOut() {
    TimeParser inTokyo =
        new TimeParser(new TraceOptions("e", "t", null, null, ZoneId.of("Asia/Tokyo")));

    assertThat(
            Stream.of(
                "2027-01-04T10:00Z",
                "2027-01-04 11:00+01:00",
                "2027-01-04 10:00 UTC",
                "2027-01-04 19:00"))
        .map(inTokyo::parse)
        .containsOnly(1_799_056_800_000_000_000L);
    assertThatThrownBy(() -> times.parse("2027-01-04 10:00")).hasMessageContaining("--zone");
    assertThatThrownBy(() -> times.parse("2027-01-04 10:00.5Z")).hasMessageContaining("not a time");
  }

  @Test
  void optionsSettleWhatTheTextCannot() {
    TimeParser told =
        new TimeParser(
            new TraceOptions("e", "t", "s", TimeParser.Unit.MS, ZoneId.of("Europe/Berlin")));
    assertThat(told.parse("-1.5")).isEqualTo(-1_500_000);
    assertThat(told.parse("2027-07-01 12:00:00")).isEqualTo(times.parse("2027-07-01T10:00:00Z"));
    assertThatThrownBy(() -> told.parse("2027-10-31 02:30:00")).hasMessageContaining("twice");
  }

  @Test
  void agreesWithTheJdk() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      long timeNs = random.nextLong(-9_000_000_000_000_000_000L, 9_000_000_000_000_000_000L);
      OffsetDateTime time =
          Instant.EPOCH
              .plusNanos(timeNs)
              .atOffset(ZoneOffset.ofTotalSeconds(60 * random.nextInt(-1080, 1080)));
      assertThat(times.parse(DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time)))
          .isEqualTo(timeNs);
    }
  }
}
