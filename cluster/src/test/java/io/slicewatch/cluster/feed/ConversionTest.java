package io.slicewatch.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.EventSchema;
import org.junit.jupiter.api.Test;

class ConversionTest {
  @Test
  void aFieldThatWasSentButNotLoggedIsNotTakenForAbsent() {
    EventSchema logged = EventSchema.of("pay", EventSchema.Field.presenceOf("country"));
    Program program = Program.of(RuleSet.compile("event pay(country: optional text)"));
    Conversion conversion = new Conversion(logged, program.latestType("pay"));

    assertThat(conversion.convert(new byte[] {0}, 0, false, false, new ByteWriter(16))).isTrue();
    assertThat(conversion.convert(new byte[] {1}, 0, false, false, new ByteWriter(16))).isFalse();
  }
}
