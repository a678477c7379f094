package io.slicewatch.engine.gaps;

import static io.slicewatch.engine.Tallyfin.at;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Fleet;
import io.slicewatch.engine.Tallyfin;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** Twins whose rows are the same, and whose doubt is not, have different digests. */
class DoubtDigestTest extends Scenarios {
  @Test
  void aDropCounts() {
    assertTold((twin, key) -> twin.close(1, key).lost());
  }

  @Test
  void aClosedGapCounts() {
    assertTold(
        (twin, key) -> twin.notice(new Stretch(at(0), silent(0, "close"), at(key.length()))));
  }

  @Test
  void aViolationThatIsHeldBackCounts() {
    assertTold(
        (twin, key) ->
            twin.close(0, "a")
                .notice(new Opened(at(1), silent(1, "reopen")))
                .hold(key.length(), "a", "h")
                .release(2, "h"),
        CLOSED);
  }

  @Test
  void aMarkCounts() {
    assertTold(
        (twin, key) -> twin.notice(new Opened(at(0), silent(0, "hold"))).capture(1, key, 1),
        SETTLED);
  }

  @Test
  void whetherATwinWasSplitDoesNot() {
    program =
        Program.of(
            RuleSet.compile(
                """
                event open(k: key, j: key) event close(k: key)
                rule r per k, j {
                  state start { on open -> one }
                  state one   { on open fail "twice" -> done  on close -> two  after 11m -> two }
                  state two   { after 1m fail "late" -> done }
                }
                """));
    trace.notice(new Stretch(at(1200), silent(1200, "open"), at(1260)));
    trace.event(1740, "open", Map.of("k", "k1", "j", "j1"));
    trace.event(2940, "close", Map.of("k", "other"));
    Fleet plain = Fleet.plain(program);
    plain.run(trace.inputs(), at(2940));

    for (int seed = 0; seed < 500; seed++) {
      Fleet restless = Fleet.restless(program, new SplittableRandom(seed));
      restless.run(trace.inputs(), at(2940));
      assertThat(restless.digestsAtEnd()).isEqualTo(plain.digestsAtEnd());
    }
  }

  private void assertTold(BiConsumer<Tallyfin, String> story) {
    assertTold(story, CLOSED);
  }

  private void assertTold(BiConsumer<Tallyfin, String> story, String rule) {
    int index = program.rulesNamed(rule).getFirst().index();
    assertThat(digests(story, "k").get(index)).isNotEqualTo(digests(story, "kk").get(index));
  }

  private List<Long> digests(BiConsumer<Tallyfin, String> story, String key) {
    Tallyfin twin = new Tallyfin(0);
    story.accept(twin, key);
    Fleet fleet = Fleet.plain(program);
    fleet.run(twin.inputs(), at(5));
    return fleet.digestsAtEnd();
  }
}
