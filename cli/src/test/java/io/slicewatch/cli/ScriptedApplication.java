package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EventType;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;

/**
 * A process that emits what its input says, a line {@code TYPE KEY [TAG]} each, and answers with
 * the status, a tag and its wall clock. It exits at the end of its input, without closing.
 */
final class ScriptedApplication {
  private ScriptedApplication() {}

  public static void main(String[] args) {
    Emitter emitter =
        Emitter.builder(args[0])
            .declare(type("hold"), type("capture"), type("release"))
            .connectWait(Duration.ofMinutes(1))
            .connect();
    System.out.println("connected");
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .map(line -> line.split(" ", -1))
        .forEach(words -> {
          long tag = CausalTag.parse(words.length > 2 ? words[2] : null);
          EmitStatus status = emitter.event(type(words[0])).set("hold", words[1]).after(tag).emit();
          System.out.println(
              status + " " + CausalTag.format(emitter.tag()) + " " + System.currentTimeMillis());
        });
  }

  private static EventType type(String name) {
    return EventType.named(name).key("hold");
  }
}
