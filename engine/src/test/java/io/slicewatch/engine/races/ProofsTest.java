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
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Which tags prove that a lock came before an open that is within their bounds. */
final class ProofsTest {
  private static final long TAG_NS = at(1000);

  private final List<Stamped> events = new ArrayList<>();

  @Test
  void theExactTimeOfAnEventThatNoTagLiftedDoes() {
    emit(TAG_NS + 1, "guard", "lock", Tags.NONE);
    emit(TAG_NS + 2, "visitor", "open", TAG_NS + 1);

    assertThat(verdicts()).singleElement().matches(Verdict::isViolation);
  }

  @Test
  void theTimeThatATagGivesAllWhomItLiftsDoesNot() {
    emit(TAG_NS + 1, "guard", "lock", TAG_NS);
    emit(TAG_NS + 2, "visitor", "open", TAG_NS + 1);

    assertThat(verdicts()).singleElement().matches(Verdict::suspect);
  }

  @Test
  void aSignedTagAfterSuchALiftDoes() {
    emit(TAG_NS + 1, "guard", "lock", TAG_NS);
    long signedNs = events.getLast().tag();
    emit(signedNs + 1, "visitor", "open", signedNs);

    assertThat(verdicts()).singleElement().matches(Verdict::isViolation);
  }

  @Test
  @KnownBug("V5")
  void aThirdSourceThatWasLiftedByAsMuchProvesNothing() {
    emit(TAG_NS + 100, "guard", "lock", TAG_NS);
    emit(TAG_NS + 100, "relay", "ping", TAG_NS);
    emit(TAG_NS + 200, "visitor", "open", TAG_NS + 100);

    assertThat(verdicts()).singleElement().matches(Verdict::suspect);
  }

  @Test
  void theTagOfASourcesEarlierEventDoes() {
    emit(TAG_NS, "guard", "lock", Tags.NONE);
    long signedNs = events.getLast().tag();
    emit(signedNs + 1, "visitor", "open", signedNs);
    emit(signedNs + 2, "visitor", "open", TAG_NS - MS);

    assertThat(verdicts()).hasSize(2).allMatch(Verdict::isViolation);
  }

  @Test
  void soDoesAChainThroughAnotherSourcesReader() {
    emit(TAG_NS, "guard", "lock", Tags.NONE);
    for (int i = 0; i < 10; i++) {
      long signedNs = events.getLast().tag();
      emit(signedNs + 1, "visitor" + i, "open", signedNs);
    }

    assertThat(verdicts()).hasSize(10).allMatch(Verdict::isViolation);
  }

  @Test
  void aChainToAReaderProvesNothingOfOneBesideIt() {
    emit(TAG_NS, "guard", "lock", Tags.NONE);
    long signedNs = events.getLast().tag();
    emit(signedNs + 1, "visitor", "open", signedNs);
    emit(signedNs + 2, "stranger", "open", TAG_NS - MS);

    assertThat(verdicts()).extracting(Verdict::isViolation).containsExactly(true, false);
  }

  @Test
  @KnownBug("N130")
  void anUnsignedTagOfAnUntaggedReaderCoversWhatThatFollows() {
    emit(TAG_NS, "guard", "lock", Tags.NONE);
    emit(TAG_NS + 10, "guard", "open", Tags.NONE);
    emit(TAG_NS + 20, "visitor", "open", TAG_NS + 10);

    assertThat(verdicts()).hasSize(2).allMatch(Verdict::isViolation);
  }

  private void emit(long timeNs, String source, String type, long tagNs) {
    TraceEvent event = TraceEvent.of(type, source, timeNs, Map.of("k", "k1"));
    events.add(new Stamped(event, 5 * MS, 5 * MS, tagNs));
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
