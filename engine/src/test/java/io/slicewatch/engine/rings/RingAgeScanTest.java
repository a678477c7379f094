package io.slicewatch.engine.rings;

import static io.slicewatch.engine.rings.HoldRings.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.AgeFilter;
import io.slicewatch.engine.Binding;
import io.slicewatch.engine.memory.HeapTileFiles;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.rows.AgeScan;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A page of the oldest instances costs reads for that page, and not for all that are in tiles. */
class RingAgeScanTest {
  private static final int HOLDS = 400_000;
  private static final int PAGE = 50;

  private final HeapTileFiles files = new HeapTileFiles();

  /** Keeps the earliest entries from a time on. */
  private record Page(long earliestNs, long untilNs, TreeSet<Long> entriesNs) implements AgeFilter {
    @Override
    public boolean wants(int rule) {
      return true;
    }

    @Override
    public long latestNs(int rule, int state) {
      return entriesNs.size() == PAGE ? entriesNs.last() : untilNs;
    }

    @Override
    public void offer(int rule, int state, long sinceNs, Binding binding) {
      entriesNs.add(sinceNs);
      if (entriesNs.size() > PAGE) {
        entriesNs.removeLast();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"after 300d -> done", ""})
  void withOrWithoutATimer(String timer) {
    String rule =
        "rule r per hold { state start { on hold -> open } state open { on capture -> done %s } }"
            .formatted(timer);
    try (HoldRings holds = new HoldRings(rule, true)) {
      holds.engine.limitMemory(new MemoryBudget(8 << 20), files.newFolder());
      List<Long> heldNs = new ArrayList<>();
      for (int hold = 0; hold < HOLDS; hold++) {
        holds.step("hold", 0, hold);
        heldNs.add(holds.nowNs);
        if (hold % 2000 == 0) {
          holds.advance(SECOND / 10);
        }
      }
      int captured = HOLDS / 10;
      for (int hold = 0; hold < captured; hold++) {
        holds.step("capture", 0, hold);
      }
      holds.advance(1);
      assertThat(holds.engine.tileBytes()).isGreaterThan(10 << 20);

      for (int from : List.of(captured, captured + 1, HOLDS / 3, HOLDS - PAGE)) {
        assertThat(read(holds, from == captured ? 0 : heldNs.get(from), holds.nowNs))
            .isEqualTo(heldNs.subList(from, from + PAGE));
        assertThat(files.bytesRead).isLessThan(holds.engine.tileBytes() / 25);
      }
      assertThat(read(holds, 0, heldNs.getFirst() - 1)).isEmpty();
      assertThat(files.bytesRead).as("for an age that none has").isZero();
    }
  }

  private List<Long> read(HoldRings holds, long earliestNs, long untilNs) {
    Page page = new Page(earliestNs, untilNs, new TreeSet<>());
    files.bytesRead = 0;
    try (AgeScan scan = holds.engine.scanByAge(page)) {
      while (!scan.proceed(10_000)) {}
    }
    return List.copyOf(page.entriesNs);
  }
}
