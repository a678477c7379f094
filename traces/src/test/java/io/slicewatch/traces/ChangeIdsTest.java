package io.slicewatch.traces;

import static io.slicewatch.traces.Repeats.Seen.NO;
import static io.slicewatch.traces.Repeats.Seen.PERHAPS;
import static io.slicewatch.traces.Repeats.Seen.YES;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Which of Debezium's changes are repeats. The number 0 stands for a change that has none. */
class ChangeIdsTest {
  private static final String POSTGRES = "'connector':'postgresql','lsn':7";
  private static final int WINDOW = 10;

  private final Repeats repeats = new Repeats(WINDOW);
  private long offset;

  @Test
  void changesAtOnePlaceAreToldApartByTheirKeys() {
    assertThat(
            List.of(
                update("1", "'connector':'mongodb'", 0, "a"),
                update("2", "'connector':'mongodb'", 0, "a"),
                update("1", "'connector':'mongodb'", 0, "a")))
        .containsExactly(NO, NO, YES);
  }

  @Test
  void aChangeThatReadsOtherwiseMayBeARepeat() {
    assertThat(List.of(update("1", POSTGRES, 0, "a"), update("1", POSTGRES, 0, "b")))
        .containsExactly(NO, PERHAPS);
    assertThat(List.of(update("1", mysql("a", 1), 1, "a"), update("1", mysql("a", 1), 1, "b")))
        .containsExactly(NO, PERHAPS);
  }

  @Test
  void equalChangesOfOneTransactionBothCountAndTheirRepeatsDoNotAfterAFailover() {
    assertThat(
            List.of(
                update("1", mysql("a", 1), 1, "frozen"),
                update("1", mysql("a", 2), 2, "new"),
                update("1", mysql("a", 3), 3, "frozen"),
                update("1", mysql("b", 4), 1, "frozen"),
                update("1", mysql("b", 5), 2, "new"),
                update("1", mysql("b", 6), 3, "frozen")))
        .containsExactly(NO, NO, NO, YES, YES, YES);
  }

  @Test
  void aChangeOfACompressedTransactionIsNeverDroppedForLookingLikeAnother() {
    assertThat(
            List.of(
                update("1", mysql("a", 1), 1, "frozen"),
                update("1", mysql("a", 1), 2, "new"),
                update("1", mysql("a", 1), 3, "frozen"),
                update("1", mysql("a", 1), 1, "frozen")))
        .containsExactly(NO, NO, PERHAPS, YES);
  }

  @Test
  void withoutNumbersAnEqualChangeOfOneTransactionIsDoubted() {
    assertThat(
            List.of(
                update("1", mysql("a", 1), 0, "frozen"),
                update("1", mysql("a", 1), 0, "new"),
                update("1", mysql("a", 1), 0, "frozen"),
                update("1", mysql("b", 2), 0, "frozen")))
        .containsExactly(NO, NO, PERHAPS, PERHAPS);
  }

  @Test
  void equalRowsOfOneCopyAreDoubtedUnlessTheirKeyOrNumberShowsARepeat() {
    assertThat(List.of(copy(null, 0, "a"), copy(null, 0, "b"), copy(null, 0, "a")))
        .containsExactly(NO, NO, PERHAPS);
    assertThat(List.of(copy(null, 1, "c"), copy(null, 2, "c"), copy(null, 1, "c")))
        .containsExactly(NO, PERHAPS, YES);
    assertThat(List.of(copy("1", 0, "d"), copy("1", 0, "d"))).containsExactly(NO, YES);
  }

  @Test
  void aRepeatWithAnotherNumberNeverCounts() {
    assertThat(List.of(copy("1", 0, "a"), copy("1", 5, "a"), copy("1", 1, "a")))
        .containsExactly(NO, PERHAPS, PERHAPS);
    assertThat(List.of(update("1", POSTGRES, 5, "a"), update("1", POSTGRES, 1, "a")))
        .containsExactly(NO, YES);
  }

  private static String mysql(String file, int position) {
    return "'connector':'mysql','gtid':'g','file':'%s','pos':%d".formatted(file, position);
  }

  private Repeats.Seen update(String key, String source, int number, String status) {
    return add("u", key, source, number, status);
  }

  private Repeats.Seen copy(@Nullable String key, int number, String status) {
    return add("c", key, POSTGRES, number, status);
  }

  private Repeats.Seen add(
      String op, @Nullable String key, String source, int number, String status) {
    String json =
        "{'op':'%s','after':{'status':'%s'},'source':{'ts_ms':1,%s},'transaction':%s}"
            .formatted(
                op,
                status,
                source,
                number == 0 ? null : "{'data_collection_order':" + number + "}");
    RowChange change = new RowChange(ExactJson.MAPPER.readTree(json.replace('\'', '"')));
    offset++;
    return repeats.add(
        ChangeIds.ofRecord(change, key == null ? null : key.getBytes(UTF_8), offset), offset);
  }
}
