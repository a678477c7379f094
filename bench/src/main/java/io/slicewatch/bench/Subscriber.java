package io.slicewatch.bench;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Follows the verdicts, and hands those of one part to its expectations. A verdict has arrived when
 * its bytes have: another thread reads them, so that checking a storm does not delay the next page.
 */
final class Subscriber implements AutoCloseable {
  private final Target target;
  private final Expectations expectations;
  private final int part;
  private final int parts;
  private final ExecutorService checker =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("checker").factory());
  private volatile boolean closed;

  Subscriber(Target target, Expectations expectations, int part, int parts) {
    this.target = target;
    this.expectations = expectations;
    this.part = part;
    this.parts = parts;
  }

  /** Starts at the end of what is stored, and ignores verdicts about times before the run. */
  void start(long startNanos, long clusterStartNs, Consumer<String> log) {
    long end = target.verdictsEnd();
    Thread.ofPlatform()
        .daemon()
        .name("subscriber")
        .start(() -> {
          for (long cursor = end; !closed; ) {
            try {
              Target.Page page = target.verdicts(cursor);
              long arrivedNs = System.nanoTime() - startNanos;
              cursor = page.next();
              checker.execute(
                  () -> check(page.lines(), arrivedNs, clusterStartNs - Workload.SECOND_NS));
            } catch (RuntimeException unreachable) {
              if (!closed) {
                log.accept("cannot read verdicts, and trying again: " + unreachable.getMessage());
              }
            }
          }
        });
  }

  /** Stops following, and checks what has arrived. */
  @Override
  public void close() {
    closed = true;
    checker.close();
  }

  private void check(byte[] lines, long arrivedNs, long earliestNs) {
    new String(lines, StandardCharsets.UTF_8)
        .lines()
        .map(JsonMapper.shared()::readTree)
        .forEach(verdict -> check(verdict, arrivedNs, earliestNs));
  }

  private void check(JsonNode verdict, long arrivedNs, long earliestNs) {
    Map<String, String> keys = new TreeMap<>();
    verdict
        .required("binding")
        .properties()
        .forEach(key -> keys.put(key.getKey(), key.getValue().asString()));
    String owning = keys.isEmpty() ? "" : List.copyOf(keys.values()).getLast();
    long timeNs =
        Duration.between(Instant.EPOCH, Instant.parse(verdict.required("time").asString()))
            .toNanos();
    if (Ids.ownerOf(owning, parts) != part || timeNs < earliestNs) {
      return;
    }
    String rule = verdict.required("rule").asString();
    String binding =
        keys.entrySet().stream().map(Object::toString).collect(Collectors.joining(","));
    if (verdict.required("verdict").asString().equals("violation")) {
      String message = verdict.required("message").asString();
      expectations.violation(
          verdict.required("id").asString(),
          new Expectations.Identity(rule, binding, message),
          timeNs,
          arrivedNs);
    } else {
      expectations.inconclusive(rule, binding, verdict.path("reason").asString(""));
    }
  }
}
