package io.slicewatch.engine;

import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The example rules, and a readable way to write inputs for them. Times are in seconds. */
public final class Tallyfin {
  public static final long SECOND = 1_000_000_000L;
  public static final String TEXT = read(Path.of("../examples/tallyfin.rules"));
  public static final Program PROGRAM = Program.of(RuleSet.compile(TEXT));

  private final List<Input> inputs = new ArrayList<>();
  private final long firstSequence;

  public Tallyfin(long firstSequence) {
    this.firstSequence = firstSequence;
  }

  public static long at(int second) {
    return RandomCase.START_NS + second * SECOND;
  }

  /** Adds a hold of 100. */
  public Tallyfin hold(int second, String account, String hold) {
    return event(second, "hold", Map.of("account", account, "hold", hold, "amount", 100L));
  }

  public Tallyfin capture(int second, String hold, long amount) {
    return event(second, "capture", Map.of("hold", hold, "amount", amount));
  }

  public Tallyfin release(int second, String hold) {
    return event(second, "release", Map.of("hold", hold));
  }

  public Tallyfin close(int second, String account) {
    return event(second, "close", Map.of("account", account));
  }

  public Tallyfin reopen(int second, String account) {
    return event(second, "reopen", Map.of("account", account));
  }

  public Tallyfin event(int second, String type, Map<String, Object> fields) {
    TraceEvent event = TraceEvent.of(type, "app", at(second), fields);
    inputs.add(Input.Event.accepted(event, firstSequence + inputs.size()));
    return this;
  }

  /** Makes the last event one that was dropped. */
  public Tallyfin lost() {
    inputs.add(((Input.Event) inputs.removeLast()).lost());
    return this;
  }

  /** Makes the last event one that was refused as late. */
  public Tallyfin arrivingAt(int second) {
    inputs.add(((Input.Event) inputs.removeLast()).lateUntil(at(second)));
    return this;
  }

  public Tallyfin notice(GapNotice notice) {
    inputs.add(new Input.Notice(notice));
    return this;
  }

  public List<Input> inputs() {
    return inputs;
  }

  /** Returns each verdict as its rule, keys, time, and message or "inconclusive". */
  public static List<String> summaries(List<Verdict> verdicts) {
    return verdicts.stream()
        .map(verdict ->
            "%s %s %d %s"
                .formatted(
                    verdict.rule().name(),
                    verdict.binding().isEmpty()
                        ? "*"
                        : String.join(",", verdict.binding().values()),
                    (verdict.timeNs() - RandomCase.START_NS) / SECOND,
                    verdict.isViolation() ? verdict.message() : "inconclusive"))
        .toList();
  }

  private static String read(Path path) {
    try {
      return Files.readString(path);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
