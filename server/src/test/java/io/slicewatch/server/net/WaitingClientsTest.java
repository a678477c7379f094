package io.slicewatch.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WaitingClientsTest {
  private static final long MS = 1_000_000;

  private final WaitingClients clients = new WaitingClients();
  private final List<EmbeddedChannel> channels =
      Stream.generate(EmbeddedChannel::new).limit(102).toList();

  @Test
  void aQueueThatIsNeverEmptyButMovesKeepsNobodyLong() {
    for (int client = 0; client < 100; client++) {
      clients.add(channels.get(client + 2), client * 200L * MS);
      clients.remove(channels.get(client));
      assertThat(clients.anyWaitsLong(client * 200L * MS)).isFalse();
    }
  }

  @Test
  void oneThatStandsStillDoesUntilItsOldestHasGone() {
    clients.add(channels.get(0), 0);
    clients.add(channels.get(1), 990 * MS);
    assertThat(clients.anyWaitsLong(1500 * MS)).isTrue();

    clients.remove(channels.get(0));
    assertThat(clients.anyWaitsLong(1500 * MS)).isFalse();
  }

  @Test
  void aNodeInvitesNoStandbyConnectionsWhileManyWait() {
    Listeners listeners = new Listeners();
    listeners.standbyRoom = () -> 900;
    channels.forEach(channel -> listeners.waiting.add(channel, 0));
    assertThat(listeners.standbyRoom()).isZero();

    channels.subList(0, 90).forEach(listeners.waiting::remove);
    assertThat(listeners.standbyRoom()).isEqualTo(900);
  }

  @Test
  void oneThatHasClosedWaitsNoMoreThoughNobodyRemovedIt() {
    clients.add(channels.get(0), 0);
    channels.get(0).finishAndReleaseAll();

    assertThat(clients.anyWaitsLong(1500 * MS)).isFalse();
  }
}
