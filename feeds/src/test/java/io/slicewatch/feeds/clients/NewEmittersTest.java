package io.slicewatch.feeds.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host's emitters wait in the place of one that the cluster has not taken yet. */
class NewEmittersTest {
  private static final long MS = 1_000_000;

  private final NewEmitters newEmitters = new NewEmitters();
  private long nowNs = 1_000_000 * MS;

  @Test
  void throughAnOutageOfAnyLength() {
    long beforeNs = arrive();
    scan(120_000, false);
    scan(1000, true);

    assertThat(newEmitters.allWatchedUntilNs()).isEqualTo(beforeNs);
  }

  @Test
  void butNotForEverWhileTheClusterTakesTheOthers() {
    long beforeNs = arrive();
    scan(19_000, true);
    assertThat(newEmitters.allWatchedUntilNs()).isEqualTo(beforeNs);
    scan(2000, true);
    assertThat(newEmitters.allWatchedUntilNs()).isEqualTo(nowNs);
  }

  private long arrive() {
    scan(1000, true);
    newEmitters.found(List.of(Path.of("child")), nowNs + MS);
    return nowNs;
  }

  private void scan(int forMs, boolean isServed) {
    for (int ms = 0; ms < forMs; ms += 200) {
      nowNs += 200 * MS;
      if (isServed) {
        newEmitters.served(nowNs);
      }
      newEmitters.found(List.of(), nowNs);
    }
  }
}
