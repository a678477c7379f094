package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Damages traces at random. {@code -Dfuzz.rounds} runs more. */
class ReaderFuzzTest {
  private static final int ROUNDS = Integer.getInteger("fuzz.rounds", 10_000);
  private static final String BYTES = "\"\\{}[]:,.-+eE019 \t\r\n\0tfné;";
  private static final String RICH_MEMBERS =
      """
      "event":"p\\u0061y","time":1799056800,"id":"\\ud83d\\ude00\\/\\u00e9","n":1e2,"price":-25E-1,\
      "a":{"b":[1.5,{},[],"\\n",null],"c":true},"ok":false,"note":"\\"x\\\\\\t\\u53e3"}\
      """;

  private static final String NESTED_MEMBERS =
      """
      "event":"deep","time":1799056800,"a":{"x":[{"id":1}],"id":"\\u00e9","b":{"":{},"n":25}},"a.b":{"m":1}}\
      """;

  /** An escape in a name sends a line to Jackson, which thereby judges our own short cut. */
  @Test
  void theShortCutAgreesWithJackson() {
    agreeOnDamaged(TraceReaderTest.JSON.lines().toList().getLast().substring(1));
    agreeOnDamaged(RICH_MEMBERS);
    agreeOnDamaged(NESTED_MEMBERS);
  }

  private static void agreeOnDamaged(String members) {
    int accepted = 0;
    for (int seed = 0; seed < ROUNDS; seed++) {
      String rest = damage(members, new SplittableRandom(seed));
      List<String> plain = outcome("{\"x\":0," + rest, 999);
      assertThat(plain)
          .as("seed %d: %s", seed, rest)
          .isEqualTo(outcome("{\"\\u0078\":0," + rest, 999));
      accepted += plain.getFirst().startsWith("line") ? 0 : 1;
    }
    assertThat(accepted).isBetween(ROUNDS / 50, ROUNDS / 2);
  }

  @Test
  void theOutcomeDoesNotDependOnWhereTheInputIsCut() {
    String array = "[" + TraceReaderTest.JSON.strip().replace("}\n", "},\n") + "]";
    List<String> samples = List.of(TraceReaderTest.JSON, TraceReaderTest.CSV, array);
    for (int seed = 0; seed < ROUNDS; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String text = damage(samples.get(seed % samples.size()), random);
      assertThat(outcome(text, random.nextInt(1, 200)))
          .as("seed %d: %s", seed, text)
          .isEqualTo(outcome(text, 999));
    }
  }

  private static List<String> outcome(String text, int pieceBytes) {
    try {
      return Reading.of(text.getBytes(UTF_8), Reading.optionsFor(text), pieceBytes, 1).events();
    } catch (TraceException e) {
      return List.of("line " + e.line() + " " + e.field());
    }
  }

  private static String damage(String text, SplittableRandom random) {
    StringBuilder out = new StringBuilder(text);
    for (int edits = 1 + random.nextInt(2); edits > 0; edits--) {
      int at = random.nextInt(out.length());
      char other = BYTES.charAt(random.nextInt(BYTES.length()));
      switch (random.nextInt(3)) {
        case 0 -> out.deleteCharAt(at);
        case 1 -> out.insert(at, other);
        default -> out.setCharAt(at, other);
      }
    }
    return out.toString();
  }
}
