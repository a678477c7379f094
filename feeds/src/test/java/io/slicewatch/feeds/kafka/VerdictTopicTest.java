package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class VerdictTopicTest {
  @Test
  void aWithdrawalHasTheKeyOfItsViolation() {
    String line = "{\"id\":\"b\",\"verdict\":\"inconclusive\",\"rule\":\"r\",\"withdraws\":\"a\"}";

    ProducerRecord<String, String> record = VerdictTopic.recordOf("verdicts", line, 1000);

    assertThat(record.key()).isEqualTo("a");
    assertThat(record.value()).isEqualTo(line);
    assertThat(record.headers().lastHeader("verdict").value())
        .asString(UTF_8)
        .isEqualTo("inconclusive");
  }

  @Test
  void aVerdictThatKafkaWouldRefuseLosesOnlyItsEvidence() {
    String line = "{\"id\":\"a\",\"verdict\":\"violation\",\"rule\":\"r\",\"evidence\":[%s]}";

    assertThat(
            VerdictTopic.recordOf("verdicts", line.formatted("1,".repeat(600_000) + 1), 1000)
                .value())
        .isEqualTo(line.formatted(""));
  }

  @Test
  void thenTheEndOfItsMessageAndAtLastAllThatItCan() {
    String start =
        "{\"id\":\"a\",\"verdict\":\"violation\",\"rule\":\"r\",\"binding\":{\"k\":\"1\"}";
    String line = start + ",\"message\":\"" + "😀".repeat(300_000) + "\"}";

    assertThat(VerdictTopic.recordOf("verdicts", line, 900_000).value())
        .startsWith(start)
        .contains("😀...\"")
        .hasSizeLessThan(3000);
    assertThat(VerdictTopic.recordOf("verdicts", line, 200).value()).isEqualTo(start + "}");
  }
}
