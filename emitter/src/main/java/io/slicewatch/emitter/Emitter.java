package io.slicewatch.emitter;

import io.slicewatch.emitter.sender.LaneSession;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.sender.Totals;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One source of events. Create one for each service instance, and share it between threads.
 *
 * <pre>{@code
 * EventType hold = EventType.named("hold").key("account").key("hold").integer("amount");
 *
 * try (Emitter emitter = Emitter.builder("auth-17").cluster("localhost:7400").declare(hold).connect()) {
 *   emitter.event(hold).set("account", "a1").set("hold", "h1").set("amount", 1200).emit();
 * }
 * }</pre>
 *
 * <p>Emitting copies the event into a spool in shared memory, and does not block, throw or
 * allocate. A background thread sends it, through any failure of the cluster, until it is
 * acknowledged. If the process is killed, another on its host sends the rest.
 */
public final class Emitter implements AutoCloseable {
  private static final Duration CLOSE_WAIT = Duration.ofSeconds(5);
  private static final Duration ROOM_POLL = Duration.ofMillis(20);
  private static final List<String> WILD_PROMISE =
      List.of("it ignored a promise that is over 1 s ahead of the cluster");

  private final Sender sender;
  private final LaneSession session;
  private final Recorder recorder;
  private final boolean ownTimes;
  private final AtomicBoolean isEnding = new AtomicBoolean();

  /** For each thread, since one must not use up the news of another's gap. */
  private final ThreadLocal<AtomicLong> reportedGaps = ThreadLocal.withInitial(AtomicLong::new);

  Emitter(Sender sender, LaneSession session, Recorder recorder, boolean ownTimes) {
    this.sender = sender;
    this.session = session;
    this.recorder = recorder;
    this.ownTimes = ownTimes;
  }

  /**
   * Starts to describe an emitter.
   *
   * @param source the name that evidence and {@code status} show. A restart may use it again
   */
  public static EmitterBuilder builder(String source) {
    return new EmitterBuilder(source);
  }

  /** Starts an event of a declared type. */
  public Event event(EventType type) {
    return Event.begin(recorder, type == null ? Recorder.NO_TYPE : type);
  }

  /**
   * Returns a causal tag. An event in any process that is emitted {@link Event#after} it is ordered
   * after every event that this emitter has finished emitting. To send it to another process, or to
   * keep it, use its {@linkplain CausalTag text}.
   */
  public long tag() {
    long giver = session.clock().giver();
    return RecentTags.OF_PROCESS.remember(session.clock().tag(), giver);
  }

  /** Returns a {@link #tag} as text, for a header, a message or a table. */
  public String tagAsText() {
    long giver = session.clock().giver();
    return Tags.format(new Tag(session.clock().tag(), giver));
  }

  /**
   * Returns a {@link #tag} that also follows another, for passing on a tag that was received. A tag
   * proves the order of only one source's events, so that one is kept if these need no proof.
   */
  public long tagAfter(long received) {
    if (received > 0 && session.clock().isQuietBefore(received, session.ring().activity())) {
      return received;
    }
    long own = tag();
    RecentTags recent = RecentTags.OF_PROCESS;
    return recent.timeOf(received) > recent.timeOf(own) ? received : own;
  }

  /**
   * Promises that every later event has a later time than this. With {@link
   * EmitterBuilder#ownTimes}, rules that use this source's types wait for its promises, so make one
   * at least a few times a second. An event that breaks a promise may be a gap. A promise that is
   * over 1 s ahead of the cluster is ignored.
   *
   * @throws IllegalStateException if the emitter stamps events itself
   */
  public void promise(long timeNs) {
    if (!ownTimes) {
      throw new IllegalStateException("only an emitter with ownTimes() takes promises");
    }
    if (!session.clock().promise(timeNs)) {
      session.complain(WILD_PROMISE);
    }
  }

  /**
   * Returns the cluster's time, in ns since 1970.
   *
   * @throws IllegalStateException if the cluster has never answered
   */
  public long clusterTimeNs() {
    if (!sender.clusterTime().isKnown()) {
      throw new IllegalStateException("the cluster's time is not known: " + session.problem());
    }
    return sender.clusterTime().nowNs();
  }

  /**
   * Returns whether the cluster has heard of this source, and so waits for its events. Until then
   * rules run on without it, and an alert that one of its events would have averted is withdrawn
   * only afterwards.
   */
  public boolean isWatched() {
    return session.welcomed().isDone() && !session.welcomed().isCompletedExceptionally();
  }

  /**
   * Completes once the cluster watches this source, with the time that events must be later than.
   */
  public CompletableFuture<Long> connected() {
    return session.welcomed().copy();
  }

  /** Returns whether an event emitted now would be kept, and not dropped. */
  public boolean hasRoom() {
    return session.ring().hasRoom();
  }

  /** For callers that would rather wait than drop: waits for {@link #hasRoom}, and returns it. */
  public boolean awaitRoom(Duration limit) {
    for (Duration left = limit; !hasRoom() && !left.isNegative(); left = left.minus(ROOM_POLL)) {
      if (await(session.ended(), ROOM_POLL) || Thread.currentThread().isInterrupted()) {
        break;
      }
    }
    return hasRoom();
  }

  /** Sends what has been emitted at once, and waits for the cluster to answer for it. */
  public Delivery flush(Duration limit) {
    DeliveryFuture answer = newAnswer();
    CompletableFuture<Totals> flushed = recorder.flush();
    Delivery delivery = awaitDelivery(answer, flushed, limit);
    flushed.cancel(false);
    return delivery;
  }

  /** Like {@link #flush}, with no limit. It completes on the thread that sends: do not block it. */
  public CompletableFuture<Delivery> flushAsync() {
    return answerAfter(newAnswer(), recorder.flush());
  }

  /** Closes the source as {@link #close(Duration)} does, waiting up to 5 s. */
  @Override
  public void close() {
    close(CLOSE_WAIT);
  }

  /**
   * Takes no more events, and waits for the cluster to answer for the rest and close the source. If
   * the wait ends first, that goes on in the background, or in whichever process adopts the spool.
   *
   * <p>For a bridge this says that nothing more is to come. See {@link #pause}.
   */
  public Delivery close(Duration limit) {
    return awaitDelivery(newAnswer(), end(true), limit);
  }

  /** Like {@link #close(Duration)}, with no limit. It completes on the thread that sends. */
  public CompletableFuture<Delivery> closeAsync() {
    return answerAfter(newAnswer(), end(true));
  }

  /**
   * Like {@link #close(Duration)}, but rules go on waiting for a bridge until another of its name
   * takes over. A bridge does this by itself when its process ends. A later close changes nothing.
   */
  public Delivery pause(Duration limit) {
    return awaitDelivery(newAnswer(), end(false), limit);
  }

  /** Like {@link #pause}, with no limit. It completes on the thread that sends. */
  public CompletableFuture<Delivery> pauseAsync() {
    return answerAfter(newAnswer(), end(false));
  }

  private CompletableFuture<Totals> end(boolean forGood) {
    if (isEnding.compareAndSet(false, true) && forGood) {
      session.expectNoSuccessor();
    }
    return recorder.close();
  }

  public EmitterStats stats() {
    Totals totals = session.totals();
    long errorNs = sender.clusterTime().boundNs();
    long dropped = totals.dropped() + recorder.strayCount();
    return new EmitterStats(
        totals.accepted(), dropped, totals.refused(), errorNs, session.problem());
  }

  LaneSession session() {
    return session;
  }

  Recorder recorder() {
    return recorder;
  }

  private DeliveryFuture newAnswer() {
    return new DeliveryFuture(reportedGaps.get());
  }

  private Delivery awaitDelivery(
      DeliveryFuture answer, CompletableFuture<Totals> answered, Duration limit) {
    if (!await(answered, limit)) {
      return Delivery.PENDING;
    }
    return answerAfter(answer, answered).exceptionally(refused -> Delivery.WITH_GAPS).join();
  }

  private DeliveryFuture answerAfter(DeliveryFuture answer, CompletableFuture<Totals> answered) {
    CompletableFuture<?> unused =
        answered
            .thenAccept(totals ->
                answer.answer(totals.dropped() + totals.refused() + recorder.strayCount()))
            .whenComplete((done, failure) -> {
              if (failure != null) {
                answer.completeExceptionally(failure);
              }
            });
    return answer;
  }

  /**
   * Waits for a future and returns whether it is done. An interrupt ends the wait and stays set.
   */
  static boolean await(CompletableFuture<?> future, Duration limit) {
    try {
      future.get(TimeUnit.NANOSECONDS.convert(limit), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException e) {
      return future.isDone();
    }
    return future.isDone();
  }
}
