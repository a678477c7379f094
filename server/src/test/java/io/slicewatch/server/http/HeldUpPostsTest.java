package io.slicewatch.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.slicewatch.server.net.HandshakeStarts;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An answer takes a while, and a post follows it at once. The port never ticks in between. */
class HeldUpPostsTest {
  private static final Duration SLOW = Duration.ofMillis(300);

  private final Arrivals arrivals = new Arrivals(new HandshakeStarts(), _ -> {}, _ -> {});
  private final Arrivals.Incoming connection = arrivals.watch(new EmbeddedChannel());

  @Test
  void itMayBeAsOldAsAPromptAnswerButNoOlder() throws InterruptedException {
    Arrivals.Arrival first = post();
    long dueNs = first.readNs() + 1000;
    first.couldBeAnsweredAt(dueNs);
    Thread.sleep(SLOW);
    answer(first);

    assertThat(post().earliestNs()).isEqualTo(dueNs);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100_000_000, 300_000_000, 900_000_000})
  void aWaitThatItsClientStatesCountsOnce(long waitedNs) throws InterruptedException {
    Arrivals.Arrival first = post();
    Thread.sleep(SLOW);
    long answeredNs = System.nanoTime();
    answer(first);
    Arrivals.Arrival next = post();

    assertThat(next.earliestNs(waitedNs) - waitedNs)
        .isBetween(
            Math.min(first.readNs(), answeredNs - waitedNs),
            Math.min(first.readNs(), next.readNs() - waitedNs));
  }

  @Test
  void anAnswerThatWaitedForItsOwnTagHeldNothingUp() throws InterruptedException {
    Arrivals.Arrival first = post();
    Thread.sleep(SLOW);
    long dueNs = System.nanoTime();
    first.couldBeAnsweredAt(dueNs);
    answer(first);

    assertThat(post().earliestNs() - dueNs).isNotNegative();
  }

  private Arrivals.Arrival post() {
    connection.read();
    connection.begin();
    connection.admit(true, true);
    Arrivals.Arrival arrival = arrivals.read(connection);
    connection.end();
    return arrival;
  }

  private void answer(Arrivals.Arrival arrival) {
    arrivals.answered(arrival, 200);
    connection.answered();
  }
}
