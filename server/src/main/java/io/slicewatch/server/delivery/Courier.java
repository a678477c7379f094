package io.slicewatch.server.delivery;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.server.api.ClusterAccess;
import io.slicewatch.server.api.Trouble;
import io.slicewatch.server.http.HttpFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves one destination on its own thread until it is interrupted, so a slow one holds up no
 * other. Whatever is stored while a notification is on its way goes into the next, and so a storm,
 * or a receiver's outage, ends in few notifications.
 */
final class Courier implements Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Courier.class);
  private static final int PAGE_BYTES = 1 << 20;
  private static final Duration READ_WAIT = Duration.ofSeconds(1);
  private static final Duration MAX_GATHERING = Duration.ofSeconds(2);

  /** Pagers take about two calls a second. */
  private static final Duration BETWEEN_NOTIFICATIONS = Duration.ofSeconds(1);

  private static final Duration FIRST_RETRY = Duration.ofMillis(500);
  private static final Duration LONGEST_RETRY = Duration.ofSeconds(15);
  private static final Duration SURVEY_EVERY = Duration.ofSeconds(5);

  private interface Attempt {
    void run() throws IOException, InterruptedException;
  }

  private final ClusterAccess cluster;
  private final Destination destination;
  private final Receiver receiver;
  private Progress saved = new Progress(0, null);

  Courier(ClusterAccess cluster, Destination destination, String clusterId) {
    this.cluster = cluster;
    this.destination = destination;
    this.receiver = Receiver.of(destination, clusterId);
  }

  @Override
  public void run() {
    try {
      if (destination.topic() == Destination.Topic.TROUBLES) {
        carryTroubles();
      } else {
        carryVerdicts();
      }
    } catch (InterruptedException stopped) {
      LOG.debug("Delivery to {} has moved or ended", destination);
    }
  }

  private void carryVerdicts() throws InterruptedException {
    persist(() -> saved = Progress.load(cluster, destination));
    long sent = saved.cursor();
    for (long cursor = sent; ; ) {
      Digest digest = new Digest(cursor);
      boolean anyVerdict = gather(digest);
      long notBeforeNanos = System.nanoTime();
      if (!digest.groups().isEmpty()) {
        persist(() -> receiver.send(digest));

        notBeforeNanos = System.nanoTime() + BETWEEN_NOTIFICATIONS.toNanos();
      }
      persist(receiver::remind);
      cursor = digest.next();
      // Saving is itself an entry of the log, which must not lead to saving again.
      sent = anyVerdict ? cursor : sent;
      save(new Progress(receiver.settledUpTo(sent), saved.problem()));
      Thread.sleep(Duration.ofNanos(notBeforeNanos - System.nanoTime()));
    }
  }

  /** Reads up to the end of the log, and tells whether it passed any verdict, taken or not. */
  private boolean gather(Digest digest) throws InterruptedException {
    long untilNanos = System.nanoTime() + MAX_GATHERING.toNanos();
    boolean anyVerdict = false;
    for (boolean more = true; more && System.nanoTime() - untilNanos < 0; ) {
      long waitNs = digest.groups().isEmpty() ? READ_WAIT.toNanos() : 0;
      VerdictMessage.Page page;
      try {
        page =
            cluster.askPrimary(
                LogChain.VERDICTS,
                VerdictMessage.Read.inOrder(digest.next(), PAGE_BYTES, waitNs),
                waitNs,
                VerdictMessage.Page.class);
      } catch (HttpFailure unavailable) {
        Thread.sleep(FIRST_RETRY);
        break;
      }
      for (byte[] bytes : page.batches()) {
        for (VerdictBatch batch = new VerdictBatch(bytes); batch.next(); ) {
          anyVerdict = true;
          if (destination.takes(batch.model())) {
            digest.add(batch);
          }
        }
      }
      digest.reach(page.next());
      more = page.next() < page.end() || digest.groups().isEmpty();
    }
    return anyVerdict;
  }

  private void carryTroubles() throws InterruptedException {
    TroubleWatch watch = new TroubleWatch(cluster);
    while (true) {
      persist(() -> {
        List<Trouble> troubles = watch.look();
        if (troubles != null) {
          receiver.send(troubles);
        }
      });
      Thread.sleep(SURVEY_EVERY);
    }
  }

  /** Tries until it works, and records why it does not meanwhile. */
  private void persist(Attempt attempt) throws InterruptedException {
    for (Duration pause = FIRST_RETRY;
        ;
        pause = Collections.min(List.of(pause.multipliedBy(2), LONGEST_RETRY))) {
      try {
        attempt.run();
        save(new Progress(saved.cursor(), null));
        return;
      } catch (HttpFailure unavailable) {
        LOG.debug(
            "Delivery to {} waits for the cluster: {}", destination, unavailable.getMessage());
      } catch (IOException failed) {
        if (saved.problem() == null) {
          LOG.warn(
              "Delivery to {} is failing, and will be tried for ever: {}",
              destination,
              failed.getMessage());
        }
        save(new Progress(saved.cursor(), failed.getMessage()));
      }
      Thread.sleep(pause);
    }
  }

  /** A save that fails costs only repeats after a failover. */
  private void save(Progress progress) {
    try {
      if (!progress.equals(saved) && !Thread.currentThread().isInterrupted()) {
        progress.save(cluster, destination);
        saved = progress;
      }
    } catch (HttpFailure unavailable) {
      LOG.debug("Could not save the progress of {}: {}", destination, unavailable.getMessage());
    }
  }
}
