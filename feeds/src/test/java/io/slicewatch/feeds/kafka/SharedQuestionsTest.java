package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that serves one question at a time, and answers with the time that it was asked at. */
class SharedQuestionsTest {
  private static final long MS = 1_000_000;

  private record Task(long dueMs, Runnable work) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueMs));
  private final SharedQuestions<Long> questions =
      new SharedQuestions<>(
          this::serve,
          waitNs -> work -> tasks.add(new Task(this.nowMs + waitNs / MS, work)),
          () -> this.nowMs * MS);
  private final List<Long> tookMs = new ArrayList<>();
  private long nowMs;
  private long busyUntilMs;
  private long serviceMs = 10;

  /** So many questions go to brokers that never answer. */
  private int frozen;

  @ParameterizedTest
  @ValueSource(longs = {12, 40, 200, 400})
  void aHundredPartitionsDoNotSwampADistantBroker(long eachMs) {
    serviceMs = eachMs;
    for (int partition = 0; partition < 100; partition++) {
      tasks.add(new Task(partition, this::keepAsking));
    }
    runUntil(60_000);

    assertThat(tookMs).hasSizeGreaterThan(5000);
    assertThat(tookMs.subList(tookMs.size() - 1000, tookMs.size()))
        .allMatch(took -> took <= 2 * eachMs);
  }

  @Test
  void twoFrozenBrokersCostUnderHalfASecond() {
    keepAsking();
    runUntil(1000);
    frozen = 2;
    runUntil(3000);

    assertThat(tookMs).hasSizeGreaterThan(250).allMatch(took -> took < 500);
  }

  private void keepAsking() {
    long calledMs = nowMs;
    var _ =
        Objects.requireNonNull(questions.about(Set.of("pay")).get("pay"))
            .thenAccept(askedMs ->
                tasks.add(
                    new Task(
                        nowMs,
                        () -> {
                          assertThat(askedMs).isGreaterThanOrEqualTo(calledMs);
                          tookMs.add(nowMs - calledMs);
                          keepAsking();
                        })));
  }

  private Map<String, CompletableFuture<Long>> serve(Set<String> topics) {
    CompletableFuture<Long> answer = new CompletableFuture<>();
    long askedMs = nowMs;
    if (frozen > 0) {
      frozen--;
    } else {
      busyUntilMs = Math.max(busyUntilMs, nowMs) + serviceMs;
      tasks.add(new Task(busyUntilMs, () -> answer.complete(askedMs)));
    }
    return Map.of(topics.iterator().next(), answer);
  }

  private void runUntil(long endMs) {
    while (nowMs < endMs) {
      Task next = tasks.remove();
      nowMs = next.dueMs;
      next.work.run();
    }
  }
}
