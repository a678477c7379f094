package io.slicewatch.cluster.kept;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.kept.EventKeeper.Extent;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeptCensusTest {
  private static final int NODES = 3;

  @Test
  void aFileIsDueIfAnyOfItsEntriesIsOnNoOtherNode() {
    SplittableRandom random = new SplittableRandom(1);
    for (int run = 0; run < 500; run++) {
      List<Extent> all = new ArrayList<>();
      for (int node = 0; node < NODES; node++) {
        for (int first = 0; first < 30; first += random.nextInt(1, 9)) {
          KeptFile file = new KeptFile(node, 0, first, 0, random.nextInt(2));
          all.add(new Extent(file, first + random.nextInt(8), random.nextInt(4) == 0));
        }
      }

      assertThat(due(all))
          .containsExactlyInAnyOrderElementsOf(
              all.stream().filter(each -> isAlone(each, all)).map(Extent::file).toList());
    }
  }

  private static boolean isAlone(Extent extent, List<Extent> all) {
    KeptFile file = extent.file();
    List<Extent> others =
        all.stream()
            .filter(other -> other.file().node() != file.node())
            .filter(other -> !other.isTail() || other.file().path().equals(file.path()))
            .toList();
    return LongStream.range(file.firstOffset(), extent.endOffset())
        .anyMatch(offset ->
            others.stream()
                .noneMatch(
                    other -> other.file().firstOffset() <= offset && offset < other.endOffset()));
  }

  private static List<KeptFile> due(List<Extent> all) {
    KeptCensus census = new KeptCensus();
    List<KeptFile> due = List.of();
    for (int round = 0; round < 11; round++) {
      for (int node = 0; node < NODES; node++) {
        int reporter = node;
        census.take(node, all.stream().filter(each -> each.file().node() == reporter).toList());
      }
      due = census.endRound();
    }
    return due;
  }
}
