package io.slicewatch.feeds.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks about topics for any number of callers, with one question at a time. Each caller gets the
 * answer to a question that was asked after its call.
 *
 * <p>Kafka's client cannot be told whom to ask, but it picks no broker that owes it an answer. So a
 * question that takes long is asked again, each time after a longer wait. The client serves one at
 * a time, so at a fixed pace they would queue without end for a broker that is only far away.
 */
final class SharedQuestions<T> {
  /** Several times this is under the second that {@link PartitionProgress} takes for an outage. */
  private static final long LEAST_WAIT_NS = MILLISECONDS.toNanos(150);

  private static final long MOST_WAIT_NS = SECONDS.toNanos(5);

  private record Caller<T>(String topic, CompletableFuture<T> answer) {}

  private final Function<Set<String>, Map<String, CompletableFuture<T>>> client;
  private final LongFunction<Executor> afterNs;
  private final LongSupplier nanoTime;
  private final List<Caller<T>> callers = new ArrayList<>();

  /** Those that the last question was for, until it is answered. */
  private @Nullable List<Caller<T>> asked;

  /** The shortest time that an answer has taken. */
  private long quickestNs = Long.MAX_VALUE;

  SharedQuestions(
      Function<Set<String>, Map<String, CompletableFuture<T>>> client,
      LongFunction<Executor> afterNs,
      LongSupplier nanoTime) {
    this.client = client;
    this.afterNs = afterNs;
    this.nanoTime = nanoTime;
  }

  synchronized Map<String, CompletableFuture<T>> about(Set<String> topics) {
    Map<String, CompletableFuture<T>> answers = new HashMap<>();
    topics.forEach(topic -> answers.put(topic, new CompletableFuture<>()));
    answers.forEach((topic, answer) -> callers.add(new Caller<>(topic, answer)));
    if (asked == null) {
      ask(0);
    }
    return answers;
  }

  private void ask(long leastWaitNs) {
    callers.removeIf(caller -> caller.answer.isDone());
    List<Caller<T>> these = new ArrayList<>(callers);
    asked = null;
    if (these.isEmpty()) {
      return;
    }
    long askedNanos = nanoTime.getAsLong();
    Map<String, CompletableFuture<T>> answers =
        client.apply(these.stream().map(Caller::topic).collect(toSet()));
    asked = these;
    long usualNs = quickestNs == Long.MAX_VALUE ? 0 : 2 * quickestNs;
    long waitNs = Math.clamp(Math.max(leastWaitNs, usualNs), LEAST_WAIT_NS, MOST_WAIT_NS);
    afterNs.apply(waitNs).execute(() -> askAfter(these, waitNs * 3 / 2));
    CompletableFuture<?>[] told =
        these.stream()
            .map(caller ->
                GatheredCalls.pass(
                    Objects.requireNonNull(answers.get(caller.topic)), caller.answer))
            .toArray(CompletableFuture<?>[]::new);
    // The client's own thread must not wait for this lock, whose holder may be calling it.
    var _ =
        CompletableFuture.allOf(told)
            .thenRunAsync(() -> noteAnswer(these, askedNanos), afterNs.apply(0));
  }

  private synchronized void noteAnswer(List<Caller<T>> these, long askedNanos) {
    quickestNs = Math.min(quickestNs, nanoTime.getAsLong() - askedNanos);
    askAfter(these, 0);
  }

  @SuppressWarnings("ReferenceEquality") // A question that is asked again has an equal list.
  private synchronized void askAfter(List<Caller<T>> these, long leastWaitNs) {
    if (asked == these) {
      ask(leastWaitNs);
    }
  }
}
