package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.PastTypes;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.relay.RelayBatch;
import io.slicewatch.traces.relay.RelayedLog;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A topic's records, read by a node whose rules have changed once. */
class RelayedEventsTest {
  private static final long SECOND = 1_000_000_000;
  private static final long CHANGE_NS = 1000 * SECOND;
  private static final String RULES =
      "event paid from \"%s\"(id: key) rule once per id { expect paid at most once in any 1h }";

  @Test
  void anEventThatHasOnlyItsSecondLiesInTheMiddleOfThatButPromisesNoMore() {
    RelayedLog log = new RelayedLog("shop-0", 1, null, TraceOptions.DEFAULT, 0, null, null);
    RelayBatch.Header header =
        new RelayBatch.Header(
            log, 0, 1, 1_000_000_000, 0, at(100), List.of(), false, null, null, null, 50L);
    Post.Part part =
        new RelayedEvents(
                new RelayBatch(header, List.of(record("New", 15))),
                readings(RULES.formatted("Old")),
                _ -> 7,
                _ -> true,
                BodyLimit.MOST_BYTES)
            .toPost()
            .parts()
            .getFirst();

    assertThat(part.lines()).extracting(Post.Line::timeNs).containsExactly(at(15) + 500_000_000);
    assertThat(requireNonNull(part.ownTimes()).errorNs()).isEqualTo(500_000_057);
    assertThat(requireNonNull(part.ownTimes()).promiseNs()).isEqualTo(at(15) - 1);
  }

  @Test
  void theSkewThatCountsIsThatSinceTheOldestEvent() {
    byte[] old =
        ("{\"event\":\"New\",\"id\":\"a\",\"time\":\"" + Instant.EPOCH.plusNanos(at(15)) + "\"}")
            .getBytes(UTF_8);
    Post after = read(List.of(), List.of(record("New", 16)), 50, 600);
    Post across =
        read(List.of(), List.of(record("New", 16), new RelayBatch.Entry(at(17), old)), 50, 600);

    assertThat(List.of(after, across))
        .extracting(post -> requireNonNull(post.parts().getFirst().ownTimes()).errorNs())
        .containsExactly(50L, 650L);
  }

  @Test
  void aBacklogIsReadByTheSpellingsOfItsOwnTime() {
    Post post =
        read(
            List.of(),
            List.of(record("Old", -1), record("New", -1), record("Old", 1), record("New", 1)));

    assertThat(post.parts().getFirst().lines()).extracting(Post.Line::number).containsExactly(0, 3);
  }

  @Test
  void aRecordMayStartWithAByteOrderMark() {
    byte[] marked = "\uFEFF{\"event\":\"New\",\"id\":\"a\"}".getBytes(UTF_8);

    Post post = read(List.of(), List.of(new RelayBatch.Entry(at(1), marked)));

    assertThat(post.parts().getFirst().lines()).hasSize(1);
    assertThat(relayOf(post).losses()).isEmpty();
  }

  @Test
  void aRecordMayWrapSeveralEventsAndIsAGapIfItLacksThatMember() {
    TraceOptions layout =
        new TraceOptions(
            "event", "time", null, null, null, null, null, false, null, "all", null, Set.of());
    RelayedLog log = new RelayedLog("topic", 1, null, layout, SECOND, null, null);
    String two = "{\"all\":[%1$s,%1$s]}".formatted(new String(record("New", 1).value(), UTF_8));

    Post post =
        read(
            log,
            List.of(),
            List.of(new RelayBatch.Entry(at(1), two.getBytes(UTF_8)), record("New", 9)),
            0,
            0);

    assertThat(post.parts().getFirst().lines()).extracting(Post.Line::number).containsExactly(0, 0);
    assertThat(relayOf(post).losses()).singleElement().matches(loss -> loss.untilNs() == at(9));
  }

  @Test
  void onlyTheItemsOfOneOfThemAreMarkedAsInOrder() {
    TraceOptions layout =
        new TraceOptions(
            "event", "time", null, null, null, null, null, false, null, "all", null, Set.of());
    String cart = "{\"event\":\"line\",\"items\":[7,8]}";

    Post post = readItems(layout, "{\"all\":[%1$s,%1$s]}".formatted(cart), 1);

    assertThat(post.parts().getFirst().lines())
        .extracting(Post.Line::traceOffset)
        .containsExactly(-2, -2, -4, -4);
  }

  @Test
  void aRecordThatOnlyFailsItsConditionIsNotCalledUndeclared() {
    RelayedEvents read = withCondition(record("New", 1), record("Other", 2));

    assertThat(read.receipt(Set.of(), true).ignored()).isOne();
    assertThat(read.receipt(Set.of(), true).undeclared()).containsExactly("Other");
    // A command of 0.3.0 cannot read an answer with that member.
    assertThat(read.receipt(Set.of(), false).undeclared()).isNull();
  }

  @Test
  void aRecordWithOnlyItsTypeAndTimeIsAGapForThatTypeThen() {
    String json = "{\"event\":\"New\",\"time\":\"" + Instant.EPOCH.plusNanos(at(5)) + "\"}";
    Post post = withCondition(new RelayBatch.Entry(at(50), json.getBytes(UTF_8))).toPost();

    assertThat(post.parts().getFirst().lines()).isEmpty();
    assertThat(relayOf(post).losses())
        .singleElement()
        .matches(loss -> loss.types().equals(List.of("paid")) && loss.untilNs() == at(5));
  }

  private static RelayedEvents withCondition(RelayBatch.Entry... records) {
    RuleSet rules =
        RuleSet.compile(RULES.formatted("New").replace(") rule", ") if id != \"a\" rule"));
    RelayedLog log = new RelayedLog("topic", 1, null, TraceOptions.DEFAULT, SECOND, null, null);
    return new RelayedEvents(
        new RelayBatch(
            new RelayBatch.Header(log, 0, records.length, 0, 0, 0, List.of(), false),
            List.of(records)),
        new Readings(
            Program.of(List.of(AppliedRules.always(rules)), 0),
            new Change(1, Map.of(), false, CHANGE_NS, Set.of(), true),
            at(100)),
        _ -> 0,
        _ -> true,
        BodyLimit.MOST_BYTES);
  }

  @Test
  void twoBadRecordsAreNoGapBetweenThem() {
    Post post = read(List.of(), List.of(bad(10), record("New", 15), bad(20)));

    assertThat(relayOf(post).losses())
        .hasSize(2)
        .noneMatch(loss -> loss.fromNs() <= at(15) && at(15) <= loss.untilNs());
  }

  @Test
  void aBadRecordIsAGapAtItsOwnTimeIfThatCanBeRead() {
    String json =
        "{\"event\":\"New\",\"id\":null,\"time\":\"%s\"}".formatted(AnswerText.time(at(30)));
    Post post = read(List.of(), List.of(new RelayBatch.Entry(at(10), json.getBytes(UTF_8))));

    assertThat(relayOf(post).losses())
        .singleElement()
        .matches(loss -> loss.fromNs() <= at(30) && at(30) <= loss.untilNs() && !loss.isGuess());
  }

  @Test
  void andOtherwiseSinceTheLastPromiseUnlessOtherRecordsShowThatTimestampsAreRight() {
    String json =
        "{\"event\":\"New\",\"id\":\"a\",\"time\":\"%s\"}".formatted(AnswerText.time(at(30)));
    RelayBatch.Entry misstamped = new RelayBatch.Entry(at(10), json.getBytes(UTF_8));

    for (List<RelayBatch.Entry> records :
        List.of(List.of(bad(10)), List.of(bad(10), record("New", 10), misstamped))) {
      assertThat(relayOf(read(List.of(), records)).losses())
          .anyMatch(loss -> loss.fromNs() == 0 && loss.untilNs() > at(30));
    }
  }

  @Test
  void spellingsThatAreNotKeptMayBeAnyEventThatIsDeclaredLater() {
    List<RelayBatch.Entry> records =
        IntStream.range(0, 70).mapToObj(i -> record("job " + i, 1)).toList();

    assertThat(relayOf(read(List.of(), records)).undeclared())
        .contains(PastTypes.hashed("job 0"), PastTypes.ANY);
  }

  @Test
  void aRecordPromisesNoMoreThanWhenItWasWritten() {
    byte[] due = "{\"event\":\"Due\",\"time\":\"2099-01-01T00:00:00Z\"}".getBytes(UTF_8);
    Post post = read(List.of(), List.of(new RelayBatch.Entry(at(10), due)));

    assertThat(requireNonNull(post.parts().getFirst().ownTimes()).promiseNs()).isLessThan(at(10));
  }

  @Test
  void aWriterThatIsFollowedHasGotOnlyAsFarAsItsRecordsOwnTimes() {
    String beat = "{\"event\":\"beat\",\"time\":\"%s\"}";

    assertThat(promiseOfFollowed(beat.formatted(AnswerText.time(at(10))))).isEqualTo(at(10) - 1);
    assertThat(promiseOfFollowed(beat.formatted("2099-01-01T00:00:00Z"))).isZero();
    assertThat(promiseOfFollowed(beat.formatted("soon"))).isZero();
    assertThat(promiseOfFollowed("{\"event\":\"beat\"}")).isZero();
    assertThat(promiseOfFollowed("not JSON")).isZero();
  }

  /** The record is written long after its time, as by a connector that catches up. */
  private static long promiseOfFollowed(String json) {
    RelayedLog log =
        new RelayedLog("topic", 1, null, TraceOptions.DEFAULT, 0, null, null, null, true, null);
    RelayBatch.Entry entry = new RelayBatch.Entry(at(50), json.getBytes(UTF_8));
    Post post = read(log, List.of(), List.of(entry), 0, 0);
    return requireNonNull(post.parts().getFirst().ownTimes()).promiseNs();
  }

  @Test
  void theBoundOfWallClocksHasTheirDistanceFromTheClustersTime() {
    Post post = read(List.of(), List.of(record("New", 15)), 50, -600);

    assertThat(requireNonNull(post.parts().getFirst().ownTimes()).errorNs()).isEqualTo(650);
  }

  @Test
  void soMayRecordsThatWerePassedOver() {
    RelayBatch.Loss passed = new RelayBatch.Loss(RelayBatch.Cause.LATE, 1, at(1));

    assertThat(relayOf(read(List.of(passed), List.of())).undeclared()).contains(PastTypes.ANY);
  }

  @Test
  void aLossOfOneSpellingIsAGapOnlyForTheEventsThatAreSpeltSo() {
    List<RelayBatch.Loss> passed =
        List.of(
            new RelayBatch.Loss(RelayBatch.Cause.LATE, at(1), at(2), "listening on port 8080"),
            new RelayBatch.Loss(RelayBatch.Cause.LATE, at(3), at(4), "New"));

    assertThat(relayOf(read(passed, List.of())).losses())
        .extracting(Post.Loss::types, Post.Loss::fromNs)
        .containsExactly(tuple(List.of("paid"), at(3)));
  }

  @Test
  void aListedTypeIsReadUnderItsNewName() {
    Post post = readOnly("former", "event former from \"New\"(id: key)");

    assertThat(post.parts().getFirst().lines())
        .extracting(line -> post.schemas().get(line.schema()).name())
        .containsExactly("paid");
    assertThat(relayOf(post).losses()).isEmpty();
  }

  @Test
  void aBatchWithTooManyItemsIsSentBackUnlessItIsSmall() {
    Post small = readItems(2);
    assertThat(small.parts().getFirst().lines()).hasSize(1000);
    assertThat(relayOf(small).losses()).flatMap(Post.Loss::types).containsOnly("line");

    assertThatThrownBy(() -> readItems(10)).hasMessageContaining("send it in parts");
  }

  /** Reads records of which there is room for only one. */
  private static Post readItems(int records) {
    String json = "{\"event\":\"line\",\"items\":[" + "7,".repeat(999) + "7]}";
    return readItems(TraceOptions.DEFAULT, json, records);
  }

  private static Post readItems(TraceOptions layout, String json, int records) {
    RelayedLog log = new RelayedLog("log", 1, null, layout, 0, null, null, null, null, null);
    RuleSet rules = RuleSet.compile("event line each \"items\"(id: key from \"items[]\")");
    return new RelayedEvents(
            new RelayBatch(
                new RelayBatch.Header(log, 0, records, 0, 0, at(100), List.of(), false),
                Collections.nCopies(records, new RelayBatch.Entry(at(20), json.getBytes(UTF_8)))),
            new Readings(
                Program.of(List.of(AppliedRules.always(rules)), 0),
                new Change(1, Map.of(), false, CHANGE_NS, Set.of(), true),
                at(100)),
            _ -> 0,
            _ -> true,
            20_000)
        .toPost();
  }

  /** Reads a record of `paid` from a log that has only one type. */
  private static Post readOnly(String type, String rulesBefore) {
    RelayedLog log =
        new RelayedLog(
            "otlp", 1, List.of(type), TraceOptions.DEFAULT, 0, null, null, null, null, true);
    RelayBatch.Header header = new RelayBatch.Header(log, 0, 1, 0, 0, at(100), List.of(), false);
    return new RelayedEvents(
            new RelayBatch(header, List.of(record("New", 1))),
            readings(rulesBefore),
            _ -> 0,
            _ -> true,
            BodyLimit.MOST_BYTES)
        .toPost();
  }

  private static Readings readings(String rulesBefore) {
    Program program =
        Program.of(
            List.of(
                AppliedRules.always(RuleSet.compile(rulesBefore)),
                new AppliedRules(RuleSet.compile(RULES.formatted("New")), CHANGE_NS, Set.of())),
            0);
    return new Readings(
        program, new Change(1, Map.of(), false, CHANGE_NS, Set.of(), true), at(100));
  }

  @Test
  void aDeclaredTypeThatTheLogDoesNotListIsAGap() {
    RelayedLog log =
        new RelayedLog(
            "otlp",
            1,
            List.of("other"),
            TraceOptions.DEFAULT,
            SECOND,
            null,
            null,
            null,
            null,
            true);
    Post post = read(log, List.of(), List.of(record("New", 15), record("Unknown", 30)), 0, 0);

    assertThat(post.parts().getFirst().lines()).isEmpty();
    assertThat(relayOf(post).losses())
        .allMatch(loss -> loss.types().equals(List.of("paid")))
        .anyMatch(loss -> loss.untilNs() == at(15));
  }

  private static Post read(List<RelayBatch.Loss> losses, List<RelayBatch.Entry> records) {
    return read(losses, records, 0, 0);
  }

  private static Post read(
      List<RelayBatch.Loss> losses, List<RelayBatch.Entry> records, long errorNs, long skewNs) {
    RelayedLog log = new RelayedLog("topic", 1, null, TraceOptions.DEFAULT, SECOND, null, null);
    return read(log, losses, records, errorNs, skewNs);
  }

  private static Post read(
      RelayedLog log,
      List<RelayBatch.Loss> losses,
      List<RelayBatch.Entry> records,
      long errorNs,
      long skewNs) {

    RelayBatch.Header header =
        new RelayBatch.Header(log, 0, records.size(), errorNs, 0, at(100), losses, false);
    Readings readings = readings(RULES.formatted("Old"));
    return new RelayedEvents(
            new RelayBatch(header, records),
            readings,
            dateNs -> dateNs <= at(15) ? Math.abs(skewNs) : 0,
            _ -> true,
            BodyLimit.MOST_BYTES)
        .toPost();
  }

  private static Post.Relay relayOf(Post post) {
    return requireNonNull(post.relay());
  }

  private static RelayBatch.Entry record(String event, int second) {
    String json = "{\"event\":\"" + event + "\",\"id\":\"a\"}";
    return new RelayBatch.Entry(at(second), json.getBytes(UTF_8));
  }

  private static RelayBatch.Entry bad(int second) {
    return new RelayBatch.Entry(at(second), "not JSON".getBytes(UTF_8));
  }

  private static long at(int second) {
    return CHANGE_NS + second * SECOND;
  }
}
