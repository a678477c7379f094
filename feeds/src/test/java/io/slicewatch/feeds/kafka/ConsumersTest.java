package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConsumersTest {
  private static final Map<String, String> VENDORS =
      Map.of(
          "acks", "all",
          "session.timeout.ms", "45000 ",
          "heartbeat.interval.ms", "10000",
          "metadata.max.age.ms", "180000",
          "request.timeout.ms", "15000");

  @Test
  void aWaitOfOverHalfTheSourceWaitIsLeftOut() {
    assertThat(Consumers.withShortWaits(VENDORS, () -> Duration.ofSeconds(30)))
        .containsOnlyKeys("acks", "request.timeout.ms");
  }

  @Test
  void aPatientClusterAllowsLongerOnes() {
    assertThat(Consumers.withShortWaits(VENDORS, () -> Duration.ofMinutes(6))).isEqualTo(VENDORS);
  }

  @Test
  void theClusterIsNotAskedAboutShortOnes() {
    Map<String, String> client = Map.of("session.timeout.ms", "6000", "max.poll.records", "99999");

    assertThat(Consumers.withShortWaits(client, () -> fail("asked"))).isEqualTo(client);
  }
}
