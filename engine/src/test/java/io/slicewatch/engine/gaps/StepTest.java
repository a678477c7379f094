package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.RandomCase;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class StepTest {
  static IntStream seeds() {
    return RandomCase.seedsOfWholeLanguage(100);
  }

  /** Whole traces seldom put a value on the very edge of a range, so this does it on purpose. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aStepOverRangesIncludesTheStepOfAnyValuesInThem(int seed) {
    RandomCase given = new RandomCase(seed, 4, 1);
    for (RuleVersion rule : given.program.rules()) {
      RuleShape shape = new RuleShape(rule);
      for (int i = 0; i < 200; i++) {
        int trigger = given.random.nextInt(rule.rule().triggers().size());
        int state = given.random.nextInt(rule.stateCount());
        Value[] exact = new Value[rule.variables().count()];
        Value[] loose = new Value[exact.length];
        Arrays.setAll(exact, v -> some(given, rule.variables().type(v)));
        Arrays.setAll(loose, v -> around(given, exact[v], rule.variables().type(v)));
        Map<String, Value> fields = new HashMap<>();
        Map<String, Value> looseFields = new HashMap<>();
        for (EventSchema.Field field : rule.route(trigger).stepType().schema().fields()) {
          Value value = some(given, field.type());
          fields.put(field.name(), value);
          looseFields.put(field.name(), around(given, value, field.type()));
        }

        List<Move> real = moves(shape, trigger, state, exact, fields);

        assertThat(real).hasSize(1);
        if (real.getFirst().overflows()) {
          // A gap is taken to hold no value that overflows.
          continue;
        }
        assertThat(moves(shape, trigger, state, loose, looseFields))
            .as(rule.rule().text())
            .anyMatch(move ->
                move.to().covers(real.getFirst().to()) && move.fails() == real.getFirst().fails());
      }
    }
  }

  private static List<Move> moves(
      RuleShape shape, int trigger, int state, Value[] variables, Map<String, Value> fields) {
    List<Move> moves = new ArrayList<>();
    new Step(shape, trigger, fields, Value.of(RandomCase.START_NS), Step.Count.ONE)
        .move(new World(state, variables, World.NO_DEADLINE, null), 0, Case.nothing(shape), moves);
    return moves;
  }

  private static Value some(RandomCase given, FieldType type) {
    return switch (given.traces.value(type)) {
      case Long number -> Value.of(number);
      case BigDecimal decimal -> Value.of(decimal.movePointRight(6).longValueExact());
      case Boolean bool -> bool ? Value.TRUE : Value.FALSE;
      case Object text -> Value.of(text.toString());
    };
  }

  private static Value around(RandomCase given, Value value, FieldType type) {
    Value any = Value.any(type);
    return switch (given.random.nextInt(4)) {
      case 0 -> value;
      case 1 -> any;
      case 2 -> value.join(some(given, type));
      default -> value.join(some(given, type)).join(some(given, type));
    };
  }
}
