package io.slicewatch.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.reference.Finding;
import io.slicewatch.reference.Interpreter;
import io.slicewatch.reference.LookupMiss;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ShardingPreservesMeaningTest {
  static IntStream seeds() {
    return IntStream.concat(RandomCase.seedsOfWholeLanguage(150), RandomCase.seedsOfLookups(75));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anyCutsGiveTheInterpretersVerdictsWithEqualIds(int seed) {
    RandomCase given = new RandomCase(seed, 4, 250);
    List<Input.Event> inputs = Input.accepted(given.trace);

    List<Verdict> whole = Fleet.plain(given.program).run(inputs, given.endNs);
    List<Verdict> cut = Fleet.restless(given.program, given.random).run(inputs, given.endNs);

    List<Finding> expected =
        new ArrayList<>(Interpreter.check(given.rules, given.trace, given.endNs));
    given
        .rules
        .rules()
        .forEach(rule -> expected.addAll(LookupMiss.findings(given.trace, given.rules, rule)));
    assertThat(whole.stream().map(Fleet::finding).sorted().toList())
        .as(given.text)
        .isEqualTo(expected.stream().sorted().toList());
    assertThat(Fleet.json(cut)).as(given.text).isEqualTo(Fleet.json(whole));
  }
}
