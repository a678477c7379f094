package io.slicewatch.feeds.logs;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random writers, rotations and kills on real files. No line may come twice or after its promise,
 * and each that does not come must lie in a gap. Half of the seeds destroy nothing, and may have no
 * gap.
 */
class LogFaultsPropertyTest {
  private final Map<String, Long> writtenNs = new HashMap<>();
  private final List<String> writers = new ArrayList<>(List.of("w0.log"));
  private final List<String> rotated = new ArrayList<>();
  private int names;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 200));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachLineComesOnceOrIsInAGap(int seed, @TempDir Path folder) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    boolean destroys = seed % 2 == 1;
    try (TailRig rig = new TailRig(folder)) {
      rig.pattern = seed % 4 < 2 ? "*.log" : "*";
      write(rig, "w0.log", random);
      writtenNs.clear();
      rig.run();
      for (int round = 0; round < 150; round++) {
        change(rig, random, destroys);
        if (random.nextInt(3) == 0) {
          rig.kill = random.nextInt(4) == 0 ? TailRig.Kill.values()[random.nextInt(4)] : rig.kill;
          rig.step();
        }
        rig.pass(Duration.ofMillis(random.nextInt(20) == 0 ? 4000 : 10));
      }
      rig.run();

      assertThat(rig.keys()).doesNotHaveDuplicates().isSubsetOf(writtenNs.keySet());
      assertThat(rig.arrivals).allMatch(each -> each.timeNs() > each.promisedNs());
      assertThat(destroys || rig.gaps.isEmpty()).isTrue();
      Set<String> arrived = new HashSet<>(rig.keys());
      writtenNs.forEach((key, timeNs) ->
          assertThat(
                  arrived.contains(key)
                      || rig.gaps.stream()
                          .anyMatch(gap -> gap.fromNs() < timeNs && timeNs <= gap.untilNs()))
              .as("line %s came, or is in a gap", key)
              .isTrue());
    }
  }

  private void change(TailRig rig, SplittableRandom random, boolean destroys) throws IOException {
    String file = writers.get(random.nextInt(writers.size()));
    switch (random.nextInt(destroys ? 24 : 20)) {
      case 0 -> {
        writers.add("w" + ++names + ".log");
        write(rig, writers.getLast(), random);
      }
      case 1, 2 -> {
        rotated.add(file + "." + ++names);
        rig.move(file, rotated.getLast());
        write(rig, file, random);
      }
      case 3 -> write(rig, rotated.isEmpty() || destroys ? file : rotated.getLast(), random);
      case 20, 21 -> {
        rotated.add(file + "." + ++names);
        Files.copy(rig.logs.resolve(file), rig.logs.resolve(rotated.getLast()));
        boolean wasEmpty = Files.size(rig.logs.resolve(file)) == 0;
        boolean losesLines = random.nextBoolean();
        if (losesLines) {
          rig.run();
          write(rig, file, random);
        }
        Files.write(rig.logs.resolve(file), new byte[0]);
        if (losesLines && wasEmpty) {
          // Only its time shows this, and only until it is filled again. Real time hardly passes
          // here.
          Files.setLastModifiedTime(
              rig.logs.resolve(file), FileTime.from(rig.nowNs, TimeUnit.NANOSECONDS));
          rig.run();
        }
      }
      case 22 -> {
        // A file that no agent has ever seen can vanish without a trace.
        rig.run();
        if (!rotated.isEmpty()) {
          Files.delete(rig.logs.resolve(rotated.removeFirst()));
        }
      }
      default -> write(rig, file, random);
    }
  }

  private void write(TailRig rig, String file, SplittableRandom random) throws IOException {
    for (int left = random.nextInt(1, 8); left > 0; left--) {
      String key = "k" + ++names;
      String line = rig.event(key);
      writtenNs.put(key, rig.nowNs);
      int cut = random.nextInt(line.length());
      rig.write(file, line.substring(0, cut));
      if (random.nextInt(20) == 0 && writtenNs.size() > 8) {
        rig.step();
      }
      rig.write(file, line.substring(cut));
    }
  }
}
