package io.slicewatch.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompilerWarmUpTest {
  /** If most failed, or none were checked, the JVM would compile the wrong code. */
  @Test
  void aboutOneJobInAThousandFails() {
    assertThat(new CompilerWarmUp().run(0)).isBetween(300, 1200);
  }
}
