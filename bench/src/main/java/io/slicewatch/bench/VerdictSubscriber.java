package io.slicewatch.bench;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
final class VerdictSubscriber implements AutoCloseable {
  private final Target target;
  private final Expectations expectations;
  private final Set<String> rules;
  private final int part;
  private final int parts;
  private final ExecutorService checker =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name("checker").factory());
  private volatile long cursor;
  private volatile boolean closed;

  VerdictSubscriber(
      Target target, Expectations expectations, Set<String> rules, int part, int parts) {
    this.rules = rules;
    this.target = target;
    this.expectations = expectations;
    this.part = part;
    this.parts = parts;
  }

  /** Starts at the end of what is stored, and ignores verdicts of other rules or earlier times. */
  void start(long startNanos, long clusterStartNs, Consumer<String> log) {
    cursor = target.verdictsEnd();
    Thread.ofPlatform()
        .daemon()
        .name("subscriber")
        .start(() -> {
          while (!closed) {
            try {
              Target.Page page = target.verdicts(cursor);
              long arrivedNs = System.nanoTime() - startNanos;
              checker.execute(
                  () -> check(page.lines(), arrivedNs, clusterStartNs - Workload.SECOND_NS));
              cursor = page.next();
            } catch (RuntimeException unreachable) {
              if (!closed) {
                log.accept("cannot read verdicts, and trying again: " + unreachable.getMessage());
              }
            }
          }
        });
  }

  /** Every verdict before this cursor has arrived. */
  long cursor() {
    return cursor;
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
    long timeNs = Progress.epochNs(verdict.required("time").asString());
    String rule = verdict.required("rule").asString();
    if (!rules.contains(rule) || timeNs < earliestNs) {
      return;
    }
    if (keys.isEmpty() && verdict.has("lost_events")) {
      expectations.massLoss(rule, timeNs, verdict.required("lost_events").asLong());
    }
    if (Ids.ownerOf(owning, parts) != part) {
      return;
    }
    String binding =
        keys.entrySet().stream().map(Object::toString).collect(Collectors.joining(","));
    if (verdict.required("verdict").asString().equals("violation")) {
      String message = verdict.required("message").asString();
      Expectations.Identity identity = new Expectations.Identity(rule, binding, message);
      expectations.violation(verdict.required("id").asString(), identity, timeNs, arrivedNs);
      expectations.keepIfUnexpected(identity, verdict::toString);
    } else {
      boolean suspect = verdict.path("suspect").asBoolean(false);
      expectations.inconclusive(
          new Expectations.Identity(rule, binding, verdict.path("message").asString("")),
          timeNs,
          suspect,
          verdict.path("reason").asString(""));
    }
  }
}
