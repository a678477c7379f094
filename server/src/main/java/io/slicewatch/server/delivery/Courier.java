package io.slicewatch.server.delivery;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.Verdict;
import io.slicewatch.server.api.DeliveryProgress;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.api.VerdictLog;
import io.slicewatch.server.delivery.Notification.Loss;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one destination on its own thread until it is interrupted, so a slow one holds up no
 * other. Whatever is stored while a notification is on its way goes into the next, and so a storm,
 * or a receiver's outage, ends in few notifications.
 */
final class Courier implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Courier.class);

  /** For a page, and again for the backlog. The most destinations then take under half the heap. */
  static final int SHARE_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 1024, 64 << 10, 1 << 20);

  /** A share is one batch of a storm, and a round trip for each is too slow to keep up with it. */
  private static final int LARGE_PAGE_BYTES = 16 * SHARE_BYTES;

  private static final Semaphore LARGE_PAGES = new Semaphore(2);

  private static final Duration READ_WAIT = Duration.ofSeconds(1);
  private static final Duration MAX_GATHERING = Duration.ofSeconds(2);

  private static final Duration PASSING_OVER = Duration.ofMillis(300);
  private static final Duration REMIND_EVERY = Duration.ofSeconds(10);
  private static final Duration SURVEY_EVERY = Duration.ofSeconds(5);

  private final VerdictLog log;
  private final Destination destination;
  private final Supplier<Receiver> receivers;
  private final Supplier<TroubleWatch.Look> troubles;
  private final Predicate<VerdictBatch> isMuted;
  private final RefusedVerdicts refused;
  private final HeardRules heard;

  /** A courier of verdicts saves nothing until it has read this, and so knows its cursor. */
  private volatile @Nullable DeliveryProgress saved;

  private @Nullable Thread saver;

  /** Of the verdicts before this cursor, only those in {@link #refused} are still to be sent. */
  private long settled;

  private long told;

  /** The backlog knows of the verdicts that expired or were lost before this cursor. */
  private long missingUpTo;

  private @Nullable String problem;
  private @Nullable String reminderProblem;
  private @Nullable String undelivered;
  private @Nullable String putOffProblem;
  private int putOffFailures;
  private long putOffUntilNanos = System.nanoTime();
  private int failuresInARow;
  private boolean isBehind;

  Courier(
      VerdictLog log,
      Destination destination,
      RefusedVerdicts refused,
      Supplier<Receiver> receivers,
      Supplier<TroubleWatch.Look> troubles,
      Predicate<VerdictBatch> isMuted) {
    this.log = log;
    this.destination = destination;
    this.refused = refused;
    this.heard = new HeardRules(log, destination);
    this.receivers = receivers;
    this.troubles = troubles;
    this.isMuted = isMuted;
  }

  @Override
  public void run() {
    try {
      while (true) {
        serve();
        Thread.sleep(Pacing.backOff(failuresInARow));
      }
    } catch (InterruptedException stopped) {
      LOG.debug("Delivery to {} has moved or ended", destination);
      if (saver != null) {
        saver.interrupt();
      }
    }
  }

  /** Returns only after a fault. The next call starts afresh, from the saved cursor. */
  private void serve() throws InterruptedException {
    try {
      if (destination.topic() == Destination.Topic.TROUBLES) {
        carryTroubles(receivers.get());
      } else {
        Receiver receiver = receivers.get();
        try {
          carryVerdicts(receiver);
        } finally {
          receiver.stepDown();
        }
      }
    } catch (HttpFailure unavailable) {
      LOG.debug("Delivery to {} waits for the cluster: {}", destination, unavailable.getMessage());
    } catch (RuntimeException | Error bug) {
      LOG.error("Delivery to {} met a bug, and starts again", destination, bug);
      failed("a bug in Slicewatch; see the node's log");
    }
  }

  private void carryVerdicts(Receiver receiver) throws InterruptedException {
    saved = destination.progress(log);
    receiver.takeOver();
    heard.load();
    settled = saved.cursor();
    told = Math.max(settled, saved.told());
    missingUpTo = 0;
    undelivered = saved.revision() == destination.revision() ? saved.undelivered() : null;
    problem = null;
    DeliveryBacklog backlog =
        new DeliveryBacklog(destination.subject(), settled, SHARE_BYTES, this::lost);
    takeOverRefused(backlog, receiver);
    Pacing pacing = new Pacing(backlog);
    long remindedNanos = System.nanoTime();
    gather(backlog, receiver);
    for (long sent = backlog.cursor(); ; ) {
      // Saving is itself an entry of the log, which must not lead to saving again.
      sent = gather(backlog, receiver) ? backlog.cursor() : sent;
      Notification notification = backlog.next(System.nanoTime());
      Duration pause =
          notification == null ? Duration.ZERO : deliver(notification, receiver, backlog, pacing);
      long notBeforeNanos = System.nanoTime() + pause.toNanos();
      makePutOffCalls(receiver);
      if (System.nanoTime() - remindedNanos >= REMIND_EVERY.toNanos()) {
        remind(receiver);
        dropExpired(backlog);
        remindedNanos = System.nanoTime();
      }
      long handedOver = Math.min(sent, backlog.triedUpTo());
      receiver.sentUpTo(handedOver);
      told =
          Math.max(
              told, receiver.toldUpTo(Math.min(handedOver, backlog.oldestRefused().orElse(sent))));
      heard.store();
      long wanted = Math.max(settled, receiver.settledUpTo(handedOver));
      settled = refused.write(backlog.waitingBefore(wanted)) ? wanted : settled;
      save();
      Thread.sleep(Duration.ofNanos(Math.max(0, notBeforeNanos - System.nanoTime())));
    }
  }

  /** Adds what an earlier courier left behind its cursor. */
  private void takeOverRefused(DeliveryBacklog backlog, Receiver receiver) {
    List<RefusedVerdicts.Place> gone = new ArrayList<>();
    for (RefusedVerdicts.Place place : refused.read()) {
      // A destination of the same name may have left it, or the cursor may not have passed it.
      if (place.cursor() < destination.from() || place.from() >= settled) {
        continue;
      }
      Verdict verdict = refused.find(place);
      Subject subject = verdict == null ? null : heard.subjectOf(verdict, place.cursor());
      if (verdict == null) {
        gone.add(place);
      } else if (subject != null) {
        if (subject == Subject.WITHDRAWALS) {
          receiver.withdrawn(verdict, place.cursor());
        } else if (subject == Subject.ENDINGS) {
          receiver.ended(verdict);
        }
        backlog.addRefused(subject, verdict, place);
      }
    }
    if (!gone.isEmpty()) {
      long from = gone.getFirst().from();
      long next = gone.getLast().cursor() + 1;
      String summary =
          "some verdicts from cursor %d to %d were refused until they left the log"
              .formatted(from, next);
      backlog.lose(new Loss("expired", from, next, null, summary));
    }
  }

  private void dropExpired(DeliveryBacklog backlog) {
    try {
      heard.dropExpired();
      backlog
          .oldestRefused()
          .ifPresent(oldest ->
              backlog.dropExpired(log.read(VerdictMessage.Read.peek(oldest, 0))::unexpiredFrom));
    } catch (HttpFailure unavailable) {
      LOG.debug(
          "{} will look again for what has expired: {}", destination, unavailable.getMessage());
    }
  }

  /**
   * Reads up to the end of the log, and tells whether it passed any verdict, taken or not. What is
   * due waits only briefly for a storm that is not for this destination.
   */
  private boolean gather(DeliveryBacklog backlog, Receiver receiver) throws InterruptedException {
    long startNanos = System.nanoTime();
    long untilNanos = startNanos + MAX_GATHERING.toNanos();
    boolean anyVerdict = false;
    for (boolean more = true; more && System.nanoTime() - untilNanos < 0; ) {
      long cursor = backlog.cursor();
      long waitNs = isDue(backlog, receiver) ? 0 : READ_WAIT.toNanos();
      boolean isLarge = isBehind && LARGE_PAGES.tryAcquire();
      try {
        int bytes = isLarge ? LARGE_PAGE_BYTES : SHARE_BYTES;
        VerdictMessage.Page page = log.read(VerdictMessage.Read.inOrder(cursor, bytes, waitNs));
        if (page.skipsVerdictsFrom(cursor)) {
          noteMissing(page, Math.max(cursor, Math.max(told, missingUpTo)), backlog);
          backlog.reach(page.from());
          anyVerdict = true;
        }
        boolean isForOthers = false;
        for (int i = 0; i < page.batches().size(); i++) {
          byte[] batch = page.batches().get(i);
          backlog.reach(page.offsets().get(i));
          isForOthers = !take(batch, page, backlog, receiver) && !VerdictBatch.isSmall(batch);
          anyVerdict = true;
        }
        backlog.reach(page.next());
        isBehind = page.next() < page.end();
        boolean isEnough = isForOthers && System.nanoTime() - startNanos > PASSING_OVER.toNanos();
        more = (isBehind && !isEnough) || !isDue(backlog, receiver);
      } catch (HttpFailure unavailable) {
        Thread.sleep(Pacing.SHORTEST_PAUSE);
        break;
      } finally {
        LARGE_PAGES.release(isLarge ? 1 : 0);
      }
    }
    return anyVerdict;
  }

  private boolean isDue(DeliveryBacklog backlog, Receiver receiver) {
    return backlog.isDue(System.nanoTime()) || arePutOffCallsDue(receiver);
  }

  private boolean arePutOffCallsDue(Receiver receiver) {
    return receiver.hasPutOffCalls() && System.nanoTime() - putOffUntilNanos >= 0;
  }

  private void makePutOffCalls(Receiver receiver) throws InterruptedException {
    try {
      if (arePutOffCallsDue(receiver)) {
        receiver.makePutOffCalls();
        putOffFailures = 0;
        putOffProblem = null;
      }
    } catch (PostFailure failure) {
      putOffUntilNanos = System.nanoTime() + Pacing.backOff(++putOffFailures).toNanos();
      putOffProblem = failure.getMessage();
    }
  }

  private void noteMissing(VerdictMessage.Page page, long untold, DeliveryBacklog backlog) {
    if (untold < page.lostEnd()) {
      missingUpTo = page.lostEnd();
      String summary =
          "verdicts between cursors %d and %d may have been lost with the disks that held them"
              .formatted(untold, missingUpTo);
      backlog.lose(new Loss("lost", untold, missingUpTo, null, summary));
    }
    if (untold < page.unexpiredFrom(null)) {
      long expiredUpTo = Math.max(page.from(), page.unexpiredFrom(null));
      missingUpTo = Math.max(expiredUpTo, page.lostEnd());
      String whose =
          untold < page.expiredEnd() ? "" : " of " + String.join(", ", page.expiredEnds().keySet());
      String summary =
          "the verdicts%s from cursor %d to %d left the log before they could be delivered"
              .formatted(whose, untold, expiredUpTo);
      backlog.lose(new Loss("expired", untold, expiredUpTo, null, summary));
    }
  }

  /** Tells whether any of a batch's verdicts is for this destination. */
  private boolean take(
      byte[] bytes, VerdictMessage.Page page, DeliveryBacklog backlog, Receiver receiver) {
    boolean any = false;
    try {
      for (VerdictBatch batch = VerdictBatch.withEndings(bytes); batch.next(); ) {
        Verdict model = batch.model();
        Subject subject = heard.subjectOf(model, backlog.cursor());
        if (subject != null
            && !subject.followsViolation()
            && (isMuted.test(batch) || (subject == Subject.VIOLATIONS && receiver.isOver(batch)))) {
          continue;
        }
        any |= subject != null;
        if (subject == Subject.WITHDRAWALS) {
          Verdict withdrawal = batch.verdict();
          receiver.withdrawn(withdrawal, page.from());
          backlog.addAfterViolation(subject, withdrawal);
        } else if (subject == Subject.ENDINGS) {
          Verdict ending = batch.verdict();
          receiver.ended(ending);
          backlog.addAfterViolation(subject, ending);
        } else if (subject != null) {
          backlog.add(subject, model.rule().name(), batch::verdict);
        }
      }
    } catch (HttpFailure unavailable) {
      throw unavailable;
    } catch (RuntimeException malformed) {
      LOG.error("A batch of verdicts after cursor {} cannot be read", page.from(), malformed);
      String summary = "some verdicts after cursor " + page.from() + " cannot be read";
      backlog.lose(new Loss("unreadable", page.from(), page.next(), null, summary));
    }
    return any;
  }

  /** Tries one notification until it is accepted or set aside, and returns how long to rest. */
  private Duration deliver(
      Notification notification, Receiver receiver, DeliveryBacklog backlog, Pacing pacing)
      throws InterruptedException {
    while (true) {
      try {
        send(notification, receiver, backlog);
        pacing.accepted(System.nanoTime());
        failuresInARow = 0;
        problem = backlog.holdsRefused() ? problem : null;
        return pacing.pause();
      } catch (PostFailure failure) {
        failed(whyFailed(notification, backlog, failure));
        if (pacing.failed(failure, System.nanoTime())) {
          return pacing.pause();
        }
        Thread.sleep(pacing.pause());
      }
    }
  }

  private static void send(Notification notification, Receiver receiver, DeliveryBacklog backlog)
      throws PostFailure, InterruptedException {
    try {
      receiver.send(notification);
    } finally {
      // Even a try that fails may have opened some alerts.
      backlog.followersOfNext().forEach(receiver::ended);
    }
  }

  private static String whyFailed(
      Notification notification, DeliveryBacklog backlog, PostFailure failure) {
    if (!backlog.isRetryingLoneFailures() || !failure.blamesContent()) {
      return String.valueOf(failure.getMessage());
    }
    Verdict first = notification.groups().getFirst().verdicts().getFirst();
    return "verdict %s of rule %s is refused: %s"
        .formatted(first.id(), first.rule().name(), failure.getMessage());
  }

  private void remind(Receiver receiver) throws InterruptedException {
    try {
      receiver.remind();
      reminderProblem = null;
    } catch (PostFailure failure) {
      reminderProblem = failure.getMessage();
    }
  }

  /** It needs nothing from the verdict log, which may be the very trouble. */
  private void carryTroubles(Receiver receiver) throws InterruptedException {
    TroubleWatch.Look unsent = null;
    while (true) {
      TroubleWatch.Look look = troubles.get();
      unsent = look.reports() ? look : unsent;
      try {
        if (unsent != null) {
          sendAsManyAsFit(unsent, receiver);
          unsent = null;
          failuresInARow = 0;
          problem = null;
          save();
        } else if (look.isWhole()) {
          receiver.othersTellTroubles(look.troubles());
        }
        Thread.sleep(SURVEY_EVERY);
      } catch (PostFailure failure) {
        // Only the end of troubles is still true when another node has taken over.
        unsent = unsent != null && unsent.troubles().isEmpty() ? unsent : null;
        failed(String.valueOf(failure.getMessage()));
        Thread.sleep(Pacing.backOff(failuresInARow));
      }
    }
  }

  private static void sendAsManyAsFit(TroubleWatch.Look look, Receiver receiver)
      throws PostFailure, InterruptedException {
    List<Trouble> all = look.troubles();
    for (int count = all.size(); ; count /= 2) {
      List<Trouble> some = new ArrayList<>(all.subList(0, count));
      if (count < all.size()) {
        some.add(Trouble.of((all.size() - count) + " more troubles", "slicewatch status"));
      }
      try {
        if (look.isWhole()) {
          receiver.send(some);
        } else {
          receiver.standIn(some);
        }
        return;
      } catch (PostFailure failure) {
        if (count == 0 || !failure.isRefusal()) {
          throw failure;
        }
      }
    }
  }

  private void failed(String why) {
    if (problem == null) {
      LOG.warn("Delivery to {} is failing, and will be tried again: {}", destination, why);
    }
    failuresInARow++;
    problem = why;
    save();
  }

  private void lost(Loss loss) {
    LOG.warn("The destination {} has missed verdicts: {}", destination, loss.summary());
    undelivered = loss.summary();
  }

  /** A save that fails costs only repeats after a failover. */
  private void save() {
    DeliveryProgress progress =
        new DeliveryProgress(
            settled,
            told,
            Stream.of(problem, putOffProblem, reminderProblem)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null),
            undelivered,
            destination.revision());
    if (progress.equals(saved) || Thread.currentThread().isInterrupted()) {
      return;
    } else if (destination.topic() == Destination.Topic.TROUBLES) {
      // The verdict log may be the very trouble, so the next look does not wait for it.
      if (saver == null || !saver.isAlive()) {
        saver = Thread.startVirtualThread(() -> store(progress));
      }
    } else if (saved != null) {
      store(progress);
    }
  }

  private void store(DeliveryProgress progress) {
    try {
      log.put(Destination.key(destination.name()), progress.toBytes());
      saved = progress;
    } catch (RuntimeException failure) {
      LOG.debug("Could not save the progress of {}: {}", destination, failure.getMessage());
    }
  }
}
