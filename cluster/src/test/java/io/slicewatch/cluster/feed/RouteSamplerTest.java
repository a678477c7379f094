package io.slicewatch.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RouteSamplerTest {
  private static final String RULES =
      """
      event pay(id: key)
      rule none per id { state start { on pay fail "paid" } }
      """;
  private static final long MS = 1_000_000;
  private static final int EVENTS_A_MS = 400;

  private final List<RouteSample> sent = new ArrayList<>();
  private long nowNs;

  /** The sampler is new, as after a failover, so it has never seen the usual rate. */
  @ParameterizedTest
  @CsvSource({"350,1,1", "3500,0.9,1.5"})
  void aBacklogThatPassesAtTenTimesTheLoadIsNoSurge(int eventMs, double least, double most) {
    Route route = Program.of(RuleSet.compile(RULES)).rule(0).arrivals().getFirst();
    RouteSampler sampler = new RouteSampler(context(), 0);

    for (int event = 0; event < eventMs * EVENTS_A_MS; event++) {
      if (sampler.wantsNext()) {
        sampler.add(event * MS / EVENTS_A_MS, List.of(new SampledStep(route, event, -1)));
      }
    }
    nowNs = 350 * MS;
    sampler.report(1);

    assertThat(sent.getFirst().stepsPerSecond() / (1000 * EVENTS_A_MS)).isBetween(least, most);
  }

  private Context context() {
    SplittableRandom random = new SplittableRandom(1);
    return (Context)
        Proxy.newProxyInstance(
            Context.class.getClassLoader(),
            new Class<?>[] {Context.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "monotonicNs" -> nowNs;
                  case "random" -> random;
                  case "self" -> Address.log(0, 0);
                  case "send" -> sent.add((RouteSample) arguments[1]);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
