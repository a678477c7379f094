package io.slicewatch.faultcheck.local;

import static java.util.Objects.requireNonNull;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Does one {@link Harm} after another to a cluster, and notes each in the history.
 *
 * <p>It keeps within what the docs say is survived. Status must list no waits before the next
 * fault. Flipped bits may lie unnoticed until a scrub, so while one node has some, no other node's
 * disk is harmed. The seed fixes the faults and their lengths, but not the timing of processes.
 */
public final class Nemesis {
  private static final int NOBODY = -1;

  private final LocalCluster cluster;
  private final Random random;
  private final List<Harm> deck = new ArrayList<>();
  private final int spared;
  private int damaged = NOBODY;

  /** With {@code spareFirst}, the first node's process is never ended, but for {@code KILL_ALL}. */
  public Nemesis(LocalCluster cluster, long seed, boolean spareFirst) {
    this.cluster = cluster;
    spared = spareFirst ? 0 : NOBODY;
    random = new Random(seed * 0x9E3779B97F4A7C15L);
  }

  /** Goes through these faults in a random order, again and again, for this long. */
  public void run(List<Harm> harms, Duration length, History history) throws InterruptedException {
    long endNs = System.nanoTime() + length.toNanos();
    sleep(3000, 5000);
    while (!harms.isEmpty() && System.nanoTime() - endNs < 0) {
      if (deck.isEmpty()) {
        deck.addAll(harms);
        Collections.shuffle(deck, random);
      }
      if (!inflict(deck.removeLast(), history)) {
        return;
      }
      sleep(0, 2000);
    }
  }

  /** Does one fault, undoes it, and returns whether the cluster got well. */
  public boolean inflict(Harm harm, History history) throws InterruptedException {
    try {
      List<Integer> others = cluster.members();
      Collections.shuffle(others, random);
      int node = random.nextInt(3) == 0 ? cluster.leader() : others.getFirst();
      if (harm.endsProcess()) {
        others.removeAll(List.of(spared));
        node = node == spared ? others.getFirst() : node;
      }
      if (damaged != NOBODY
          && List.of(Harm.OLD_DISK, Harm.EMPTY_DISK, Harm.FLIP_BITS).contains(harm)) {
        node = damaged;
      }
      others.removeAll(List.of(node));
      if (harm == Harm.OLD_DISK) {
        snapshot(node);
      }
      String what = harm + " node " + node + (node == cluster.leader() ? ", the leader" : "");
      long fromMs = System.currentTimeMillis();
      System.err.println(Instant.ofEpochMilli(fromMs) + " " + what);
      if (harm.isPartition()) {
        partition(harm, node, others);
      } else if (harm == Harm.ALONE || harm == Harm.KILL_ALL) {
        stopAccepting(harm, what, harm == Harm.ALONE ? others : cluster.members(), history);
      } else {
        harm(harm, node, others);
      }
      if (harm != Harm.ALONE && harm != Harm.KILL_ALL) {
        history.add(new Entry.Fault(what, fromMs, System.currentTimeMillis(), false));
      }
      cluster.awaitHealth();
      return true;
    } catch (IOException e) {
      history.add(new Entry.Stuck("after " + harm + ": " + e.getMessage()));
      return false;
    }
  }

  /** Notes it in the history if the cluster is not well, as when a node has died by itself. */
  public void requireHealth(History history) throws InterruptedException {
    try {
      cluster.awaitHealth();
    } catch (IOException e) {
      history.add(new Entry.Stuck("at the end: " + e.getMessage()));
    }
  }

  private void stopAccepting(Harm harm, String what, List<Integer> nodes, History history)
      throws IOException, InterruptedException {
    cluster.signal(harm == Harm.ALONE ? "STOP" : "KILL", nodes);
    long fromMs = System.currentTimeMillis();
    long outlastMs = LocalCluster.SOURCE_WAIT.toMillis() + 3000;
    Thread.sleep(random.nextInt(3) == 0 ? outlastMs : random.nextLong(1000, 4000));
    history.add(new Entry.Fault(what, fromMs, System.currentTimeMillis(), true));
    if (harm == Harm.ALONE) {
      cluster.signal("CONT", nodes);
    } else {
      for (int node : nodes) {
        cluster.start(node);
        sleep(0, 500);
      }
    }
  }

  private void harm(Harm harm, int node, List<Integer> others)
      throws IOException, InterruptedException {
    switch (harm) {
      case KILL -> restart(node, 0, 5000);
      case LONG_KILL -> restart(node, 17_000, 24_000);
      case KILL_TWICE -> {
        restart(node, 0, 3000);
        sleep(1500, 5000);
        restart(node, 0, 1000);
      }
      case KILL_TWO -> {
        kill(node);
        sleep(0, 1500);
        restart(others.getFirst(), 0, 3000);
        sleep(0, 3000);
        cluster.start(node);
      }
      case PAUSE -> pause(node, 1000, 8000);
      case STUTTER -> {
        for (int i = 0; i < 6; i++) {
          pause(i % 2 == 0 ? node : others.get(random.nextInt(others.size())), 500, 1500);
          sleep(0, 400);
        }
      }
      case OLD_DISK -> {
        kill(node);
        Commands.run("rm", "-rf", cluster.data(node).toString());
        Files.move(snapshotOf(node), cluster.data(node));
        sleep(0, 2000);
        cluster.start(node);
      }
      case EMPTY_DISK -> {
        kill(node);
        Commands.run("rm", "-rf", cluster.data(node).toString());
        sleep(0, 2000);
        cluster.join(node);
        damaged = NOBODY;
      }
      case FLIP_BITS -> {
        kill(node);
        flipBits(node);
        cluster.start(node);
        damaged = node;
      }
      case ADD, DRAIN -> resize(harm, node);
      default -> throw new IllegalArgumentException(harm.name());
    }
  }

  private void resize(Harm harm, int node) throws IOException, InterruptedException {
    int size = cluster.members().size();
    if (size < (harm == Harm.ADD ? 5 : 4)) {
      cluster.add();
      cluster.awaitHealth();
    }
    if (harm == Harm.DRAIN && cluster.members().size() > 3) {
      cluster.drain(node);
      damaged = damaged == node ? NOBODY : damaged;
    }
  }

  private void partition(Harm harm, int node, List<Integer> others)
      throws IOException, InterruptedException {
    Network network = requireNonNull(cluster.network());
    List<Integer> cutOff = new ArrayList<>(harm == Harm.CUT_LINK ? others.subList(0, 1) : others);
    if (harm == Harm.ISOLATE) {
      cutOff.add(Network.CLIENTS);
    }
    boolean mute = harm != Harm.ONE_WAY || random.nextBoolean();
    boolean deaf = harm != Harm.ONE_WAY || !mute;
    for (int other : cutOff) {
      if (mute) {
        network.cut(node, other);
      }
      if (deaf) {
        network.cut(other, node);
      }
    }
    sleep(2000, random.nextInt(3) == 0 ? 25_000 : 8000);
    network.heal();
  }

  /** Copies a node's folder as it is at one instant, and lets the copy grow old. */
  private void snapshot(int node) throws IOException, InterruptedException {
    cluster.signal("STOP", List.of(node));
    Thread.sleep(50);
    Commands.run("cp", "-a", cluster.data(node).toString(), snapshotOf(node).toString());
    cluster.signal("CONT", List.of(node));
    sleep(1000, 5000);
    cluster.awaitHealth();
  }

  private Path snapshotOf(int node) {
    return Path.of(cluster.data(node) + ".old");
  }

  private void flipBits(int node) throws IOException {
    Random places = new Random(random.nextLong());
    try (Stream<Path> paths = Files.walk(cluster.data(node).resolve("state"))) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        if (Files.size(path) > 0 && places.nextInt(3) == 0) {
          try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            long offset = places.nextLong(file.length());
            file.seek(offset);
            int flipped = file.read() ^ (1 << places.nextInt(8));
            file.seek(offset);
            file.write(flipped);
          }
        }
      }
    }
  }

  private void kill(int node) throws IOException, InterruptedException {
    cluster.signal("KILL", List.of(node));
  }

  private void restart(int node, long leastMs, long mostMs)
      throws IOException, InterruptedException {
    kill(node);
    sleep(leastMs, mostMs);
    cluster.start(node);
  }

  private void pause(int node, long leastMs, long mostMs) throws IOException, InterruptedException {
    cluster.signal("STOP", List.of(node));
    sleep(leastMs, mostMs);
    cluster.signal("CONT", List.of(node));
  }

  private void sleep(long leastMs, long mostMs) throws InterruptedException {
    Thread.sleep(random.nextLong(leastMs, mostMs));
  }
}
