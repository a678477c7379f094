package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.traces.Declarations;
import io.slicewatch.wire.EventSchema;
import org.junit.jupiter.api.Test;

class RefusedBodyTest {
  private static final RuleSet RULES =
      RuleSet.compile("event order(id: key) event checked from \"Geprüft\" (id: key)");

  @Test
  void aBodyInAnotherEncodingMayHoldAnyTypeThatIsSpeltBeyondAscii() {
    byte[] body = "{\"event\":\"Geprüft\",\"id\":\"a\"}".getBytes(ISO_8859_1);

    RefusedBody refused = new RefusedBody(new Declarations(RULES), null, _ -> true).read(body);

    assertThat(refused.schemas()).map(EventSchema::name).containsExactly("checked");
  }
}
