package io.slicewatch.emitter.sender;

import io.slicewatch.emitter.spool.Ring;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.emitter.spool.Visits;
import io.slicewatch.wire.ClockReading;
import io.slicewatch.wire.DataFrame;
import io.slicewatch.wire.DataFrame.Asks;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.WireException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One source's conversation with its lane, over however many connections it takes: hello, then a
 * frame each tick, then close. An {@link OtherVisit} takes it to another lane. The public methods
 * are for any thread, and the rest run on the sender's.
 */
public final class LaneSession extends HandleOwner {
  private static final long MAX_PAUSE_NS = 2_000_000_000;
  private static final long HELLO_RETRY_NS = 500_000_000;
  private static final int MAX_UNACKNOWLEDGED_BYTES = 16 << 20;
  private static final String BACKPRESSURE = "the cluster is applying backpressure";

  /** A tick makes do with a reading this old. The records since then go with the next tick. */
  private static final long RECENT_READING_NS = 25_000_000;

  /** A lane takes a source to be waiting for credit for 2 s after it has said so. */
  private static final long REPEATS_WITHIN_NS = 1_450_000_000;

  /** A source that waits for credit says so more often than this. */
  private static final long STILL_WAITS_NS = 2_000_000_000;

  private final Sender sender;
  private final Spool spool;
  private final SourceClock clock;
  private final @Nullable Ring ring;
  private final Outbox outbox;

  private final boolean sharesConnection;
  private final Flushes flushes;
  private final UnheardPredecessor predecessor;
  private final AckRequests ackRequests;
  private final CompletableFuture<Long> welcomed = new CompletableFuture<>();
  private final CompletableFuture<Totals> ended = new CompletableFuture<>();
  private volatile Totals totals = new Totals(0, 0, 0);
  private volatile @Nullable Long progressedNs;
  private volatile String problem = "";
  private volatile @Nullable List<?> complaint;
  private volatile BooleanSupplier givesWay = () -> false;

  private @Nullable OtherVisit other;
  private long refusedByEarlierLanes;
  private boolean wantsToClose;
  private long pausedUntilNs;
  private long answeredNs;
  private long saidOutOfCreditNs;
  private int rejectedBy;
  private boolean hasUnreportedJump;
  private boolean owesFrame;
  private boolean awaitsReading;
  private long wantsConfirmedNs = Long.MIN_VALUE;

  /** For an adopted spool that has lost records which the lane has: how many the lane has. */
  private long lostUpToSequence = -1;

  LaneSession(Sender sender, Spool spool, SourceClock clock, @Nullable Ring ring, boolean shares) {
    this.sender = sender;
    this.spool = spool;
    this.clock = clock;
    this.ring = ring;
    this.outbox = new Outbox(spool, clock, sender.clusterTime(), ring);
    this.ackRequests = new AckRequests(sender, outbox);
    this.flushes = new Flushes(outbox);
    this.predecessor = new UnheardPredecessor(sender.platform(), spool, ring == null);
    this.sharesConnection = shares;
    this.wantsToClose = ring == null;
    this.pausedUntilNs = sender.nowNs();
    this.answeredNs = sender.nowNs();
    this.saidOutOfCreditNs = answeredNs - STILL_WAITS_NS;
  }

  public SourceClock clock() {
    return clock;
  }

  /** Returns null unless this is a live source with its own times. */
  public @Nullable RefusedTimes refusedTimes() {
    return outbox.refusedTimes();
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

  /** Returns for how long it has come no nearer to a lane. Until it has started, that is 0. */
  public long stalledNs() {
    Long sinceNs = progressedNs;
    return sinceNs == null ? 0 : sender.nowNs() - sinceNs;
  }

  @Override
  void progressed() {
    progressedNs = sender.nowNs();
  }

  /** Has the sender log a warning on behalf of a writer, which must not even join the words. */
  public void complain(List<?> words) {
    complaint = words;
  }

  public boolean hasComplaint() {
    return complaint != null;
  }

  /** Sends no event and no promise while a condition holds, which the sender's thread tests. */
  public void giveWayWhile(BooleanSupplier condition) {
    givesWay = condition;
  }

  /** Makes the end of a bridge final. Without this it only pauses. */
  public void expectNoSuccessor() {
    if (!ended.isDone()) {
      spool.closeForGood();
    }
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
      if (other != null && welcomed.isDone()) {
        other.part();
      }
      if (state == State.APART && outbox.isUnheardOf()) {
        end(null);
      } else {
        send(false);
      }
    });
    return ended;
  }

  /** Returns the last lane that would not take this source, or 0. */
  int rejectedBy() {
    return rejectedBy;
  }

  public Spool spool() {
    return spool;
  }

  /** Returns how long it is since its lane last answered, on the sender's thread. */
  public long unansweredNs() {
    return ended.isDone() ? 0 : sender.nowNs() - answeredNs;
  }

  /** Stops sending an adopted spool, and leaves it whole for another adopter. */
  public void abandon() {
    if (!ended.isDone()) {
      state = State.CLOSED;
      disconnect();
      sender.forget(this);
      ended.cancel(false);
    }
  }

  /** Joins the lanes that its spool names. */
  void connect() {
    Visits visits = spool.visits();
    sender.connectionTo(visits.lane(), sharesConnection).add(this);
    if (visits.otherLane() != Spool.NO_LANE) {
      visitOtherLane(false);
    } else if (ring != null && outbox.needsReadings() && !spool.kind().hasHomeLane()) {
      new SecondChoice(sender, this, outbox, this::approach).lookSoon();
    }
  }

  private void visitOtherLane(boolean arriving) {
    other = new OtherVisit(sender, this, outbox, arriving);
    sender.connectionTo(spool.visits().otherLane(), sharesConnection).add(other);
  }

  /** Leaves both of its lanes' connections. */
  void disconnect() {
    detach();
    if (other != null) {
      other.detach();
      other = null;
    }
  }

  /** Drops whatever an error may have left half done. Returns whether it needs its lane again. */
  boolean startOver() {
    disconnect();
    awaitsReading = false;
    if (state == State.CLOSED && spool.visits().otherLane() == Spool.NO_LANE) {
      end(null);
      return false;
    }
    state = State.APART;
    return true;
  }

  /** Finishes a move if it can, and sends what is due either way. */
  void moveOn(boolean tick) {
    if (other != null && other.swapIfDue()) {
      refusedByEarlierLanes = totals.refused();
    }
    send(tick);
  }

  void parted() {
    other = null;
    if (state == State.CLOSED) {
      end(null);
    }
  }

  @Override
  void disconnected(String reason) {
    super.disconnected(reason);
    problem = reason;
  }

  void settleClock() {
    outbox.settleClock();
  }

  @Override
  void tend() {
    List<?> words = complaint;
    if (words != null) {
      complaint = null;
      warn(words.stream().map(String::valueOf).collect(Collectors.joining(" ")));
    }
    if (ring != null) {
      ring.finishForWriters();
      ring.touchAhead();
    }
    outbox.tend();
  }

  void hurry() {
    if (ring != null && ring.isFilling()) {
      send(false);
    }
  }

  @Override
  void send(boolean tick) {
    LaneConnection lane = connection;
    if (lane == null || !lane.isOpen()) {
      return;
    }
    if (state == State.APART && !isPaused() && !predecessor.isAwaited()) {
      outbox.rewind(0);
      lane.ask(
          outbox.hello(sender.nowNs(), handle, spool.visits().number(), outbox.nextSequence()));
      state = State.GREETING;
    } else if (state == State.OPEN
        && wantsToClose
        && (lostUpToSequence >= 0 || outbox.isDrained())) {
      long end = Math.max(outbox.nextSequence(), lostUpToSequence);
      Request.Ending ending = outbox.ending(lostUpToSequence >= 0 || hasUnreportedJump);
      lane.ask(new Request.Close(sender.nowNs(), handle, end, ending));
      state = State.CLOSING;
    } else if (state == State.OPEN) {
      sendOrAwaitReading(lane, tick);
    }
  }

  /**
   * Records are sealed by a reading that follows them, so a tick's frame waits for one, unless it
   * can be tentative. If none has come by the next tick, the frame goes without those records.
   */
  private void sendOrAwaitReading(LaneConnection lane, boolean tick) {
    long nowNs = sender.nowNs();
    if (tick && hasNothingNew(lane, nowNs)) {
      return;
    }
    if (tick && !owesFrame && needsReading(lane, nowNs)) {
      if (!sendTentatively(lane, nowNs)) {
        owesFrame = true;
        awaitReading(isAwaited() ? nowNs : nowNs - RECENT_READING_NS);
      }
      return;
    }
    boolean wasOutOfCredit = nowNs - saidOutOfCreditNs < STILL_WAITS_NS;
    sendFrames(lane, tick && !(owesFrame && lane.isBehindWithAnswers()));
    if (isAwaited() && outbox.hasUnsent() && !outbox.hasSendable()) {
      awaitReading(nowNs);
    } else if (!tick && wasOutOfCredit && holdsUpRound(lane, nowNs)) {
      owesFrame = true;
      awaitReading(nowNs - RECENT_READING_NS);
    }
  }

  /**
   * Whether it has credit left for a backlog, but needs a reading to use it or to promise more. The
   * lane's next round would wait for that, and so must not wait for a tick too.
   */
  private boolean holdsUpRound(LaneConnection lane, long nowNs) {
    return !owesFrame
        && !lane.isCongested()
        && !outbox.isOutOfCredit(lane.creditNs())
        && needsReading(lane, nowNs);
  }

  /** A backlog's rounds of credit each take a frame, and the tick's would only repeat the last. */
  private boolean hasNothingNew(LaneConnection lane, long nowNs) {
    return lane.offersCredit()
        && nowNs + lane.periodNs() - saidOutOfCreditNs < REPEATS_WITHIN_NS
        && !isAwaited()
        && outbox.isOutOfCredit(lane.creditNs());
  }

  /** Spares a crowded lane the question for the time. Returns whether that took every record. */
  private boolean sendTentatively(LaneConnection lane, long nowNs) {
    boolean isFree = budgetBytes() > 0 && !lane.isCongested() && !givesWay.getAsBoolean();
    if (!lane.isCrowded()
        || !isFree
        || isAwaited()
        || !outbox.canBeTentative(nowNs, lane.creditNs(), lane.isSlow())) {
      return false;
    }
    sendFrame(lane, true);
    return outbox.hasSentUpTo(nowNs) || outbox.isOutOfCredit(lane.creditNs());
  }

  private boolean needsReading(LaneConnection lane, long nowNs) {
    ClusterTime time = sender.clusterTime();
    return outbox.needsReadings()
        && ((outbox.hasUnsent() && budgetBytes() > 0 && !outbox.isOutOfCredit(lane.creditNs()))
            ? isAwaited() || !time.history().confirms(nowNs - RECENT_READING_NS)
            : ring != null && !time.isFreshAt(nowNs, false));
  }

  private void awaitReading(long monotonicNs) {
    wantsConfirmedNs = Math.max(wantsConfirmedNs, monotonicNs);
    if (awaitsReading) {
      askTime();
    } else {
      awaitsReading = true;
      sender.readings().await(this, monotonicNs);
    }
  }

  /** Asks its lane for the time, and returns whether it could. */
  boolean askTime() {
    return state == State.OPEN && connection != null && connection.askTime();
  }

  /** A reading that it waited for has come. */
  void confirmed() {
    awaitsReading = false;
    if (state == State.OPEN && connection != null) {
      // A lane with a backlog waits for the promise, even if a tick has taken the frame that was
      // owed.
      sendFrames(connection, owesFrame || connection.creditNs() != Reply.Credit.UNLIMITED);
      if (!sender.clusterTime().history().confirms(wantsConfirmedNs)) {
        awaitReading(wantsConfirmedNs);
      }
    }
  }

  private void sendFrames(LaneConnection lane, boolean atLeastOne) {
    boolean owes = atLeastOne;
    owesFrame &= !atLeastOne;
    while (!lane.isCongested() && (owes || canSend(lane)) && !givesWay.getAsBoolean()) {
      sendFrame(lane, false);
      owes = false;
    }
    if (state == State.OPEN && outbox.needsHello() && !isPaused()) {
      state = State.APART;
      send(false);
    }
  }

  private boolean canSend(LaneConnection lane) {
    return budgetBytes() > 0 && outbox.hasSendable() && !outbox.isOutOfCredit(lane.creditNs());
  }

  /** Reports a stretch in which its clock or the cluster's jumped, as a gap. */
  void clockJumped(long earliestNs, long latestNs) {
    boolean ownTimes = spool.source().ownTimes();
    if (ring == null
        || clock.isProvisional()
        || !(ownTimes ? clock.takeDroppedFuture() : outbox.needsReadings())) {
      return;
    }
    warn("its clock or the cluster's has jumped, which makes a gap");
    Ring.Outcome outcome = outbox.appendJump(ring, earliestNs, latestNs, welcomed.getNow(0L));
    // Stamped events need no record of the jump, since their own bounds cover it.
    hasUnreportedJump |= ownTimes && outcome == Ring.Outcome.CLOSED;
  }

  private boolean isPaused() {
    return sender.nowNs() - pausedUntilNs < 0;
  }

  private int budgetBytes() {
    boolean waits = isPaused() || (other != null && other.takesTheRest());
    long roomBytes = MAX_UNACKNOWLEDGED_BYTES - outbox.bytesInFlight();
    return waits ? 0 : (int) Math.min(Outbox.BLOCK_BYTES, roomBytes);
  }

  private void sendFrame(LaneConnection lane, boolean isTentative) {
    byte[] bytes = sender.scratch();
    long first = outbox.nextSequence();
    DataFrame frame = sender.frame().begin(bytes, 0, sender.nowNs(), handle, first);
    int blockEnd = outbox.writeBlock(frame, bytes, budgetBytes(), lane.creditNs(), isTentative);
    boolean outOfCredit = outbox.isOutOfCredit(lane.creditNs());
    if (outOfCredit) {
      outbox.heldBack();
      saidOutOfCreditNs = sender.nowNs();
    }
    problem = outOfCredit || isPaused() ? BACKPRESSURE : "";
    Asks asks = ackRequests.next(isAwaited() || isHalfUnacknowledged(), lane);
    int count = (int) (outbox.nextSequence() - first);
    int end = frame.finish(blockEnd, count, outbox.promiseNs(isTentative), asks, outOfCredit);
    lane.send(bytes, end, asks != Asks.NOTHING);
  }

  private boolean isHalfUnacknowledged() {
    return outbox.bytesInFlight() >= MAX_UNACKNOWLEDGED_BYTES / 2;
  }

  /**
   * Returns whether something waits for the next acknowledgement. A close does not, while some of
   * its records wait for credit, but an adopter gives up without frequent answers.
   */
  private boolean isAwaited() {
    return (wantsToClose && (ring == null || !isOutOfCredit()))
        || !flushes.isEmpty()
        || (other != null && other.isArriving())
        || (ring != null && (ring.isFilling() || ring.isResting()));
  }

  private boolean isOutOfCredit() {
    return connection != null && outbox.isOutOfCredit(connection.creditNs());
  }

  private void startFlush(CompletableFuture<Totals> done) {
    if (ended.isDone()) {
      CompletableFuture<?> unused =
          ended.handle((last, failure) ->
              failure == null ? done.complete(last) : done.completeExceptionally(failure));
      return;
    }
    flushes.add(done);
    flushes.completeAcknowledged(totals);
    send(true);
  }

  @Override
  void receive(Reply.ToSource reply) {
    if (reply instanceof Reply.Ack ack && state == State.OPEN) {
      onAck(ack);
    } else if (reply instanceof Reply.Welcome welcome && state == State.GREETING) {
      onWelcome(welcome);
    } else if (reply instanceof Reply.Backpressure backpressure && state == State.OPEN) {
      onBackpressure(backpressure);
    } else if (reply instanceof Reply.SendAgain again
        && state == State.OPEN
        && connection != null) {
      sendAgain(connection, again.fromSequence());
    } else if (reply instanceof Reply.Move move && state == State.OPEN) {
      onMove(move.lane());
    } else if (reply instanceof Reply.Move move && state == State.GREETING) {
      onRedirect(move.lane());
    } else if (reply instanceof Reply.Refused refused) {
      warn("the cluster refused events as " + refused.reason() + ", which makes a gap");
    } else if (reply instanceof Reply.Rejected rejected) {
      onRejected(rejected);
    } else if (reply instanceof Reply.Closed && state == State.CLOSING) {
      state = State.CLOSED;
      detach();
      if (other == null) {
        end(null);
      }
    }
  }

  /**
   * An adopter never moves, since it cannot know what was sent before it. A move to its own lane
   * only brings a newer directory.
   */
  private void onMove(int lane) {
    if (!wantsToClose) {
      approach(lane);
    }
  }

  private void approach(int lane) {
    if (other == null && lane != spool.lane() && lane <= Visits.MAX_LANE) {
      spool.setVisits(spool.visits().approaching(lane));
      visitOtherLane(true);
    }
  }

  /** The lane that it tried has not opened this bridge, and names the one that will. */
  private void onRedirect(int lane) {
    if (spool.kind().hasHomeLane() && lane != spool.lane() && lane <= Visits.MAX_LANE) {
      disconnect();
      spool.bind(sender.clusterId(), lane);
      connect();
      progressed();
    }
  }

  private void onWelcome(Reply.Welcome welcome) {
    state = State.OPEN;
    problem = "";
    owesFrame = false;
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
    ackRequests.start();
    if (welcomed.complete(welcome.floorNs()) && other != null) {
      other.part();
    }
    send(true);
  }

  private void onAck(Reply.Ack ack) {
    boolean wasWaiting = isHalfUnacknowledged();
    acknowledge(ack.nextSequence(), ack.refusedCount());
    if (ack.clock().equals(ClockReading.NONE)
        || (connection != null && connection.answersSeldom())) {
      ackRequests.cameUnasked();
    }
    if (isAwaited() || wasWaiting) {
      moveOn(false);
    }
  }

  private void acknowledge(long nextSequence, long refusedCount) {
    answeredNs = sender.nowNs();
    outbox.acknowledge(nextSequence, !flushes.isEmpty());
    long refused = Math.max(refusedByEarlierLanes + refusedCount, totals.refused());
    long accepted = Math.max(0, outbox.acknowledgedEvents() - refused);
    totals = new Totals(accepted, outbox.drops(), refused);
    flushes.completeAcknowledged(totals);
  }

  private void onBackpressure(Reply.Backpressure backpressure) {
    problem = BACKPRESSURE;
    outbox.rewind(backpressure.fromSequence());
    outbox.heldBack();
    ackRequests.rewind();
    long delayNs = Math.min(backpressure.delayNs(), MAX_PAUSE_NS);
    pausedUntilNs = sender.nowNs() + delayNs;
    sender.schedule(delayNs, () -> send(false));
  }

  private void sendAgain(LaneConnection lane, long fromSequence) {
    outbox.rewind(fromSequence);
    ackRequests.passedOver(fromSequence);
    sendFrames(lane, true);
    if (outbox.isResending() && !outbox.hasSendable()) {
      awaitReading(sender.nowNs());
    }
  }

  private void onRejected(Reply.Rejected rejected) {
    if (rejected.reason() == Reply.Rejection.INVALID && spool.hasAddedTypes()) {
      // A cluster below level 2 says this, and will take the events once it is upgraded.
      String advice = ". Finalize the cluster's upgrade, or declare every type";
      rejected = new Reply.Rejected(handle, Reply.Rejection.BUSY, rejected.message() + advice);
    }
    if (rejected.reason() == Reply.Rejection.BUSY && !rejected.message().equals(problem)) {
      warn("it is not let in: " + rejected.message());
    }
    disconnected(rejected.message());
    pausedUntilNs = sender.nowNs() + HELLO_RETRY_NS;
    if (rejected.reason() == Reply.Rejection.INVALID) {
      warn("the cluster will not take it: " + rejected.message());
      end(new IllegalStateException(rejected.message()));
    } else if (rejected.reason() == Reply.Rejection.NO_NEW_SOURCES && other != null) {
      // Picking again would forget that lane, which would wait for it for ever.
      other.part();
    } else if (rejected.reason() == Reply.Rejection.NO_NEW_SOURCES) {
      pausedUntilNs = sender.nowNs();
      rejectedBy = spool.lane();
      sender.pickAnotherLane(this);
    } else {
      turnedAway().complete(null);
    }
  }

  private void end(@Nullable Exception failure) {
    state = State.CLOSED;
    totals = new Totals(totals.accepted(), outbox.drops(), totals.refused());
    if (ring != null) {
      ring.close();
    }
    tend();
    disconnect();
    spool.delete();
    welcomed.completeExceptionally(
        failure == null ? new IllegalStateException("the emitter was closed") : failure);
    flushes.add(ended);
    flushes.completeAll(totals, failure);
    sender.forget(this);
  }

  private void warn(String message) {
    sender.warn("source \"" + spool.source().name() + "\": " + message);
  }
}
