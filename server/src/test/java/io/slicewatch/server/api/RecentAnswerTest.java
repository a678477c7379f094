package io.slicewatch.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentAnswerTest {
  @ParameterizedTest
  @CsvSource({"4, 600", "100, 100", "1000, 12"})
  void aMinuteOfCallsAsksALargerClusterLessOften(int nodes, long expected) {
    AtomicLong nowNs = new AtomicLong();
    AtomicLong asked = new AtomicLong();
    RecentAnswer<Long> answer = new RecentAnswer<>(nowNs::get, asked::incrementAndGet);

    for (int call = 0; call < 600; call++) {
      assertThat(answer.get(nodes)).isEqualTo(asked.get());
      nowNs.addAndGet(100_000_000);
    }

    assertThat(asked).hasValue(expected);
  }
}
