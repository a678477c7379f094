package io.slicewatch.engine.races;

import static io.slicewatch.engine.races.StampedScenarios.MS;
import static io.slicewatch.engine.races.StampedScenarios.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.Verdict;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.testing.KnownBug;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which tags prove that a lock came before an open that is within their bounds. */
final class ProofsTest {
  private static final long TAG_NS = at(1000);
  private static final Tag OF_GATEWAY = new Tag(TAG_NS - MS, Stamped.incarnationOf("gateway"));

  private final List<Stamped> events = new ArrayList<>();

  @Test
  void aTagOfItsSourceDoesThoughATagLiftedIt() {
    Tag locked = emit(TAG_NS + 1, "guard", "lock", Tag.bare(TAG_NS));
    emit(TAG_NS + 2, "visitor", "open", locked);

    assertThat(verdicts()).singleElement().matches(Verdict::isViolation);
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void aSumHasTheProofOfItsSourcesExactEventOfTheSameInstant(boolean isTagged) {
    Tag first = add(TAG_NS, "one", 5, 5 * MS, Tag.NONE);
    add(TAG_NS + 1, "two", 5, 0, isTagged ? first : Tag.NONE);
    add(TAG_NS + 1, "two", 2, 0, Tag.NONE);
    String rules =
        """
        event add(k: key, n: int)
        rule limit per k {
          var total: int = 0
          state start { on add if total + n > 8 set total = total + n fail "over"
                        on add set total = total + n }
        }
        """;
    Program program = Program.of(RuleSet.compile(rules));

    assertThat(new RacingShards(program, events, at(5000), 1000).whole().verdicts)
        .extracting(Verdict::isViolation)
        .containsExactly(true, isTagged);
  }

  private Tag add(long timeNs, String source, long amount, int errorNs, Tag after) {
    TraceEvent event = TraceEvent.of("add", source, timeNs, Map.of("k", "k1", "n", amount));
    events.add(new Stamped(event, errorNs, errorNs, after));
    return events.getLast().tag();
  }

  @Test
  void itsTimeAloneDoesNot() {
    emit(TAG_NS, "guard", "lock", Tag.NONE);
    emit(TAG_NS + 1, "visitor", "open", Tag.bare(TAG_NS));

    assertThat(verdicts()).singleElement().matches(Verdict::suspect);
  }

  @ParameterizedTest
  @CsvSource({"0, guard, true", "0, relay, false", "1, guard, false"})
  void itsTimeWithItsSourcesNameDoes(long laterNs, String name, boolean isProof) {
    emit(TAG_NS, "guard", "lock", Tag.NONE);
    emit(TAG_NS, "relay", "ping", Tag.NONE);
    emit(TAG_NS + 2, "visitor", "open", Tags.parse((TAG_NS + laterNs) + "@" + name));

    assertThat(verdicts()).extracting(Verdict::isViolation).containsExactly(isProof);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "1, false"})
  void aGuessedTagDoesOnlyIfItHasTheLocksTime(long laterNs, boolean isProof) {
    long giver = Tags.oneEventOf(emit(TAG_NS, "guard", "lock", Tag.NONE).giver());
    emit(TAG_NS + 2, "visitor", "open", new Tag(TAG_NS + laterNs, giver));

    assertThat(verdicts()).extracting(Verdict::isViolation).containsExactly(isProof);
  }

  @Test
  void aThirdSourceThatWasLiftedByAsMuchProvesNothing() {
    emit(TAG_NS + 100, "guard", "lock", Tag.bare(TAG_NS));
    Tag relayed = emit(TAG_NS + 100, "relay", "ping", Tag.bare(TAG_NS));
    emit(TAG_NS + 200, "visitor", "open", relayed);

    assertThat(verdicts()).singleElement().matches(Verdict::suspect);
  }

  @Test
  void theTagOfASourcesEarlierEventDoes() {
    emit(TAG_NS + 1, "visitor", "open", emit(TAG_NS, "guard", "lock", Tag.NONE));
    emit(TAG_NS + 2, "visitor", "open", OF_GATEWAY);

    assertThat(verdicts()).hasSize(2).allMatch(Verdict::isViolation);
  }

  @Test
  void soDoesAChainThroughAnotherSourcesReader() {
    Tag tag = emit(TAG_NS, "guard", "lock", Tag.NONE);
    for (int i = 0; i < 10; i++) {
      tag = emit(tag.timeNs() + 1, "visitor" + i, "open", tag);
    }

    assertThat(verdicts()).hasSize(10).allMatch(Verdict::isViolation);
  }

  @Test
  void aChainToAReaderProvesNothingOfOneBesideIt() {
    emit(TAG_NS + 1, "visitor", "open", emit(TAG_NS, "guard", "lock", Tag.NONE));
    emit(TAG_NS + 2, "stranger", "open", OF_GATEWAY);

    assertThat(verdicts()).extracting(Verdict::isViolation).containsExactly(true, false);
  }

  @Test
  void theTagOfAnUntaggedReaderCoversWhatThatFollows() {
    emit(TAG_NS, "guard", "lock", Tag.NONE);
    emit(TAG_NS + 20, "visitor", "open", emit(TAG_NS + 10, "guard", "open", Tag.NONE));

    assertThat(verdicts()).hasSize(2).allMatch(Verdict::isViolation);
  }

  @Test
  @KnownBug("N130")
  void aTagThatNamesAnUntaggedReaderCoversWhatThatFollows() {
    emit(TAG_NS, "guard", "lock", Tag.NONE);
    emit(TAG_NS + 10, "guard", "open", Tag.NONE);
    emit(TAG_NS + 20, "visitor", "open", Tags.parse((TAG_NS + 10) + "@guard"));

    assertThat(verdicts()).hasSize(2).allMatch(Verdict::isViolation);
  }

  /** Returns the tag that the source gives after the event. */
  private Tag emit(long timeNs, String source, String type, Tag after) {
    TraceEvent event = TraceEvent.of(type, source, timeNs, Map.of("k", "k1"));
    events.add(new Stamped(event, 5 * MS, 5 * MS, after));
    return events.getLast().tag();
  }

  private List<Verdict> verdicts() {
    Program program =
        Program.of(
            RuleSet.compile(
                """
                event lock(k: key) event open(k: key) event ping(k: key)
                rule locked per k { expect no open after lock }
                """));
    List<Verdict> whole = new RacingShards(program, events, at(5000), 1000).whole().verdicts;
    Binding key = Binding.of(program.rule(0), Map.of("k", "k1"));
    assertThat(new RacingShards(program, events, at(5000), 1).cutInside(0, key).verdicts)
        .as("if the key's readers are spread")
        .containsExactlyInAnyOrderElementsOf(whole);
    return whole;
  }
}
