package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.engine.Verdict;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/**
 * A release with one more level, built from today's sources in the way that {@code
 * docs/upgrading.md} prescribes. That level changes the message that carries a log's entries, the
 * format of checkpoints, and the text of every verdict.
 */
final class NextRelease {
  static final int LEVEL = Release.highestLevel() + 1;
  static final int CHECKPOINT_FORMAT = 1_000;
  static final String VERDICT_SUFFIX = ", at the next level";

  /** What a node prints when the new message arrives. */
  static final String NEW_MESSAGE = "an entry came as Extend";

  private static final String PACKAGE = "io/slicewatch/cluster/";

  private final Map<String, String> edited = new LinkedHashMap<>();

  private NextRelease() {}

  /** Compiles the classes that differ into a folder, which goes in front of the class path. */
  static void buildInto(Path folder) throws IOException {
    NextRelease next = new NextRelease();
    next.edit("map/Release", "HIGHEST_LEVEL = ", "HIGHEST_LEVEL = 1 + ");
    next.changeAMessage();
    next.changeAStoredFormat();
    next.changeAVerdict();
    next.compile(folder);
    String table = PACKAGE + "runtime/message-ids.txt";
    String messages = Files.readString(Path.of("../cluster/src/main/resources", table));
    write(folder, table, messages + "9000 log.LogSite$Extend compact\n");
    write(folder, PACKAGE + "map/release.properties", "version=next\n");
  }

  private void changeAMessage() throws IOException {
    String send = "void send(int node, LogMessage message) {";
    edit("log/LogSite", "final class LogSite", "public final class LogSite");
    edit(
        "log/LogSite",
        send,
        """
        public record Extend(byte[] entry, long offset, long uncommitted, long epoch)
            implements io.slicewatch.cluster.runtime.Message {}

        %s
          if (map.level() >= %d && message instanceof LogMessage.Append old) {
            context.send(
                Address.log(node, chain.id()),
                new Extend(old.entry(), old.offset(), old.offset() - old.committed(), old.epoch()));
            return;
          }
        """
            .formatted(send, LEVEL));
    String receive = "case LogMessage own ->";
    edit(
        "log/LogActor",
        receive,
        """
        case LogSite.Extend(byte[] entry, long offset, long uncommitted, long of) -> {
          System.out.println("%s");
          receive(from.node(), new LogMessage.Append(of, offset, offset - uncommitted, entry));
        }
        %s
        """
            .formatted(NEW_MESSAGE, receive));
  }

  private void changeAStoredFormat() throws IOException {
    edit(
        "shard/Checker",
        "StateHeader.VERSION",
        "site.map().level() >= %d ? %d : StateHeader.VERSION".formatted(LEVEL, CHECKPOINT_FORMAT));
    edit(
        "shard/StateReader",
        "if (read.version()",
        "if (read.version() != %d && read.version()".formatted(CHECKPOINT_FORMAT));
  }

  private void changeAVerdict() throws IOException {
    String components =
        Stream.of(Verdict.class.getRecordComponents())
            .map(component -> "verdict." + component.getName() + "()")
            .collect(Collectors.joining(", "))
            .replace("message()", "message() + \"" + VERDICT_SUFFIX + "\"");
    edit(
        "shard/ShardSite",
        "publisher.publish(CalendarSkew",
        """
        if (map.levelAt(verdict.timeNs()) >= %d) {
          verdict = new Verdict(%s);
        }
        publisher.publish(CalendarSkew
        """
            .formatted(LEVEL, components));
  }

  private void edit(String type, String old, String replacement) throws IOException {
    String file = PACKAGE + type + ".java";
    String source =
        edited.getOrDefault(file, Files.readString(Path.of("../cluster/src/main/java", file)));
    assertThat(source).as("the place of an edit in %s", type).contains(old);
    edited.put(file, source.replace(old, replacement));
  }

  private void compile(Path folder) throws IOException {
    List<String> words =
        new ArrayList<>(
            List.of(
                "-proc:none",
                "-d",
                folder.toString(),
                "-cp",
                System.getProperty("java.class.path")));
    for (Map.Entry<String, String> file : edited.entrySet()) {
      write(folder, file.getKey(), file.getValue());
      words.add(folder.resolve(file.getKey()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int status =
        ToolProvider.getSystemJavaCompiler().run(null, null, errors, words.toArray(String[]::new));
    assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
  }

  private static void write(Path folder, String file, String text) throws IOException {
    Files.createDirectories(folder.resolve(file.substring(0, file.lastIndexOf('/'))));
    Files.writeString(folder.resolve(file), text);
  }
}
