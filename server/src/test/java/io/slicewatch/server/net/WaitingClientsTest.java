package io.slicewatch.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WaitingClientsTest {
  private static final long MS = 1_000_000;

  private final WaitingClients clients = new WaitingClients();

  @Test
  void aQueueThatIsNeverEmptyButMovesKeepsNobodyLong() {
    for (int client = 0; client < 100; client++) {
      clients.add(client, client * 10L * MS);
      clients.remove(client - 2);
      assertThat(clients.anyWaitsLong(client * 10L * MS)).isFalse();
    }
  }

  @Test
  void oneThatStandsStillDoesUntilItsOldestHasGone() {
    clients.add("first", 0);
    clients.add("second", 990 * MS);
    assertThat(clients.anyWaitsLong(1000 * MS)).isTrue();

    clients.remove("first");
    assertThat(clients.anyWaitsLong(1000 * MS)).isFalse();
  }
}
