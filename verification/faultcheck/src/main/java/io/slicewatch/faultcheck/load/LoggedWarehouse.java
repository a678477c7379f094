package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Timestamps.SECOND;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.Timestamps;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.LongSupplier;

/**
 * A warehouse that is known only through its log file, which is rotated, and whose agent is killed.
 * Its lines have arrays of items, and keys inside paths.
 */
final class LoggedWarehouse implements AutoCloseable {
  private static final String RULES =
      """
      event boxed from "box packed" each "items"(item: new key from "items[].sku")
      event scanned from "GET"(item: key from "url.path" like "/scan/{}")
      rule scans per item {
        owner "warehouse"
        expect boxed followed by scanned within 5s, open until scanned for 1h
      }
      rule boxed_once per item { expect boxed at most once in any 1h }
      """;

  private static final int ITEMS_IN_A_BOX = 3;

  private record Box(String item, long atNs, long scanNs) {}

  private final RunContext run;
  private final Path command;
  private final LongSupplier clock;
  private final Path folder = Files.createTempDirectory("faultcheck");
  private final Path log = folder.resolve("warehouse.log");
  private volatile Process agent;

  LoggedWarehouse(RunContext run, Path command, LongSupplier clock)
      throws IOException, InterruptedException {
    this.run = run;
    this.command = command;
    this.clock = clock;
    RuleEditor.apply(run.api, "warehouse.rules", RULES, true);
    agent = startAgent();
  }

  /** Of 40 items, one is scanned too late and one never. */
  void play() throws IOException, InterruptedException {
    Queue<Box> due = new PriorityQueue<>(Comparator.comparingLong(Box::scanNs));
    for (int box = 0; run.playing() || !due.isEmpty(); box++) {
      long nowNs = clock.getAsLong();
      List<String> items = new ArrayList<>();
      for (int n = box * ITEMS_IN_A_BOX; run.playing() && items.size() < ITEMS_IN_A_BOX; n++) {
        String item = run.name("i" + n);
        items.add("{\"sku\":\"" + item + "\"}");
        if (n % 40 == 0) {
          run.history.add(new Entry.Boxed(item, Long.MAX_VALUE));
        } else {
          due.add(new Box(item, nowNs, nowNs + (n % 40 == 20 ? 8 : 1) * SECOND));
        }
      }
      write(nowNs, "box packed", "\"items\":[" + String.join(",", items) + "]");
      write(nowNs, "GET", "\"url\":{\"path\":\"/health\"}");
      while (!due.isEmpty() && due.element().scanNs <= nowNs) {
        Box next = due.remove();
        write(nowNs, "GET", "\"url\":{\"path\":\"/scan/" + next.item + "?by=7\"}");
        run.history.add(new Entry.Boxed(next.item, nowNs - next.atNs));
      }
      if (box % 30 == 29) {
        Files.move(log, folder.resolve("warehouse.log." + box));
      }
      Thread.sleep(250);
    }
  }

  private void write(long timeNs, String type, String members) throws IOException {
    String line =
        "{\"time\":\"%s\",\"msg\":\"%s\",%s}\n".formatted(Timestamps.format(timeNs), type, members);
    Files.writeString(log, line, CREATE, APPEND);
  }

  /** Kills the agent now and then. */
  void operate() throws IOException, InterruptedException {
    while (run.playing()) {
      long killedMs = System.currentTimeMillis();
      agent.destroyForcibly().waitFor();
      agent = startAgent();
      run.history.add(new Entry.AgentAway(System.currentTimeMillis() - killedMs));
      for (int second = 0; second < 20 && run.playing(); second++) {
        Thread.sleep(1000);
      }
    }
  }

  private Process startAgent() throws IOException {
    ProcessBuilder builder = builder("agent", "--tail", folder + "/*.log", "--event-column", "msg");
    builder.command().addAll(List.of("--max-delay", "1s", "--types", "boxed,scanned", "--fresh"));
    builder.command().addAll(List.of("--name", run.name("logs"), "--state-dir", folder + "/state"));
    Process started = builder.start();
    if (started.inputReader().lines().noneMatch(line -> line.startsWith("ready: following"))) {
      throw new IOException("the warehouse's agent did not start");
    }
    return started;
  }

  private ProcessBuilder builder(String... words) {
    ProcessBuilder builder = run.api.asClient(new ProcessBuilder(command.toString()));
    builder.command().addAll(List.of(words));
    builder.environment().put("SLICEWATCH_SPOOL_DIR", folder + "/spools");
    return builder.redirectError(Redirect.DISCARD);
  }

  /** Its source would be a gap for the next run. */
  void retire(long limitNs) throws IOException, InterruptedException {
    agent.destroyForcibly().waitFor();
    String name = run.name("logs");
    String now = Timestamps.format(clock.getAsLong());
    while (run.api.insist("GET", "/v1/sources", "").body().contains(name)
        && System.nanoTime() - limitNs < 0) {
      run.api.command("/v1/sources/retire", Map.of("names", List.of(name), "dead_since", now));
      Thread.sleep(500);
    }
  }

  @Override
  public void close() throws IOException {
    agent.destroyForcibly().onExit().join();
    new ProcessBuilder("rm", "-rf", folder.toString()).start().onExit().join();
  }
}
