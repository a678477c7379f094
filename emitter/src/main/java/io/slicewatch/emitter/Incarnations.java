package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.LaneSession;
import io.slicewatch.emitter.sender.Totals;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The source that an emitter writes to. An incarnation cannot change its declarations, so a bridge
 * that may relay any type pauses at the first event of a new one, and goes on as its own successor.
 * Every other emitter has one incarnation.
 */
final class Incarnations {
  /** Each has a spool until the cluster has answered for it. */
  private static final int MOST_UNFINISHED = 256;

  private final CompletableFuture<Long> welcomed = new CompletableFuture<>();
  private final CompletableFuture<Totals> ended = new CompletableFuture<>();
  private final List<Recorder> unfinished = new ArrayList<>();
  private volatile Recorder current;
  private volatile boolean isCrowded;
  private Totals finished = new Totals(0, 0, 0);

  /** The current incarnation's, or null if there can be no other. */
  private @Nullable SourcePlan plan;

  private boolean isEnding;

  Incarnations(Recorder first, @Nullable SourcePlan plan) {
    this.current = first;
    this.plan = plan;
    follow(first);
  }

  private void follow(Recorder recorder) {
    if (plan != null) {
      recorder.onUndeclared(this::recordNewType);
    }
    LaneSession session = recorder.session();
    CompletableFuture<?> unused = session.welcomed().thenAccept(welcomed::complete);
    unused =
        session.welcomed().whenComplete((ns, failure) -> pass(recorder, ns, failure, welcomed));
    unused = session.ended().whenComplete((all, failure) -> pass(recorder, all, failure, ended));
  }

  private <T> void pass(
      Recorder from, T value, @Nullable Throwable failure, CompletableFuture<T> to) {
    if (from.equals(current)) {
      boolean unused = failure == null ? to.complete(value) : to.completeExceptionally(failure);
    }
  }

  Recorder current() {
    return current;
  }

  /** Completes when the cluster has heard of any. */
  CompletableFuture<Long> welcomed() {
    return welcomed;
  }

  /** Completes when the last has ended. */
  CompletableFuture<Totals> ended() {
    return ended;
  }

  boolean hasRoom() {
    return !isCrowded && current.session().ring().hasRoom();
  }

  /** Closes the source. Only the first call decides whether a successor is waited for. */
  CompletableFuture<Totals> close(boolean forGood) {
    synchronized (this) {
      if (!isEnding && forGood) {
        current.session().expectNoSuccessor();
      }
      isEnding = true;
    }
    return current.close();
  }

  /** What the cluster has answered for, of all incarnations. Strays count as dropped. */
  synchronized Totals totals() {
    return unfinished.stream()
        .map(Recorder::totals)
        .reduce(current.totals(), Totals::plus)
        .plus(finished);
  }

  private synchronized EmitStatus recordNewType(Event event, boolean lost) {
    Recorder last = current;
    if (!last.declares(event.values.type())) {
      SourcePlan wider =
          plan == null || isEnding || isCrowded || ended.isDone()
              ? null
              : plan.with(event.values.type());
      if (wider == null) {
        return EmitStatus.UNDECLARED;
      }
      succeed(last, wider);
      long lastNs = last.session().clock().tag();
      if (event.ownNs >= lastNs) {
        event.after(RecentTags.OF_PROCESS.remember(lastNs, last.session().clock().giver()));
      }
    }
    return current.record(event, lost);
  }

  private void succeed(Recorder last, SourcePlan wider) {
    Recorder next = wider.newRecorder();
    next.session().clock().promise(last.session().clock().ownFloorNs());
    plan = wider;
    follow(next);
    last.onceClosed((event, lost) -> current.record(event, lost));
    unfinished.add(last);
    isCrowded = unfinished.size() >= MOST_UNFINISHED;
    current = next;
    // Until the pause is in the lane's log, the successor's events could overtake the last ones.
    CompletableFuture<?> unused =
        last.close()
            .whenComplete((totals, failure) -> {
              finish(last);
              wider.sender().start(next.session());
            });
  }

  private synchronized void finish(Recorder recorder) {
    unfinished.remove(recorder);
    finished = finished.plus(recorder.totals());
    isCrowded = false;
  }
}
