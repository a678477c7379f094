package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A client that doubles numbers, but for 0, whose broker is frozen. */
class GatheredCallsTest {
  private final List<Runnable> due = new ArrayList<>();
  private final List<Integer> sizes = new ArrayList<>();
  private final GatheredCalls<Integer, Integer> calls = new GatheredCalls<>(this::serve, due::add);

  @Test
  void manyPartitionsShareACallAndAFrozenOneHoldsUpNoOther() {
    var first = IntStream.range(0, 200).mapToObj(calls::ask).toList();
    due.removeFirst().run();
    var later = calls.ask(7);
    assertThat(later).isNotDone();
    due.removeFirst().run();

    assertThat(sizes).containsExactly(200, 1);
    assertThat(first.getFirst()).isNotDone();
    assertThat(first.getLast()).isCompletedWithValue(398);
    assertThat(later).isCompletedWithValue(14);
    assertThat(due).isEmpty();
  }

  @Test
  void aCallThatCannotBeMadeFailsEachQuestion() {
    var answers = List.of(calls.ask(1), calls.ask(-1));
    due.removeFirst().run();

    assertThat(answers).allMatch(CompletableFuture::isCompletedExceptionally);
  }

  private Map<Integer, CompletableFuture<Integer>> serve(Set<Integer> numbers) {
    if (numbers.contains(-1)) {
      throw new IllegalStateException("closed");
    }
    sizes.add(numbers.size());
    Map<Integer, CompletableFuture<Integer>> answers = new HashMap<>();
    numbers.forEach(each -> answers.put(each, CompletableFuture.completedFuture(2 * each)));
    answers.put(0, new CompletableFuture<>());
    return answers;
  }
}
