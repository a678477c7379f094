package io.slicewatch.engine.order;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What rules make of more events in one moment than fit in memory together. */
class CrowdsTest {
  private static final long MS = 1_000_000;
  private static final long AT_NS = 10_000 * MS;
  private static final int CROWD = 30_000;
  private static final Program PROGRAM =
      Program.of(
          RuleSet.compile(
              """
              event open(k: key) event close(k: key) event use(k: key)
              event lock(k: key) event enter(k: key)
              rule unused per k { expect no use after close }
              rule closed per k { expect open followed by close within 5s }
              rule other per k { expect no enter after lock }
              """));

  static final class HeapSpill implements Spill {
    private final List<byte[]> pages = new ArrayList<>();

    @Override
    public long write(byte[] page) {
      pages.add(page);
      return pages.size() - 1L;
    }

    @Override
    public void read(long handle, int length, Consumer<byte[]> done) {
      done.accept(pages.get((int) handle));
    }

    @Override
    public void free(long handle) {}
  }

  private final List<Verdict> verdicts = new ArrayList<>();
  private final Sources sources = new Sources();

  /** It lacks position 0, whose engine reports the gaps that all have. */
  private final Engine engine =
      Engine.create(PROGRAM, new PositionRange(1, -1), sources, verdicts::add);

  private final Inbox inbox = new Inbox(PROGRAM, sources, new HeapSpill());
  private final SourceNames names = new SourceNames();
  private final Router router = new Router(PROGRAM, List.of(PositionRange.ALL), names);
  private long sequence;

  @AfterEach
  void close() {
    engine.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void exactTimesGiveExactVerdictsBesideSourcesWithErrors(int apartNs) {
    emit(1, "lock", "door", AT_NS - 500 * MS, 2);
    emit(1, "lock", "raced", AT_NS - MS, 2);
    emit(2, "enter", "raced", AT_NS + MS, 2);
    emit(2, "enter", "door", AT_NS + MS, 2);
    crowd(apartNs, 0);
    emit(0, "use", "7", AT_NS + (long) apartNs * CROWD, 0);

    assertThat(run())
        .containsExactlyInAnyOrder(
            "unused 7 violation", "other door violation", "other raced suspect");
  }

  @Test
  void aCrowdWithErrorsIsAGapForItsOwnRulesOnly() {
    emit(1, "lock", "door", AT_NS - 500 * MS, 2);
    emit(2, "enter", "door", AT_NS + MS, 2);
    crowd(1, 50);
    emit(1, "use", "7", AT_NS + 10 * MS, 2);
    emit(1, "close", "later", AT_NS + 2000 * MS, 2);
    emit(2, "use", "later", AT_NS + 3000 * MS, 2);

    assertThat(run())
        .containsExactlyInAnyOrder(
            "unused crowded",
            "closed crowded",
            "unused 7 suspect",
            "unused later violation",
            "other door violation");
  }

  @Test
  void aDeadlineThatRacesWithAnExactCrowdIsNoViolation() {
    emit(1, "open", "7", AT_NS - 5000 * MS - MS, 4);
    crowd(0, 0);

    assertThat(run()).containsExactlyInAnyOrder("closed crowded", "closed 7 suspect");
  }

  private void crowd(int apartNs, int errorMs) {
    for (int i = 0; i < CROWD; i++) {
      emit(0, "close", Integer.toString(i), AT_NS + (long) apartNs * i, errorMs);
    }
  }

  private void emit(int source, String type, String key, long timeNs, int errorMs) {
    names.put(source, "source-" + source, source + 1);
    byte[] packed = Keys.pack(key);
    int index = PROGRAM.typesNamed(type).getFirst().index();
    router.setTiming(errorMs * MS, errorMs * MS, Tags.NONE);
    router.route(index, 0, timeNs, 0, source, sequence++, packed, 0, packed.length, -1);
    if (sequence % 1000 == 0) {
      flush();
    }
  }

  private void flush() {
    inbox.add(0, sequence, requireNonNull(router.take(0)));
    router.clear();
    inbox.release(engine::cutNs, 100_000);
  }

  private List<String> run() {
    flush();
    inbox.limitCrowds(2 << 20, 1);
    TraceSink sink = new EngineSink(engine, new Crowds());
    for (int calls = 0; inbox.advance(sink, _ -> 2 * AT_NS); calls++) {
      assertThat(calls).isLessThan(1000);
      inbox.release(engine::cutNs, 100_000);
    }
    return verdicts.stream().map(CrowdsTest::describe).distinct().toList();
  }

  private static String describe(Verdict verdict) {
    String kind = verdict.isViolation() ? "violation" : "suspect";
    return verdict.rule().name()
        + " "
        + (verdict.binding().isEmpty()
            ? verdict.gaps().getFirst().cause()
            : verdict.binding().get("k") + " " + kind);
  }
}
