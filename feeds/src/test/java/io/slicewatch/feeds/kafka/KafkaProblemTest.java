package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.Test;

class KafkaProblemTest {
  private int calls;

  @Test
  void brokersThatDoNotAnswerAreWaitedForUntilTheCommandIsStopped() {
    TimeoutException silence = new TimeoutException("no answer");

    assertThat(KafkaProblem.awaitKafka(failing(2, silence), () -> false)).isEqualTo(3);
    assertThatThrownBy(() -> KafkaProblem.awaitKafka(failing(9, silence), () -> true))
        .hasCause(silence);
  }

  @Test
  void aRefusalIsNot() {
    SaslAuthenticationException refusal = new SaslAuthenticationException("wrong password");

    assertThatThrownBy(() -> KafkaProblem.awaitKafka(failing(1, refusal), () -> false))
        .hasCause(refusal);
  }

  private Supplier<Integer> failing(int times, RuntimeException cause) {
    return () -> {
      if (++calls <= times) {
        throw new CompletionException(cause);
      }
      return calls;
    };
  }
}
