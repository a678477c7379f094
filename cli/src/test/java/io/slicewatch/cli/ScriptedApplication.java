package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.EmitStatus;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.stream.Stream;

/**
 * A process that does what its input says, as in {@code clients/scripted/README.md}. Its answer to
 * an event also has its wall clock. It needs only its first argument, and exits at the end of its
 * input, without closing.
 */
final class ScriptedApplication {
  private ScriptedApplication() {}

  public static void main(String[] args) {
    EmitterBuilder builder = Emitter.builder(args[0]).connectWait(Duration.ofMinutes(1));
    Stream<String> types = Stream.of("hold", "capture", "release");
    if (args.length > 1) {
      builder = builder.bufferBytes(Integer.parseInt(args[1]));
      types = Stream.of(args).skip(2);
    }
    Emitter emitter =
        builder.declare(types.map(ScriptedApplication::type).toArray(EventType[]::new)).connect();
    System.out.println("connected");
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(line -> System.out.println(answer(emitter, line.split(" ", -1))));
  }

  private static String answer(Emitter emitter, String[] words) {
    return switch (words[0]) {
      case "pass" -> CausalTag.format(emitter.tagAfter(CausalTag.parse(words[1])));
      case "close" -> {
        emitter.close();
        yield "closed";
      }
      default -> {
        EmitStatus status = emit(emitter, words);
        yield status + " " + CausalTag.format(emitter.tag()) + " " + System.currentTimeMillis();
      }
    };
  }

  private static EmitStatus emit(Emitter emitter, String[] words) {
    long tag = CausalTag.parse(words.length > 2 ? words[2] : null);
    Event event = emitter.event(type(words[0])).set("hold", words[1]).after(tag);
    if (words.length > 3) {
      event =
          words[3].equals("wrong")
              ? event.set("amount", true)
              : event.set("amount", Long.parseLong(words[3]));
      event = event.set("note", words[4]);
    }
    return event.emit();
  }

  private static EventType type(String name) {
    EventType keyed = EventType.named(name).key("hold");
    return name.startsWith("refund") ? keyed.integer("amount").text("note") : keyed;
  }
}
