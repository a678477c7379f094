package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.Sources;
import io.slicewatch.rules.RuleSet;
import org.junit.jupiter.api.Test;

class DoubtedRecordTest {
  @Test
  void keepsItsTypeAndTimeButIsNoEventEvenIfThatNeedsNoField() {
    Declarations declared = new Declarations(RuleSet.compile("event payout(by: optional text)"));
    RecordDecoder decoder = new RecordDecoder(declared, new Sources());
    String record = "{\"event\":\"payout\",\"time\":1799056800}";
    String wrapped = "{\"" + RecordDecoder.DOUBTED + "\":" + record + "}";

    assertThatThrownBy(() -> decoder.decode(wrapped.getBytes(UTF_8)))
        .hasMessageContaining("repeat");
    assertThat(decoder.salvageKeys()).isFalse();
    assertThat(decoder.events().size()).isZero();
    assertThat(decoder.lastEventNames()).containsExactly("payout");
    assertThat(decoder.lastTimeNs()).isEqualTo(1_799_056_800_000_000_000L);

    decoder.decode(record.getBytes(UTF_8));
    assertThat(decoder.events().size()).isOne();
  }
}
