package io.slicewatch.emitter;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The answer to one flush or close. It tells of every gap that its thread had not been told of when
 * it asked, so all open answers tell of a new gap. One that its caller gave up on has told nobody.
 */
final class DeliveryFuture extends CompletableFuture<Delivery> {
  private final AtomicLong toldGaps;
  private final long toldAtStart;
  private final AtomicBoolean isAwaited = new AtomicBoolean(true);

  /** Takes the asking thread's count of the gaps that it has been told of. */
  DeliveryFuture(AtomicLong toldGaps) {
    this.toldGaps = toldGaps;
    this.toldAtStart = toldGaps.get();
  }

  /** Completes it, given how many of all events so far are gaps. */
  void answer(long gaps) {
    if (!isDone() && isAwaited.getAndSet(false)) {
      toldGaps.accumulateAndGet(gaps, Math::max);
    }
    complete(gaps > toldAtStart ? Delivery.WITH_GAPS : Delivery.ACCEPTED);
  }

  @Override
  public Delivery get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (TimeoutException | InterruptedException gaveUp) {
      if (!isAwaited.getAndSet(false)) {
        // The answer may have come in the same moment.
        toldGaps.accumulateAndGet(toldAtStart, Math::min);
      }
      throw gaveUp;
    }
  }
}
