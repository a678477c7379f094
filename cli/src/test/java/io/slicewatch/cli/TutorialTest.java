package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows the tutorial: saves its files, runs its commands and compares what they print. */
class TutorialTest {
  private static final Pattern BLOCK =
      Pattern.compile("(?s)(?:Save this as `([^`]+)`:\n\n```\\w*|```console)\n(.*?)```");
  private static final int ALERT_TRIES = 30;

  @TempDir Path folder;
  private final int port = LocalCluster.freePorts(3);
  private final List<Process> running = new ArrayList<>();
  private int commands;

  @Test
  @Timeout(240)
  void worksWordForWord() throws Exception {
    String page = Files.readString(Path.of("../docs/tutorial.md"));
    for (int node = 0; node < 3; node++) {
      page = page.replaceAll("\\b740" + node + "\\b", Integer.toString(port + node));
    }
    for (Matcher block = BLOCK.matcher(page); block.find(); ) {
      if (block.group(1) != null) {
        Files.writeString(folder.resolve(block.group(1)), block.group(2));
        continue;
      }
      for (String step : Pattern.compile("(?m)^\\$ slicewatch ").split(block.group(2), -1)) {
        if (!step.isEmpty()) {
          run(step.substring(0, step.indexOf('\n')), step.substring(step.indexOf('\n') + 1));
        }
      }
    }
    assertThat(commands).isEqualTo(page.lines().filter(line -> line.startsWith("$ ")).count());
  }

  private void run(String command, String expected) throws Exception {
    commands++;
    Process process = start(command);
    if (command.startsWith("up ")) {
      running.add(process);
      assertThat(process.inputReader(UTF_8).readLine()).isEqualTo(expected.strip());
      return;
    }
    String output = output(process);
    for (int i = 0; i < ALERT_TRIES && output.isEmpty() && command.startsWith("alerts "); i++) {
      output = output(start(command));
    }
    assertThat(process.waitFor()).as(command).isEqualTo(command.startsWith("check ") ? 1 : 0);
    assertThat(steady(output)).as(command).isEqualTo(steady(expected));
  }

  private Process start(String command) throws IOException {
    return Processes.commandAsTyped(command.split(" ", -1))
        .directory(folder.toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static String output(Process process) throws IOException {
    return new String(process.getInputStream().readAllBytes(), UTF_8);
  }

  /** Takes out IDs and, once a cluster runs, the times that the page says will differ. */
  private String steady(String output) {
    String text = output.strip().replaceAll("id \\p{XDigit}{32}", "id ID");
    return running.isEmpty()
        ? text
        : text.replaceAll("\\d{4}-[-\\d]+T[:.\\d]+Z *", "TIME ").replaceAll("_ns\":-?\\d+", "_ns");
  }

  @AfterEach
  void stopTheCluster() throws InterruptedException {
    for (Process process : running) {
      process.destroy();
      process.waitFor();
    }
  }
}
