package io.slicewatch.faultcheck.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.Timestamps;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import tools.jackson.databind.json.JsonMapper;

/** Applies the rules, edits two of them, and plays the events that show which text is in force. */
final class RuleEditor {
  private static final String FILE = "faultcheck.rules";
  private static final int LOCKED_DOORS = 150;
  private static final int WAITING_GATES = 40;

  private RuleEditor() {}

  /** Applies one text of the rules, and returns when it took effect. Only a revision has a past. */
  static long apply(ClusterApi api, int edition, int revision)
      throws IOException, InterruptedException {
    return apply(api, FILE, text(edition, revision), revision == 1);
  }

  static long apply(ClusterApi api, String file, String text, boolean fresh)
      throws IOException, InterruptedException {
    ClusterApi.Answer answer = put(api, file, text, fresh);
    if (answer.status() != 200) {
      throw new IOException("the rules were refused: " + answer.body());
    }
    return Timestamps.parse(answer.json().path("effective").asString());
  }

  static void editMidway(RunContext run) throws IOException, InterruptedException {
    Thread.sleep(run.workload.length().dividedBy(2));
    int badFileStatus =
        put(run.api, FILE, text(3, 1) + "rule unfinished per door {", true).status();
    run.history.add(new Entry.RulesEdited(apply(run.api, 2, 1), badFileStatus));
    Thread.sleep(run.workload.length().dividedBy(10));
    run.history.add(new Entry.RuleRevised(apply(run.api, 2, 2)));
  }

  /** Locks doors, and enters each a few seconds later. */
  static void play(RunContext run) throws InterruptedException {
    RecordedSource source = run.connect("doors", Types.LOCK, Types.ENTER);
    source.emitter.connected().join();
    Queue<String> locked = new ArrayDeque<>();
    for (long door = 0; run.playing() || !locked.isEmpty(); door++) {
      if (run.playing()) {
        String key = run.name("d" + door);
        run.sent("lock", key, 0, source.emit(source.event(Types.LOCK).set("door", key)));
        locked.add(key);
        Thread.sleep(25);
      }
      if (locked.size() > LOCKED_DOORS || !run.playing()) {
        String key = locked.remove();
        run.sent("enter", key, 0, source.emit(source.event(Types.ENTER).set("door", key)));
      }
    }
    run.close(source);
  }

  /** Shows a badge at most gates, and passes each about a second later. */
  static void passGates(RunContext run) throws InterruptedException {
    RecordedSource source = run.connect("gates", Types.BADGE, Types.PASS);
    source.emitter.connected().join();
    for (long gate = 0; run.playing(); gate++) {
      if (gate % 5 > 0) {
        String key = run.name("g" + gate);
        run.sent("badge", key, 0, source.emit(source.event(Types.BADGE).set("gate", key)));
      }
      if (gate >= WAITING_GATES) {
        String key = run.name("g" + (gate - WAITING_GATES));
        run.sent("pass", key, 0, source.emit(source.event(Types.PASS).set("gate", key)));
      }
      Thread.sleep(25);
    }
    run.close(source);
  }

  private static String text(int edition, int revision) throws IOException {
    try (InputStream in = requireNonNull(RuleEditor.class.getResourceAsStream(FILE))) {
      return new String(in.readAllBytes(), UTF_8)
          .replace("EDITION", Integer.toString(edition))
          .replace("REVISION", Integer.toString(revision));
    }
  }

  private static ClusterApi.Answer put(ClusterApi api, String file, String text, boolean fresh)
      throws InterruptedException {
    Map<String, Object> request = Map.of("files", Map.of(file, text), "fresh", fresh);
    return api.insist("PUT", "/v1/rules", JsonMapper.shared().writeValueAsString(request));
  }
}
