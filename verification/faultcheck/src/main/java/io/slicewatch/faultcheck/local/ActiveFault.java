package io.slicewatch.faultcheck.local;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.history.Question;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Random;

/** One fault under way: its victim, and the steps that faults are made of. */
final class ActiveFault {
  /** Longer than alerts may wait under a single fault. */
  static final long LASTING_MS = Entry.Survivable.PATIENCE_MS + 6000;

  final ClusterUnderTest cluster;
  final Random random;
  final History history;
  final int node;

  /** The other nodes, in a random order. One that must be spared is left out. */
  final List<Integer> others;

  private final String what;
  private long fromMs;
  private boolean isNoted;

  ActiveFault(
      String what,
      ClusterUnderTest cluster,
      Random random,
      History history,
      int node,
      List<Integer> others) {
    this.what = what;
    this.cluster = cluster;
    this.random = random;
    this.history = history;
    this.node = node;
    this.others = others;
  }

  void run(FaultKind faultKind) throws IOException, InterruptedException {
    fromMs = System.currentTimeMillis();
    System.err.println(Instant.ofEpochMilli(fromMs) + " " + what);
    faultKind.action.run(this);
    if (!isNoted) {
      history.add(new Entry.Fault(what, fromMs, System.currentTimeMillis(), false));
    }
  }

  /** Waits while at most one node runs, at times for longer than the source wait. */
  void waitAlone() throws InterruptedException {
    long aloneMs = System.currentTimeMillis();
    long outlastMs = ClusterUnderTest.SOURCE_WAIT.toMillis() + 3000;
    Thread.sleep(random.nextInt(3) == 0 ? outlastMs : random.nextLong(1000, 4000));
    history.add(new Entry.Fault(what, aloneMs, System.currentTimeMillis(), true));
    isNoted = true;
  }

  /** Does something to one node, link or disk, through which alerts must go on. */
  void survive(FaultKind.Action meanwhile) throws IOException, InterruptedException {
    long sinceMs = System.currentTimeMillis();
    meanwhile.run(this);
    history.add(new Entry.Survivable(what, sinceMs, System.currentTimeMillis()));
  }

  void ask(Question question, Object answer) {
    history.add(new Entry.Asked(question, answer.toString()));
  }

  void kill(List<Integer> nodes) throws IOException, InterruptedException {
    cluster.signal("KILL", nodes);
  }

  /** Kills nodes at one moment, and loses what they had not synced. */
  void cutPower(List<Integer> nodes) throws IOException, InterruptedException {
    cluster.signal("STOP", nodes);
    for (int each : nodes) {
      cluster.disks().cutPower(each);
    }
    kill(nodes);
    for (int each : nodes) {
      cluster.disks().restorePower(each);
    }
  }

  void start(List<Integer> nodes) throws IOException, InterruptedException {
    for (int each : nodes) {
      cluster.start(each);
      sleep(0, 500);
    }
  }

  void restart(int victim, long leastMs, long mostMs) throws IOException, InterruptedException {
    kill(List.of(victim));
    sleep(leastMs, mostMs);
    cluster.start(victim);
  }

  void pause(int victim, long leastMs, long mostMs) throws IOException, InterruptedException {
    cluster.signal("STOP", List.of(victim));
    sleep(leastMs, mostMs);
    cluster.signal("CONT", List.of(victim));
  }

  /** Adds nodes until there are this many, and waits until the cluster is well. */
  void growTo(int size) throws IOException, InterruptedException {
    while (cluster.members().size() < size) {
      cluster.add();
      cluster.awaitHealth();
    }
  }

  void sleep(long leastMs, long mostMs) throws InterruptedException {
    Thread.sleep(random.nextLong(leastMs, mostMs));
  }
}
