package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Ring;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.WireException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One source's conversation with its lane, over however many connections it takes: hello, then a
 * frame each tick, then close. The public methods are for any thread, and the rest run on the
 * sender's.
 */
public final class Session {
  private static final long ACK_INTERVAL_NS = 900_000_000;
  private static final long MAX_PAUSE_NS = 2_000_000_000;
  private static final long HELLO_RETRY_NS = 500_000_000;

  private enum State {
    APART,
    GREETING,
    OPEN,
    CLOSING,
    ENDED
  }

  private record Flush(long mark, CompletableFuture<Totals> done) {}

  private final Sender sender;
  private final Spool spool;
  private final SourceClock clock;
  private final @Nullable Ring ring;
  private final Outbox outbox;
  private final SendWindow window = new SendWindow();
  private final boolean sharesConnection;
  private final Deque<Flush> flushes = new ArrayDeque<>(1);
  private final CompletableFuture<Long> welcomed = new CompletableFuture<>();
  private final CompletableFuture<Totals> ended = new CompletableFuture<>();
  private volatile Totals totals = new Totals(0, 0, 0);
  private volatile String problem = "";
  private volatile @Nullable List<?> complaint;

  private State state = State.APART;
  private @Nullable LaneConnection connection;
  private int handle;
  private boolean wantsToClose;
  private long pausedUntilNs;
  private long answeredNs;
  private long ackAskedNs;
  private long ackAskedSequence;

  /** For an adopted spool that has lost records which the lane has: how many the lane has. */
  private long lostUpToSequence = -1;

  Session(Sender sender, Spool spool, SourceClock clock, @Nullable Ring ring, boolean shares) {
    this.sender = sender;
    this.spool = spool;
    this.clock = clock;
    this.ring = ring;
    this.outbox = new Outbox(spool, clock, ring);
    this.sharesConnection = shares;
    this.wantsToClose = ring == null;
    this.pausedUntilNs = sender.nowNs();
    this.answeredNs = sender.nowNs();
  }

  public SourceClock clock() {
    return clock;
  }

  /** Returns where events are written. An adopted source has no such place. */
  public Ring ring() {
    if (ring == null) {
      throw new IllegalStateException("an adopted source takes no events");
    }
    return ring;
  }

  /** Completes with the lane's floor when the cluster first welcomes the source. */
  public CompletableFuture<Long> welcomed() {
    return welcomed;
  }

  /** Completes when the cluster has closed the source. */
  public CompletableFuture<Totals> ended() {
    return ended;
  }

  public Totals totals() {
    return totals;
  }

  /** Returns what keeps events from being accepted at the moment, or an empty string. */
  public String problem() {
    return problem.isEmpty() && !welcomed.isDone() ? sender.problem() : problem;
  }

  /** Has the sender log a warning on behalf of a writer, which must not even join the words. */
  public void complain(List<?> words) {
    complaint = words;
  }

  public boolean hasComplaint() {
    return complaint != null;
  }

  /** Completes when everything emitted before this call is acknowledged. */
  public CompletableFuture<Totals> flush() {
    CompletableFuture<Totals> done = new CompletableFuture<>();
    sender.execute(() -> startFlush(done));
    return done;
  }

  /** Takes no more events, and closes the source once the rest are acknowledged. */
  public CompletableFuture<Totals> close() {
    ring().close();
    sender.execute(() -> {
      wantsToClose = true;
      if (state == State.APART && isUnheardOf()) {
        end(null);
      } else {
        send(false);
      }
    });
    return ended;
  }

  Spool spool() {
    return spool;
  }

  boolean sharesConnection() {
    return sharesConnection;
  }

  /** Returns how long it is since its lane last answered, on the sender's thread. */
  public long unansweredNs() {
    return state == State.ENDED ? 0 : sender.nowNs() - answeredNs;
  }

  /** Stops sending an adopted spool, and leaves it whole for another adopter. */
  public void abandon() {
    if (state != State.ENDED) {
      state = State.ENDED;
      detach();
      sender.forget(this);
      ended.cancel(false);
    }
  }

  void attach(LaneConnection newConnection, int newHandle) {
    connection = newConnection;
    handle = newHandle;
    state = State.APART;
  }

  /** Leaves its connection, in order to pick a lane again or because it has ended. */
  void detach() {
    if (connection != null) {
      connection.remove(handle);
      connection = null;
    }
  }

  void disconnected(String reason) {
    state = State.APART;
    problem = reason;
  }

  void settleClock() {
    outbox.settleClock();
  }

  /** Does the upkeep that is due whether or not there is a connection. */
  void tend() {
    List<?> words = complaint;
    if (words != null) {
      complaint = null;
      warn(words.stream().map(String::valueOf).collect(Collectors.joining(" ")));
    }
    if (ring != null) {
      ring.touchAhead();
    }
  }

  void hurry() {
    if (ring != null && ring.isFilling()) {
      send(false);
    }
  }

  /** Sends what is due. On a tick that is at least a promise. */
  void send(boolean tick) {
    LaneConnection lane = connection;
    if (lane == null || !lane.isOpen()) {
      return;
    }
    if (state == State.APART && !isPaused()) {
      outbox.rewind(0);
      long first = outbox.nextSequence();
      long earliestNs = outbox.promiseNs() + 1;
      lane.ask(new Request.Hello(sender.nowNs(), handle, spool.source(), first, earliestNs));
      state = State.GREETING;
    } else if (state == State.OPEN && wantsToClose && isFinished()) {
      long end = Math.max(outbox.nextSequence(), lostUpToSequence);
      lane.ask(new Request.Close(sender.nowNs(), handle, end, ending()));
      state = State.CLOSING;
    } else if (state == State.OPEN) {
      boolean owesFrame = tick;
      while (!lane.isCongested() && (owesFrame || (budgetBytes() > 0 && outbox.hasUnsent()))) {
        sendFrame(lane);
        owesFrame = false;
      }
    }
  }

  /** Returns whether the source has emitted nothing, and no lane can know of it. */
  private boolean isUnheardOf() {
    return spool.lane() == Spool.NO_LANE && outbox.isDrained() && !outbox.isBlind();
  }

  private boolean isFinished() {
    return lostUpToSequence >= 0 || outbox.isDrained();
  }

  private Request.Ending ending() {
    if (lostUpToSequence >= 0 || outbox.isBlind()) {
      return Request.Ending.UNKNOWN_TAIL;
    }
    return ring == null ? Request.Ending.ADOPTED : Request.Ending.CLEAN;
  }

  private boolean isPaused() {
    return sender.nowNs() - pausedUntilNs < 0;
  }

  private int budgetBytes() {
    return isPaused() ? 0 : window.nextBlockBytes(outbox.bytesInFlight());
  }

  private void sendFrame(LaneConnection lane) {
    byte[] bytes = sender.scratch();
    long nowNs = sender.nowNs();
    long first = outbox.nextSequence();
    DataFrame frame = sender.frame().begin(bytes, 0, nowNs, handle, first);
    int blockEnd = outbox.writeBlock(bytes, frame.blockOffset(), budgetBytes());
    boolean urgent =
        wantsToClose
            || !flushes.isEmpty()
            || window.isHalfUsed(outbox.bytesInFlight())
            || (ring != null && ring.isFilling());
    boolean wantsAck =
        (urgent && outbox.nextSequence() > ackAskedSequence)
            || nowNs - ackAskedNs >= ACK_INTERVAL_NS;
    if (wantsAck) {
      ackAskedNs = nowNs;
      ackAskedSequence = outbox.nextSequence();
    }
    int count = (int) (outbox.nextSequence() - first);
    lane.send(bytes, frame.finish(blockEnd, count, outbox.promiseNs(), wantsAck), wantsAck);
  }

  private void startFlush(CompletableFuture<Totals> done) {
    if (state == State.ENDED) {
      done.complete(totals);
      return;
    }
    flushes.removeIf(flush -> flush.done().isDone());
    flushes.add(new Flush(outbox.mark(), done));
    completeFlushes();
    send(true);
  }

  private void completeFlushes() {
    while (!flushes.isEmpty() && outbox.isAcknowledged(flushes.element().mark())) {
      flushes.remove().done().complete(totals);
    }
  }

  void onWelcome(Reply.Welcome welcome) {
    if (state != State.GREETING) {
      return;
    }
    state = State.OPEN;
    problem = "";
    clock.stayAbove(welcome.floorNs());
    if (welcome.nextSequence() < outbox.acknowledgedSequence()) {
      warn("its lane no longer has events that it acknowledged");
    }
    try {
      acknowledge(welcome.nextSequence(), welcome.refusedCount());
    } catch (WireException e) {
      if (ring != null) {
        throw e;
      }
      lostUpToSequence = welcome.nextSequence();
    }
    // Spreads the acknowledgements of sources that connected together.
    ackAskedNs = sender.nowNs() - sender.randomBelow(ACK_INTERVAL_NS);
    ackAskedSequence = outbox.acknowledgedSequence();
    welcomed.complete(welcome.floorNs());
    ackAskedNs -= outbox.hasUnsent() ? ACK_INTERVAL_NS : 0;
    send(true);
  }

  void onAck(Reply.Ack ack) {
    if (state != State.OPEN) {
      return;
    }
    if (ack.nextSequence() > outbox.acknowledgedSequence() && !isPaused()) {
      window.grow();
      problem = "";
    }
    acknowledge(ack.nextSequence(), ack.refusedCount());
    if (wantsToClose
        || !flushes.isEmpty()
        || window.canGrow()
        || (ring != null && ring.isFilling())) {
      send(false);
    }
  }

  private void acknowledge(long nextSequence, long refusedCount) {
    answeredNs = sender.nowNs();
    outbox.acknowledge(nextSequence);
    long refused = Math.max(refusedCount, totals.refused());
    long accepted = Math.max(0, outbox.acknowledgedEvents() - refused);
    totals = new Totals(accepted, outbox.drops(), refused);
    completeFlushes();
  }

  void onBackpressure(Reply.Backpressure backpressure) {
    if (state != State.OPEN) {
      return;
    }
    problem = "the cluster is applying backpressure";
    window.shrink(outbox.bytesInFlight());
    outbox.rewind(backpressure.fromSequence());
    ackAskedSequence = outbox.acknowledgedSequence();
    long delayNs = Math.min(backpressure.delayNs(), MAX_PAUSE_NS);
    pausedUntilNs = sender.nowNs() + delayNs;
    sender.schedule(delayNs, () -> send(false));
  }

  void onRefused(Reply.Refused refused) {
    warn("the cluster refused events as " + refused.reason() + ", which makes a gap");
  }

  void onRejected(Reply.Rejected rejected) {
    disconnected(rejected.message());
    pausedUntilNs = sender.nowNs() + HELLO_RETRY_NS;
    if (rejected.reason() == Reply.Rejection.INVALID) {
      warn("the cluster will not take it: " + rejected.message());
      end(new IllegalStateException(rejected.message()));
    } else if (rejected.reason() == Reply.Rejection.NO_NEW_SOURCES) {
      pausedUntilNs = sender.nowNs();
      sender.pickAnotherLane(this);
    }
  }

  void onClosed() {
    if (state == State.CLOSING) {
      end(null);
    }
  }

  private void end(@Nullable Exception failure) {
    state = State.ENDED;
    totals = new Totals(totals.accepted(), outbox.drops(), totals.refused());
    if (ring != null) {
      ring.close();
    }
    tend();
    detach();
    sender.forget(this);
    spool.delete();
    welcomed.completeExceptionally(
        failure == null ? new IllegalStateException("the emitter was closed") : failure);
    flushes.forEach(flush -> settle(flush.done(), failure));
    settle(ended, failure);
  }

  private void settle(CompletableFuture<Totals> future, @Nullable Throwable failure) {
    if (failure == null) {
      future.complete(totals);
    } else {
      future.completeExceptionally(failure);
    }
  }

  private void warn(String message) {
    sender.warn("source \"" + spool.source().name() + "\": " + message);
  }
}
