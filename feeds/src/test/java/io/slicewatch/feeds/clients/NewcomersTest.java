package io.slicewatch.feeds.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host's emitters wait in the place of one that the cluster has not taken yet. */
class NewcomersTest {
  private static final long MS = 1_000_000;

  private final Newcomers newcomers = new Newcomers();
  private long nowNs = 1_000_000 * MS;

  @Test
  void throughAnOutageOfAnyLength() {
    long beforeNs = arrive();
    scan(120_000, false);
    scan(1000, true);

    assertThat(newcomers.allWatchedUntilNs()).isEqualTo(beforeNs);
  }

  @Test
  void butNotForEverWhileTheClusterTakesTheOthers() {
    long beforeNs = arrive();
    scan(19_000, true);
    assertThat(newcomers.allWatchedUntilNs()).isEqualTo(beforeNs);
    scan(2000, true);
    assertThat(newcomers.allWatchedUntilNs()).isEqualTo(nowNs);
  }

  private long arrive() {
    scan(1000, true);
    newcomers.found(List.of(Path.of("child")), nowNs + MS);
    return nowNs;
  }

  private void scan(int forMs, boolean isServed) {
    for (int ms = 0; ms < forMs; ms += 200) {
      nowNs += 200 * MS;
      if (isServed) {
        newcomers.served(nowNs);
      }
      newcomers.found(List.of(), nowNs);
    }
  }
}
