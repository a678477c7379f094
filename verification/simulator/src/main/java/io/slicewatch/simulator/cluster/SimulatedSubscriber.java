package io.slicewatch.simulator.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.engine.Verdict;
import java.util.ArrayList;
import java.util.List;

/** Follows the verdict log from its start with a cursor, through every failover. */
public final class SimulatedSubscriber {
  private static final int HOST = 9_999;
  private static final long WAIT_NS = SECONDS.toNanos(1);
  private static final long RETRY_NS = MILLISECONDS.toNanos(1_200);

  /** A verdict, and the true time at which it came. */
  public record Delivery(Verdict verdict, long arrivedNs) {}

  private final SimulatedCluster cluster;
  private final Context context;
  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<Verdict> endings = new ArrayList<>();
  private long cursor;
  private long epoch;
  private boolean isLookingAway;
  private boolean hasMissedVerdicts;
  private Context.Timer retry;

  public SimulatedSubscriber(SimulatedCluster cluster) {
    this.cluster = cluster;
    Address self = new Address(HOST, Address.Kind.CALLER, 0);
    this.context = cluster.world().addHost(HOST).spawn(self, _ -> new MessageInbox(this::receive));
    this.retry = context.schedule(0, this::read);
    cluster.onNewMap(this::follow);
  }

  /** Takes no verdicts until the returned task is run. */
  public Runnable lookAway() {
    isLookingAway = true;
    return () -> isLookingAway = false;
  }

  /** Whether verdicts have expired before it could read them. */
  public boolean hasMissedVerdicts() {
    return hasMissedVerdicts;
  }

  public long cursor() {
    return cursor;
  }

  public List<Delivery> deliveries() {
    return deliveries;
  }

  public List<Verdict> verdicts() {
    return deliveries.stream().map(Delivery::verdict).toList();
  }

  /** These are among no other list's. */
  public List<Verdict> endings() {
    return endings;
  }

  public List<Verdict> violations() {
    return verdicts().stream().filter(Verdict::isViolation).toList();
  }

  /** Decodes a batch as shards publish it. */
  public static List<Verdict> decode(byte[] batch) {
    List<Verdict> verdicts = new ArrayList<>();
    for (VerdictBatch verdict = VerdictBatch.withEndings(batch); verdict.next(); ) {
      verdicts.add(verdict.verdict());
    }
    return verdicts;
  }

  private void follow(ClusterMap map) {
    LogChain log = map.findLog(LogChain.VERDICTS);
    if (log != null && log.open().epoch() != epoch) {
      epoch = log.open().epoch();
      readAfter(MILLISECONDS.toNanos(50));
    }
  }

  private void read() {
    LogChain log = cluster.map().findLog(LogChain.VERDICTS);
    if (log != null) {
      context.send(log.primary(), Read.inOrder(cursor, 1 << 20, WAIT_NS));
    }
    readAfter(RETRY_NS);
  }

  private void readAfter(long delayNs) {
    retry.cancel();
    retry = context.schedule(delayNs, this::read);
  }

  private void receive(Message message) {
    if (message instanceof Page page && page.from() > cursor) {
      hasMissedVerdicts = true;
    }
    if (!isLookingAway && message instanceof Page page && page.from() == cursor) {
      long nowNs = cluster.world().trueTimeNs();
      page.batches().stream()
          .flatMap(batch -> decode(batch).stream())
          .forEach(verdict -> {
            if (verdict.isEnding()) {
              endings.add(verdict);
            } else {
              deliveries.add(new Delivery(verdict, nowNs));
            }
          });
      cursor = page.next();
      readAfter(page.next() < page.end() ? 0 : MILLISECONDS.toNanos(20));
    }
  }
}
