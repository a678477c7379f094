package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class VerdictTopicTest {
  @Test
  void aWithdrawalHasTheKeyOfItsViolation() {
    String line = "{\"id\":\"b\",\"verdict\":\"inconclusive\",\"rule\":\"r\",\"withdraws\":\"a\"}";

    ProducerRecord<String, String> record = VerdictTopic.recordOf("verdicts", line);

    assertThat(record.key()).isEqualTo("a");
    assertThat(record.value()).isEqualTo(line);
    assertThat(record.headers().lastHeader("verdict").value())
        .asString(UTF_8)
        .isEqualTo("inconclusive");
  }

  @Test
  void aVerdictThatKafkaWouldRefuseLosesOnlyItsEvidence() {
    String line = "{\"id\":\"a\",\"verdict\":\"violation\",\"rule\":\"r\",\"evidence\":[%s]}";

    assertThat(VerdictTopic.recordOf("verdicts", line.formatted("1,".repeat(600_000) + 1)).value())
        .isEqualTo(line.formatted(""));
  }
}
