package io.slicewatch.faultcheck.local;

import io.slicewatch.faultcheck.history.Question;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** The simple faults of processes and their folders. {@link FaultKind} describes each. */
final class ProcessFaults {
  private ProcessFaults() {}

  static void kill(ActiveFault strike) throws IOException, InterruptedException {
    strike.restart(strike.node, 0, 5000);
  }

  static void killTwice(ActiveFault strike) throws IOException, InterruptedException {
    strike.restart(strike.node, 0, 3000);
    strike.sleep(1500, 5000);
    strike.restart(strike.node, 0, 1000);
  }

  static void killForLong(ActiveFault strike) throws IOException, InterruptedException {
    strike.survive(_ -> strike.restart(strike.node, 17_000, 24_000));
  }

  static void killTwo(ActiveFault strike) throws IOException, InterruptedException {
    strike.kill(List.of(strike.node));
    strike.sleep(0, 1500);
    strike.restart(strike.others.getFirst(), 0, 3000);
    strike.sleep(0, 3000);
    strike.cluster.start(strike.node);
  }

  static void killAll(ActiveFault strike) throws IOException, InterruptedException {
    strike.kill(strike.cluster.members());
    strike.waitAlone();
    strike.start(strike.cluster.members());
  }

  static void pause(ActiveFault strike) throws IOException, InterruptedException {
    strike.pause(strike.node, 1000, 8000);
  }

  static void stutter(ActiveFault strike) throws IOException, InterruptedException {
    for (int i = 0; i < 6; i++) {
      int other = strike.others.get(strike.random.nextInt(strike.others.size()));
      strike.pause(i % 2 == 0 ? strike.node : other, 500, 1500);
      strike.sleep(0, 400);
    }
  }

  static void crawl(ActiveFault strike) throws IOException, InterruptedException {
    strike.survive(_ -> {
      for (int i = 0; i < ActiveFault.LASTING_MS / 500; i++) {
        strike.pause(strike.node, 465, 475);
        Thread.sleep(30);
      }
    });
  }

  static void leaveAlone(ActiveFault strike) throws IOException, InterruptedException {
    strike.cluster.signal("STOP", strike.others);
    strike.waitAlone();
    // What it last heard from the others takes a moment to grow stale.
    Thread.sleep(3000);
    strike.ask(Question.A_LONE_NODE_IS_READY, strike.cluster.isReady(strike.node));
    strike.cluster.signal("CONT", strike.others);
  }

  static void oldDisk(ActiveFault strike) throws IOException, InterruptedException {
    snapshot(strike);
    strike.kill(List.of(strike.node));
    rollBack(strike);
    strike.sleep(0, 2000);
    strike.cluster.start(strike.node);
  }

  static void emptyDisk(ActiveFault strike) throws IOException, InterruptedException {
    strike.kill(List.of(strike.node));
    strike.cluster.wipe(strike.node);
    strike.sleep(0, 2000);
    strike.cluster.join(strike.node);
  }

  static void flipBits(ActiveFault strike) throws IOException, InterruptedException {
    strike.kill(List.of(strike.node));
    Random places = new Random(strike.random.nextLong());
    try (Stream<Path> paths = Files.walk(strike.cluster.data(strike.node).resolve("state"))) {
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
    strike.cluster.start(strike.node);
    strike.cluster.noteDamage(strike.node);
  }

  static void add(ActiveFault strike) throws IOException, InterruptedException {
    strike.growTo(Math.min(5, strike.cluster.members().size() + 1));
  }

  static void drain(ActiveFault strike) throws IOException, InterruptedException {
    strike.growTo(4);
    strike.cluster.drain(strike.node, () -> {});
  }

  /** Copies the victim's folder as it is at one instant, and lets the copy grow old. */
  static void snapshot(ActiveFault strike) throws IOException, InterruptedException {
    Path data = strike.cluster.data(strike.node);
    strike.cluster.signal("STOP", List.of(strike.node));
    Thread.sleep(50);
    Commands.run("cp", "-a", data.toString(), data + ".old");
    strike.cluster.signal("CONT", List.of(strike.node));
    strike.sleep(1000, 5000);
    strike.cluster.awaitHealth();
  }

  /** Gives the victim, which is down, that copy for its folder. */
  static void rollBack(ActiveFault strike) throws IOException, InterruptedException {
    Path data = strike.cluster.data(strike.node);
    Commands.run("rm", "-rf", data.toString());
    Files.move(Path.of(data + ".old"), data);
    strike.cluster.flush(strike.node);
  }
}
