package io.slicewatch.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.runtime.Message;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class CallersTest {
  @Test
  void eachCallerTimesOutByItsOwnDeadlineInWhateverOrderTheyCame() {
    Callers callers = new Callers();
    CompletableFuture<Message> patient = new CompletableFuture<>();
    long id = callers.add(patient, Duration.ofHours(1));
    List<CompletableFuture<Message>> others = new ArrayList<>();
    for (int millis : new int[] {80, 10, 150, 10, 0, 40}) {
      others.add(new CompletableFuture<>());
      callers.add(others.getLast(), Duration.ofMillis(millis));
    }

    for (CompletableFuture<Message> other : others) {
      assertThat(other)
          .failsWithin(Duration.ofSeconds(30))
          .withThrowableThat()
          .withCauseInstanceOf(TimeoutException.class);
    }
    assertThat(patient).isNotDone();
    callers.answer(id, new OperatorRequest.GetView());
    assertThat(patient).isCompletedWithValue(new OperatorRequest.GetView());
  }
}
