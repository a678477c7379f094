package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.feed.Conversion;
import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Sources;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.Events;
import io.slicewatch.traces.RecordDecoder;
import io.slicewatch.traces.TraceException;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A line is logged once for several old texts. Each must get from the log what it would have read
 * from the line by itself.
 */
class FieldsAsSentTest {
  private static final String GAP = "a gap";
  private static final String FIVE_AS_TEXT = "0135";
  private static final long NOW_NS = 1_000_000_000_000L;
  private static final List<String> NAMES = List.of("a", "b", "c");
  private static final List<String> TYPES = List.of("int", "decimal", "text", "key", "bool");
  private static final List<String> VALUES = List.of("5", "1.5", "\"x\"", "\"\"", "true", "null");

  /** A text of the rule, which reads one field. */
  private record Text(String field, String type, boolean isOptional) {
    String file(int edition) {
      String from = field.equals("c") ? " from \"n.c\"" : "";
      return """
      event pay(id: key, %s: %s%s%s)
      rule r per id { state start { on pay -> s%d } state s%<d { on pay if %s fail "x" } }
      """
          .formatted(
              field,
              isOptional ? "optional " : "",
              type,
              from,
              edition,
              (isOptional ? "has(%s) and %<s == %<s" : "%s == %<s").formatted(field));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {Release.SECOND_LEVEL, Release.THIRD_LEVEL})
  void whateverOtherFieldsAreMissingOrDoNotFit(int level) {
    Random random = new Random(level);
    int values = 0;
    for (int round = 0; round < 200; round++) {
      List<Text> texts =
          IntStream.range(0, 4)
              .mapToObj(_ -> new Text(any(NAMES, random), any(TYPES, random), random.nextBoolean()))
              .toList();
      List<AppliedRules> history = new ArrayList<>();
      texts.forEach(text -> add(history, text.file(history.size())));
      add(history, "event pay(id: key) rule r per id { state start { on pay fail \"x\" } }");
      Program program = Program.of(history, 0);
      Declarations declared = new Readings(program, last(program, level), NOW_NS).posted;
      for (int i = 0; i < 20; i++) {
        String line = line(random);
        for (int edition = 0; edition < texts.size(); edition++) {
          Text text = texts.get(edition);
          RuleSet alone = RuleSet.compile(text.file(edition));
          String expected = readAlone(line, alone, text.field);
          String got = read(line, declared, presentType(program, edition), text.field);
          boolean isExcused =
              level < Release.THIRD_LEVEL
                  && (got.equals(GAP)
                      ? anotherReadsItOtherwise(line, texts, text)
                      : expected.equals(GAP)
                          && got.equals(FIVE_AS_TEXT)
                          && isAlsoAKey(texts, text));
          if (!isExcused) {
            assertThat(got).as("%s, for text %d of %s", line, edition, texts).isEqualTo(expected);
          }
          values += got.equals(GAP) ? 0 : 1;
        }
      }
    }
    assertThat(values).isGreaterThan(500);
  }

  /**
   * With no attempts, one text's misfit, or its other type for a field, may cost all their values.
   */
  private static boolean anotherReadsItOtherwise(String line, List<Text> texts, Text text) {
    return texts.stream()
        .anyMatch(other ->
            readAlone(line, RuleSet.compile(other.file(0)), other.field).equals(GAP)
                || (other.field.equals(text.field) && !other.type.equals(text.type)));
  }

  /** A number is then logged as that key's digits, and a key can stand for a text. */
  private static boolean isAlsoAKey(List<Text> texts, Text text) {
    return texts.stream()
        .anyMatch(other -> other.field.equals(text.field) && other.type.equals("key"));
  }

  /** A backtest may read any declared field, though no rule in force does. */
  @Test
  void aFieldThatNoRuleReadsIsKeptIfItFits() {
    String event = "event pay(id: key, a: int, b: text, c: bool from \"n.c\")";
    List<AppliedRules> history = new ArrayList<>();
    String rule = " rule r per id { state start { on pay fail \"x\" } }";
    add(history, "event pay(id: key)" + rule);
    add(history, event + rule);
    Program program = Program.of(history, 0);
    Declarations declared =
        new Readings(program, last(program, Release.THIRD_LEVEL), NOW_NS).posted;
    RuleSet tried =
        RuleSet.compile(
            "event pay(id: key, a: int) rule t per id { state start { on pay if a > 1 fail \"x\" } }");
    Random random = new Random(1);
    for (int i = 0; i < 200; i++) {
      String line = line(random);
      assertThat(read(line, declared, Program.of(tried).latestType("pay"), "a"))
          .as(line)
          .isEqualTo(readAlone(line, tried, "a"));
    }
  }

  private static void add(List<AppliedRules> history, String file) {
    history.add(new AppliedRules(RuleSet.compile(file), history.size(), Set.of()));
  }

  private static Change last(Program program, int level) {
    int number = program.history().size() - 1;
    return new Change(
        number, Map.of(), null, Set.of(), Map.of(), Map.of(), false, number, Set.of(), true, true,
        true, null, level);
  }

  private static <T> T any(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }

  private static String line(Random random) {
    String nested = random.nextInt(6) == 0 ? "7" : "{\"c\":" + any(VALUES, random) + "}";
    return "{\"event\":\"pay\",\"id\":\"k\",\"a\":%s,\"b\":%s,\"n\":%s}"
        .formatted(any(VALUES, random), any(VALUES, random), nested);
  }

  private static RoutedType presentType(Program program, int version) {
    return program.rule(version).routes().stream()
        .filter(route -> route.appliesAt(NOW_NS))
        .map(Route::type)
        .findFirst()
        .orElseThrow();
  }

  private static String readAlone(String line, RuleSet rules, String field) {
    try {
      return read(line, new Declarations(rules), Program.of(rules).latestType("pay"), field);
    } catch (TraceException misfit) {
      return GAP;
    }
  }

  /** Logs a line, and tells what one type then has for a field. */
  private static String read(String line, Declarations declared, RoutedType type, String field) {
    RecordDecoder decoder = new RecordDecoder(declared, new Sources());
    decoder.decode(line.getBytes(UTF_8), NOW_NS);
    Events events = decoder.events();
    EventSchema logged = declared.schemas().get(events.type(0));
    ByteWriter converted = new ByteWriter(64);
    if (new Conversion(logged, type).refuses(NOW_NS, events.bytes(), events.offset(0), converted)) {
      return GAP;
    }
    byte[] bytes = converted.array();
    int index = type.schema().indexOf(field);
    int[] offsets = new int[type.fieldTypes().length];
    type.locateFields(bytes, 0, false, offsets);
    int end = offsets[index] + Values.length(type.fieldTypes()[index], bytes, offsets[index]);
    return type.hasValue(index, bytes, offsets)
        ? HexFormat.of().formatHex(Arrays.copyOfRange(bytes, offsets[index], end))
        : "absent";
  }
}
