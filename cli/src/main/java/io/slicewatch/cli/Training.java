package io.slicewatch.cli;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import tools.jackson.databind.json.JsonMapper;

/**
 * Runs the commands that need no cluster, so that the JVM can record which classes they load and
 * which code is hot. {@code bin/share-classes} keeps that record for later runs.
 */
final class Training {
  private static final int HOLDS = 160_000;
  private static final int OPEN_HOLDS = 40_000;
  private static final long START_NS = 1_799_056_800_000_000_000L;

  private Training() {}

  /** Takes the folder of examples, and a scratch folder. */
  public static void main(String[] args) throws IOException {
    Path examples = Path.of(args[0]);
    String rules = examples.resolve("tallyfin.rules").toString();
    Path trace = Path.of(args[1], "trace.jsonl");
    try (Writer out = Files.newBufferedWriter(trace)) {
      writeTrace(out);
    }
    Main.run("--help");
    Main.run("check", rules, "--events", examples.resolve("tallyfin.jsonl").toString());
    Main.run("check", rules, "--events", trace.toString(), "--json");
    Main.run("rules", "test", examples.resolve("tallyfin.tests").toString());
    JsonMapper.shared().writeValueAsBytes(Map.of("files", Map.of("name", ""), "fresh", true));
    System.exit(0);
  }

  /** Has a little of everything, since code for a branch that was never seen is thrown away. */
  private static void writeTrace(Writer out) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    String[] open = new String[OPEN_HOLDS];
    for (int i = 0; i < HOLDS; i++) {
      long timeNs = START_NS + i * 1_000_000L / 3;
      String account = ",\"account\":\"acct_" + random.nextInt(1 << random.nextInt(16)) + '"';
      int slot = random.nextInt(OPEN_HOLDS);
      if (open[slot] != null) {
        String rest = ", \"after\": \"" + Instant.EPOCH.plusNanos(timeNs - 5000) + '"' + open[slot];
        out.write(line(i % 7 == 0 ? "release" : "capture", timeNs, rest, random));
      }
      open[slot] = ",\"hold\":\"" + key(random) + '"';
      out.write(line("hold", timeNs, account + open[slot], random));
      if (i % 100 < 2 && account.length() > 22) {
        out.write(line("close", timeNs, account, random) + line("reopen", timeNs, account, random));
      }
    }
  }

  private static String key(SplittableRandom random) {
    long n = random.nextLong() >>> 1;
    return switch (random.nextInt(12)) {
      case 0 -> Long.toString(n);
      case 1 -> "h-" + n;
      case 2 -> "holds/é/" + n;
      case 3 -> "\\u00e9\\/" + n;
      default -> new UUID(n, random.nextLong()).toString();
    };
  }

  private static String line(String type, long timeNs, String rest, SplittableRandom random) {
    Instant time =
        Instant.EPOCH.plusNanos(timeNs - timeNs % (random.nextBoolean() ? 1 : 1_000_000));
    String extra = random.nextInt(100) == 0 ? ",\"tags\":{\"a\":[1.5,true,null]}" : "";
    int amount = type.equals("hold") ? 5000 : random.nextInt(5002);
    return "{\"event\":\""
        + type
        + "\",\"time\":\""
        + time
        + "\",\"source\":\"s"
        + random.nextInt(500)
        + '"'
        + rest
        + ",\"amount\":"
        + amount
        + extra
        + "}\n";
  }
}
