package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

class RuleChangeOptionsTest {
  @Test
  void aChangedRuleIsSaidToLingerAndTheRemedyIsNamed() {
    JsonNode rule = JsonNodeFactory.instance.objectNode().put("action", "changed");

    assertThat(RuleChangeOptions.consequence(rule))
        .contains("may linger", "--fresh")
        .doesNotContain("forgotten");
  }
}
