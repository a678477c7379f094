package io.slicewatch.feeds.logs;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random writers, the real logrotate, edits, kills and outages of the cluster, on real files. No
 * line may come twice or after its promise, and each that does not come must lie in a gap. Lines
 * may start or end alike, and many share their time. Files that are deleted while the agent is down
 * give their inodes to new ones.
 *
 * <p>The faults keep to the two statements of docs/log-files.md: a file stays until the agent has
 * seen it once, and a truncation leaves a rotated copy or comes after the agent has read an event
 * of the file. So does a copy under another name, which is otherwise a log of its own.
 */
class LogFaultsPropertyTest {
  private static final Pattern KEY = Pattern.compile("\"k\":\"(k\\d+)\"");
  private static final String CONSTANT = "\"static\":\"" + "x".repeat(5000) + "\"";

  private static final int ROUNDS = Integer.getInteger("rounds", 60);

  private enum Faults {
    /** The agent is killed, and files are only renamed. There may be no gap. */
    RENAMES,
    /** The agent keeps running, and files are also compressed and deleted. Nor may there be. */
    WATCHED,
    ALL
  }

  private static final List<List<String>> ROTATIONS =
      List.of(
          List.of("rotate 99", "create"),
          List.of("rotate 99", "nocreate"),
          List.of("rotate 2", "create"),
          List.of("rotate 3", "create", "compress"),
          List.of("rotate 99", "nocreate", "compress"),
          List.of("rotate 3", "create", "compress", "delaycompress"),
          List.of("rotate 99", "nocreate", "compress", "delaycompress"),
          List.of("rotate 3", "create", "olddir ../old"),
          List.of("rotate 3", "copytruncate"),
          List.of("rotate 3", "copytruncate", "compress"),
          List.of("rotate 3", "copytruncate", "compress", "delaycompress"));

  private final TailRig rig;
  private final Map<String, Long> writtenNs = new HashMap<>();
  private final List<String> logs = new ArrayList<>();
  private final Map<String, List<String>> rotations = new HashMap<>();

  /** The names that were there at the agent's last look, and have been left alone since. */
  private final Set<String> seen = new HashSet<>();

  private final StringBuilder story = new StringBuilder();
  private SplittableRandom random = new SplittableRandom(0);
  private Faults faults = Faults.ALL;
  private boolean isInOutage;
  private String format = "";
  private String banner = "";
  private int names;

  LogFaultsPropertyTest(@TempDir Path folder) throws IOException {
    rig = new TailRig(folder);
    Files.createDirectory(folder.resolve("old"));
  }

  static IntStream seeds() {
    int first = Integer.getInteger("firstSeed", 0);
    return IntStream.concat(
        IntStream.of(5215), IntStream.range(first, first + Integer.getInteger("seeds", 200)));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachLineComesOnceOrIsInAGap(int seed) throws IOException {
    random = new SplittableRandom(seed);
    faults = Faults.values()[Math.min(seed % 4, 2)];
    format = pick(List.of("{%s}\n", "{" + CONSTANT + ",%s}\n", "{%s," + CONSTANT + "}\n"));
    banner = pick(List.of("", "", "Welcome to the shop\n".repeat(300)));
    rig.pattern = pick(List.of("*.log", "*"));
    rig.seesWriters = seed % 8 < 4;
    try (rig) {
      write(addLog());
      writtenNs.clear();
      rig.pass(Duration.ofSeconds(2));
      rig.run();
      for (int round = 0; round < ROUNDS; round++) {
        round();
      }
      rig.pass(Duration.ofSeconds(faults == Faults.WATCHED ? 0 : 3));
      rig.run();
      // A hidden writer whose log has vanished unwatched is waited for while the new one is empty.
      for (String log : faults == Faults.ALL && !rig.seesWriters ? logs : List.<String>of()) {
        if (rig.logs.resolve(log).toFile().length() == 0) {
          write(log);
        }
      }
      rig.run();
      assertThat(rig.promisedNs).as("%s", story).isEqualTo(rig.nowNs - TailRig.DELAY.toNanos());
      check();
    }
  }

  private void round() throws IOException {
    boolean mayKill = faults != Faults.WATCHED;
    switch (random.nextInt(6)) {
      case 0 -> {
        boolean kills = mayKill && random.nextBoolean();
        story.append("\nthe cluster is away");
        rig.stepInAnOutage(() -> {
          isInOutage = true;
          for (int left = random.nextInt(6); left >= 0; left--) {
            rig.watch();
            noteLook();
            change();
          }
          isInOutage = false;
          story.append(kills ? "\nkilled in the outage" : "\nthe cluster is back");
          if (kills) {
            throw new TailRig.Killed();
          }
        });
      }
      case 1 -> {
        if (mayKill) {
          story.append("\nthe agent is stopped or paused");
          if (random.nextInt(4) > 0) {
            rig.close();
          }
          rig.pass(Duration.ofSeconds(3));
          for (int left = random.nextInt(8); left >= 0; left--) {
            change();
          }
        }
      }
      default -> change();
    }
    rig.kill = mayKill && random.nextInt(4) == 0 ? pick(List.of(TailRig.Kill.values())) : rig.kill;
    story.append("\nstep, kill ").append(rig.kill);
    rig.step();
    noteLook();
  }

  private void noteLook() throws IOException {
    seen.addAll(present(".*"));
  }

  private void check() {
    Set<String> arrived = new HashSet<>();
    for (TailRig.Arrival arrival : rig.arrivals) {
      String key = keyIn(arrival.text());
      assertThat(writtenNs).as("%s", story).containsKey(key);
      assertThat(arrived.add(key)).as("%s came only once:%s", key, story).isTrue();
      assertThat(arrival.timeNs())
          .as("%s came before its promise:%s", key, story)
          .isGreaterThan(arrival.promisedNs());
    }
    assertThat(faults == Faults.ALL || rig.gaps.isEmpty()).as("no gap:%s", story).isTrue();
    writtenNs.forEach((key, timeNs) ->
        assertThat(arrived.contains(key) || rig.gaps.stream().anyMatch(gap -> gap.has(timeNs)))
            .as("%s came, or is in a gap:%s", key, story)
            .isTrue());
  }

  private static String keyIn(String text) {
    Matcher key = KEY.matcher(text);
    return key.find() ? key.group(1) : "";
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private String addLog() {
    String log = "w" + (char) ('a' + logs.size() % 26) + "x".repeat(logs.size() / 26) + ".log";
    int choices =
        switch (faults) {
          case RENAMES -> 2;
          case WATCHED -> 8;
          case ALL -> ROTATIONS.size();
        };
    logs.add(log);
    rotations.put(log, ROTATIONS.get(random.nextInt(choices)));
    return log;
  }

  private List<String> rotationOf(String log) {
    return requireNonNull(rotations.get(log));
  }

  private List<String> present(String regex) throws IOException {
    return FilePatterns.entriesOf(rig.logs).stream()
        .map(path -> path.getFileName().toString())
        .filter(name -> name.matches(regex))
        .toList();
  }

  private void change() throws IOException {
    String log = pick(logs);
    rig.pass(Duration.ofMillis(random.nextInt(3) == 0 ? 1 : 0));
    switch (random.nextInt(faults == Faults.ALL ? 18 : 12)) {
      case 0 -> write(addLog());
      case 1, 2, 3 -> {
        maybeWrite(log);
        boolean leavesNoFile =
            rotationOf(log).contains("olddir ../old")
                || (faults == Faults.WATCHED && rotationOf(log).contains("compress"));
        if (leavesNoFile && !seen.contains(log)) {
          return;
        }
        story.append("\nlogrotate ").append(log).append(rotationOf(log));
        rig.logrotate(log, rotationOf(log).toArray(String[]::new));
        seen.removeIf(name -> name.startsWith(log));
        maybeWrite(log);
      }
      case 4 -> {
        // A writer that has not reopened its log.
        boolean isRenamed = !rotationOf(log).contains("copytruncate");
        write(isRenamed && Files.exists(rig.logs.resolve(log + ".1")) ? log + ".1" : log);
      }
      case 5 -> {
        List<String> doomed = present(".*").stream().filter(seen::contains).toList();
        if (faults != Faults.RENAMES && !doomed.isEmpty()) {
          String file = pick(doomed);
          seen.remove(file);
          shell("rm " + file);
          rig.pass(Duration.ofMillis(1));
        }
      }
      case 12, 13, 14, 15, 16, 17 -> {
        if (Files.exists(rig.logs.resolve(log))) {
          maybeWrite(log);
          edit(log);
          maybeWrite(log);
        }
      }
      default -> write(log);
    }
  }

  private void edit(String log) throws IOException {
    String first =
        Files.readAllLines(rig.logs.resolve(log)).stream()
            .filter(line -> line.startsWith("{"))
            .findFirst()
            .orElse("");
    boolean wasRead = rig.arrivals.stream().anyMatch(each -> each.text().equals(first));
    List<String> archives = present(".*\\.gz").stream().filter(seen::contains).toList();
    switch (random.nextInt(7)) {
      case 0 -> shell(wasRead ? ": > " + log : "true");
      case 1 -> shell(wasRead ? "tail -n 2 %1$s > ../t; cat ../t > %1$s".formatted(log) : "true");
      case 2, 3 -> {
        String script = pick(List.of("s/xxxx/y/", "s/\"e\",/\"e\", /", "2s/\"e\",/\"e\", /"));
        shell(
            "sed -i%s '%s' %s"
                .formatted(rig.pattern.equals("*") ? "" : pick(List.of("", ".bak")), script, log));
        seen.remove(log);
      }
      case 4 -> shell(wasRead ? "cp %s copy%d.log".formatted(log, ++names) : "true");
      case 5 -> {
        String archive = archives.isEmpty() ? "" : pick(archives);
        if (!archive.isEmpty() && !Files.exists(rig.logs.resolve(archive.replace(".gz", "")))) {
          seen.remove(archive);
          shell("gunzip " + archive + "; true");
          step();
          shell("gzip " + archive.replace(".gz", ""));
        }
      }
      default -> {
        if (rotationOf(log).contains("copytruncate")) {
          // Lines between the copy and the truncation are in no file.
          shell("cp %1$s %1$s-2027%2$d".formatted(log, ++names));
          write(log);
          shell(": > " + log);
        } else if (wasRead) {
          shell("cat %1$s >> %1$s-2026".formatted(log));
          step();
          shell(": > " + log);
        }
      }
    }
  }

  private void shell(String command) throws IOException {
    story.append("\n").append(command);
    rig.shell(command);
  }

  private void step() throws IOException {
    if (!isInOutage && rig.isRunning() && random.nextBoolean()) {
      story.append("\nstep");
      rig.step();
    }
  }

  private void maybeWrite(String file) throws IOException {
    if (random.nextBoolean()) {
      write(file);
    }
  }

  private void write(String file) throws IOException {
    story.append("\nwrite to ").append(file);
    Path path = rig.logs.resolve(file);
    if (!Files.exists(path) || Files.size(path) == 0) {
      rig.write(file, banner);
    }
    for (int left = random.nextInt(1, 5); left > 0; left--) {
      String key = "k%05d".formatted(++names);
      String line =
          format.formatted("\"event\":\"e\",\"time\":%d,\"k\":\"%s\"".formatted(rig.nowNs, key));
      story.append(" ").append(key);
      writtenNs.put(key, rig.nowNs);
      int cut = random.nextInt(line.length());
      rig.write(file, line.substring(0, cut));
      if (random.nextInt(10) == 0) {
        step();
      }
      rig.write(file, line.substring(cut));
    }
  }
}
