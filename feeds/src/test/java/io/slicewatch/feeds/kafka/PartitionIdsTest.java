package io.slicewatch.feeds.kafka;

import static io.slicewatch.feeds.kafka.RecordReader.Repetition.BEYOND_WINDOW;
import static io.slicewatch.feeds.kafka.RecordReader.Repetition.NONE;
import static io.slicewatch.feeds.kafka.RecordReader.Repetition.REPEAT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.feeds.kafka.RecordReader.Repetition;
import io.slicewatch.testing.KnownBug;
import io.slicewatch.traces.Assumption;
import io.slicewatch.traces.TraceOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A partition with a window of 5 offsets, and a stated delay of 2 s. */
class PartitionIdsTest {
  private static final long START_MS = 1_800_000_000_000L;

  private final List<ConsumerRecord<byte[], byte[]>> written = new ArrayList<>();
  private long nowMs = START_MS + 60_000;
  private RecordReader reader = reader(false, null);
  private PartitionIds ids = newIds();

  @Test
  void aReplayThatIsLongerThanTheWindowIsGapsAndWhatFollowsItCounts() {
    assertThat(write(0, 20, this::event)).containsOnly(NONE);
    assertThat(write(0, 20, this::event)).containsOnly(BEYOND_WINDOW);
    assertThat(write(20, 40, this::event)).containsOnly(NONE);
    assertThat(write(37, 40, this::event)).containsOnly(REPEAT);
  }

  @Test
  void onlyTheTypeAndTimeOfSuchAnEventAreLeft() {
    reader = reader(false, "all");
    ids = newIds();
    write(0, 20, n -> "{'all':[" + event(n) + "]}");

    assertThat(read("{'all':[" + event(1) + "," + event(19) + "," + event(20) + "]}").json())
        .asString(UTF_8)
        .isEqualTo(
            "{'all':[{'@doubted':{'event':'pay','time':%d}},%s]}"
                .formatted(START_MS + 1, event(20))
                .replace('\'', '"'));
  }

  @Test
  void recordsWithoutTimesCountWhileTheWindowSpansTheDelayIfRepeatsAreRecent() {
    reader = reader(false, null, Assumption.RECENT_REPEATS);
    ids = newIds();
    for (int n = 0; n < 20; n++) {
      nowMs += 500;
      assertThat(read("{'id':" + n + "}").repetition()).isEqualTo(NONE);
    }

    assertThat(write(20, 30, n -> "{'id':" + n + "}")).startsWith(NONE).endsWith(BEYOND_WINDOW);
  }

  @Test
  void otherwiseTheyCountOnlyUntilAnIdIsForgotten() {
    for (int n = 0; n < 20; n++) {
      nowMs += 500;
      assertThat(read("{'id':" + n % 10 + "}").repetition())
          .isEqualTo(n <= 5 ? NONE : Repetition.UNDATED);
    }
  }

  @Test
  void aRecordFromTheFuturePutsNoOtherInDoubt() {
    read(event(3_600_000));

    assertThat(write(0, 20, this::event)).containsOnly(NONE);
  }

  @Test
  void aTransactionMayBeLargerThanTheWindowAndFollowASnapshot() {
    reader = reader(true, null);
    ids = newIds();
    String change =
        "{'op':'%s','source':{'connector':'postgresql','table':'t','ts_us':%d000,'ts_ms':%2$d,'lsn':%d}}";

    assertThat(write(0, 10, n -> change.formatted("r", START_MS + 900, n))).containsOnly(NONE);
    assertThat(write(0, 20, n -> change.formatted("c", START_MS, n))).containsOnly(NONE);
    assertThat(write(3, 20, n -> change.formatted("c", START_MS, n))).containsOnly(BEYOND_WINDOW);
  }

  @Test
  void aSuccessorInTheMiddleOfAReplayKnowsHowFarTheOriginalsWent() {
    write(0, 40, this::event);
    write(0, 20, this::event);
    String note = ids.noteForSuccessor(written.size());
    write(20, 23, this::event);
    takeOver("1800000000000000000" + note);

    assertThat(write(23, 40, this::event)).containsOnly(BEYOND_WINDOW);
    assertThat(write(40, 50, this::event)).containsOnly(NONE);
  }

  @Test
  void oneWithoutANoteGoesByTheOldestRecordThatItRecalls() {
    write(0, 20, this::event);
    takeOver("");

    assertThat(write(14, 15, this::event)).containsOnly(BEYOND_WINDOW);
    assertThat(write(20, 30, this::event)).containsOnly(NONE);
  }

  @Test
  void itAlsoReadsWhatWasWrittenSinceThenInCaseThatIsAReplay() {
    write(0, 40, this::event);
    write(0, 20, this::event);
    takeOver("");

    assertThat(write(20, 40, this::event)).containsOnly(BEYOND_WINDOW);
    assertThat(write(40, 50, this::event)).containsOnly(NONE);
  }

  @Test
  void aNoteSaysNothingOfRecordsThatTheClusterHasNotHad() {
    write(0, 20, this::event);
    takeOver(ids.noteForSuccessor(2), 2);

    assertThat(write(2, 20, this::event)).containsOnly(NONE);
  }

  @Test
  void aRecordThatIsCompactedAwayLeavesItsTimeInDoubt() {
    write(0, 4, this::event);
    ids = newIds();
    assertThat(ids.beginRecall("", 4)).isZero();
    ids.missRecords(3);
    reader.readOrWait(written.getLast(), ids);
    ids.endRecall((_, _) -> {});

    assertThat(write(2, 5, this::event)).containsExactly(BEYOND_WINDOW, REPEAT, NONE);
  }

  /** Compaction drops a record once its repeat is written, and retention drops all. */
  @ParameterizedTest
  @CsvSource({"0, 4", "1, 4", "1, 2", "1, -1", "0, -1"})
  void soDoTheLastOnes(int kept, int notedAt) {
    String note = "";
    for (int n = 0; n < 4; n++) {
      write(n, n + 1, this::event);
      note = n + 1 == notedAt ? ids.noteForSuccessor(notedAt) : note;
    }
    takeOverWithout(note, kept, 4);

    assertThat(write(1, 4, this::event)).containsOnly(BEYOND_WINDOW);
    assertThat(write(60_001, 60_003, this::event)).containsOnly(NONE);
    assertThat(write(4, 5, this::event)).containsOnly(notedAt == 4 ? NONE : BEYOND_WINDOW);
  }

  @Test
  void andThoseThatTheStartOfTheirReplayFollows() {
    write(0, 4, this::event);
    write(0, 1, this::event);
    takeOverWithout(ids.noteForSuccessor(5), 0, 4);

    assertThat(write(1, 5, this::event))
        .containsExactly(BEYOND_WINDOW, BEYOND_WINDOW, BEYOND_WINDOW, NONE);
  }

  @Test
  void butNotRecordsThatWereReadAheadOfTheCluster() {
    write(0, 3, this::event);
    var _ = ids.noteForSuccessor(1);
    write(3, 5, this::event);
    String note = ids.noteForSuccessor(3);
    written.subList(3, 5).clear();
    takeOverWithout(note, 1, 2);

    assertThat(write(3, 5, this::event)).containsOnly(NONE);
  }

  @Test
  void norDoesATransactionsMarkerAfterTheNotePassForALoss() {
    write(0, 2, this::event);
    String note = ids.noteForSuccessor(2);
    write(2, 3, this::event);
    read("{}");
    takeOverWithout(note, 0, 1);

    assertThat(write(3, 5, this::event)).containsOnly(NONE);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "3, true"})
  void aTopicThatHasGrownMayRepeatAnotherPartitionsRecords(int partitions, boolean wasSeen) {
    ids.allowForGrowth("", 2, 0);
    String note = wasSeen ? "" : ids.noteForSuccessor(0);
    long foundNs = wasSeen ? nowMs * 1_000_000 : 0;
    for (int relay = 0; relay < 2; relay++, foundNs = 0, nowMs += 10) {
      ids = newIds();
      ids.allowForGrowth(note, partitions, foundNs);

      assertThat(write(0, 2, this::event)).containsOnly(partitions > 2 ? BEYOND_WINDOW : NONE);
      assertThat(write(60_001, 60_003, this::event)).containsOnly(NONE);
      note = ids.noteForSuccessor(written.size());
    }
  }

  @Test
  @KnownBug("N9001")
  void alsoThoseOfAProducerThatHadNotNoticed() {
    long grownNs = nowMs * 1_000_000;
    nowMs += 60_000;
    List<Repetition> inTwoPartitions = new ArrayList<>();
    for (int partition = 0; partition < 2; partition++) {
      ids = newIds();
      ids.allowForGrowth("", 3, grownNs);
      inTwoPartitions.addAll(write(120_000, 120_001, this::event));
    }

    assertThat(inTwoPartitions).isNotEqualTo(List.of(NONE, NONE));
  }

  /** Kafka has dropped some offsets. An empty object stands for a transaction's marker. */
  private void takeOverWithout(String note, long dropped, long droppedUntil) {
    long end = written.size();
    ids = newIds();
    RecalledHoles holes =
        new RecalledHoles(
            ids,
            ids.beginRecall(note, end),
            (from, until) -> from >= droppedUntil || until <= dropped);
    for (ConsumerRecord<byte[], byte[]> record : written) {
      if ((record.offset() < dropped || record.offset() >= droppedUntil)
          && record.value().length > 2) {
        holes.passTo(record.offset(), end);
        reader.readOrWait(record, ids);
      }
    }
    holes.passTo(end, end);
    ids.endRecall((_, _) -> {});
  }

  private void takeOver(String note) {
    takeOver(note, written.size());
  }

  private void takeOver(String note, int position) {
    written.subList(position, written.size()).clear();
    ids = newIds();
    long from = ids.beginRecall(note, position);
    written.stream().skip(from).forEach(record -> reader.readOrWait(record, ids));
    ids.endRecall((writtenNs, with) ->
        written.stream()
            .limit(from)
            .dropWhile(record -> record.timestamp() * 1_000_000 < writtenNs)
            .forEach(record -> reader.readOrWait(record, with)));
  }

  private String event(int n) {
    return "{'event':'pay','id':%d,'time':%d}".formatted(n, START_MS + n);
  }

  private List<Repetition> write(int from, int until, IntFunction<String> json) {
    return IntStream.range(from, until).mapToObj(n -> read(json.apply(n)).repetition()).toList();
  }

  private RecordReader.Content read(String json) {
    written.add(
        new ConsumerRecord<>(
            "pay",
            0,
            written.size(),
            nowMs,
            TimestampType.CREATE_TIME,
            0,
            0,
            new byte[0],
            json.replace('\'', '"').getBytes(UTF_8),
            new RecordHeaders(),
            Optional.empty()));
    return reader.readOrWait(written.getLast(), ids);
  }

  private PartitionIds newIds() {
    return reader.newIds(2_000_000_000, () -> nowMs * 1_000_000);
  }

  private static RecordReader reader(
      boolean isDebezium, @Nullable String eventsIn, Assumption... assumed) {
    return new RecordReader(
        new TopicFormat(List.of(), isDebezium, false, isDebezium ? null : "id", 5, false),
        new TraceOptions(
            "event",
            "time",
            null,
            null,
            null,
            null,
            null,
            false,
            null,
            eventsIn,
            null,
            Set.of(assumed)),
        null);
  }
}
