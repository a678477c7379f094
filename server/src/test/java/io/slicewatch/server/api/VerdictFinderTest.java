package io.slicewatch.server.api;

import static io.slicewatch.server.delivery.Steps.violation;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.server.delivery.MemoryLog;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** With no patience, each try reads one page. */
class VerdictFinderTest {
  private final MemoryLog log = new MemoryLog();
  private final VerdictFinder finder = new VerdictFinder(log, Duration.ZERO);
  private int refusals;

  VerdictFinderTest() {
    IntStream.range(0, 1000).forEach(number -> log.store(violation("r", "k", 1, number)));
  }

  @Test
  void aSearchThatRunsOutOfTimeGoesOnWhenItIsAskedAgain() {
    VerdictId oldest = violation("r", "k", 1, 0).id();
    VerdictId newest = violation("r", "k", 1, 999).id();

    assertThat(find(Set.of(oldest, newest)).verdicts())
        .extracting(Verdict::id)
        .containsExactly(newest, oldest);
    assertThat(refusals).isPositive();
  }

  @Test
  void anIdIsAbsentOnlyOnceTheWholeLogIsSearched() {
    VerdictId unknown = new VerdictId(0, 0);

    assertThat(find(Set.of(unknown)).absent()).isEqualTo(unknown);
    assertThat(refusals).isGreaterThanOrEqualTo(10);
  }

  @Test
  void manySearchesHoldFewPagesAtOnce() throws InterruptedException {
    AtomicInteger pages = new AtomicInteger();
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Predicate<byte[]> held = _ -> pages.incrementAndGet() > 0 && done.join();
    List<Thread> searches =
        Stream.generate(() ->
                Thread.ofPlatform()
                    .start(() -> new NewestFirst(log).search(Duration.ofHours(1), held)))
            .limit(24)
            .toList();
    Set<Thread.State> waiting = Set.of(Thread.State.WAITING, Thread.State.TIMED_WAITING);
    while (pages.get() < 2
        || !searches.stream().allMatch(each -> waiting.contains(each.getState()))) {
      Thread.sleep(1);
    }
    int atOnce = pages.get();
    done.complete(true);
    for (Thread search : searches) {
      search.join();
    }

    assertThat(atOnce).isEqualTo(2);
    assertThat(pages).hasValue(24);
  }

  private VerdictFinder.Outcome find(Set<VerdictId> ids) {
    while (true) {
      try {
        return finder.find(ids);
      } catch (HttpFailure unfinished) {
        assertThat(unfinished).hasMessageContaining("still searching");
        assertThat(++refusals).isLessThan(100);
      }
    }
  }
}
