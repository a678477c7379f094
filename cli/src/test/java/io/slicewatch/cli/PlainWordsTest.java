package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class PlainWordsTest {
  private static final List<String> WORDS =
      List.of(
          "a.rules", "b c.rules", "--events", "--events", "-", "t", "--json", "--until", "--", "");

  @Test
  void theShortCutAgreesWithPicocli() {
    SplittableRandom random = new SplittableRandom(1);
    int taken = 0;
    for (int round = 0; round < 20_000; round++) {
      Stream<String> rest = random.ints(random.nextInt(7), 0, WORDS.size()).mapToObj(WORDS::get);
      String[] words = Stream.concat(Stream.of("check"), rest).toArray(String[]::new);
      CheckCommand plain = CheckCommand.ofPlainWords(words);
      if (plain != null) {
        CommandLine line = Main.commandLine(words).parseArgs(words).asCommandLineList().getLast();
        assertThat(plain).usingRecursiveComparison().isEqualTo(line.getCommand());
        taken++;
      }
    }
    assertThat(taken).isGreaterThan(50);
  }
}
