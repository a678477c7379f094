package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.emitter.EmitterStats;
import io.slicewatch.emitter.EventType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PlanterTest {
  /** An event, with the tag that it carried and the one that its emitter gave after it. */
  private record Sent(String type, Map<String, String> keys, long after, long tag) {}

  private final List<Sent> sent = new ArrayList<>();
  private long clockNs = 1;

  @Test
  void whatFollowsACloseCarriesTheTagOfThatCloseOrItsReopening() {
    Workload workload = new Workload(100_000, 30, 60, 0, 1, Set.of(), 1);
    List<Team> teams = Team.all(workload);
    SplittableRandom random = new SplittableRandom(1);
    Fleet fleet = new Fleet(workload, teams, 0, (_, _) -> new Recording());
    Payments payments = new Payments(workload, fleet, teams, new Ids(1, 0, 1), random, 0);
    PlayerScript script = new PlayerScript();
    new Planter(workload, script, payments, new Expectations(0, Stalls.NONE, List.of()), random)
        .plantUntil(workload.endNs());
    for (long nowNs = 0; script.stepsLeft() > 0; nowNs += MILLISECOND_NS) {
      clockNs += MILLISECOND_NS;
      script.playDue(nowNs);
    }

    Map<String, Sent> lastSteps = new HashMap<>();
    int followers = 0;
    for (Sent event : sent) {
      String account = event.keys.getOrDefault("account", "");
      Sent last = lastSteps.get(account);
      if (last != null) {
        assertThat(event.after).as("%s after %s", event, last).isEqualTo(last.tag);
        followers++;
      }
      if (event.type.equals("close") || (last != null && !event.type.equals("release"))) {
        lastSteps.put(account, event);
      }
    }
    assertThat(followers).isGreaterThan(1000);
  }

  private final class Recording implements LoadSource {
    private String type = "";
    private Map<String, String> keys = Map.of();

    @Override
    public LoadSource event(EventType of) {
      type = of.schema().name().replace(Workload.SUFFIX, "");
      keys = new HashMap<>();
      return this;
    }

    @Override
    public LoadSource set(String field, CharSequence value) {
      keys.put(field, value.toString());
      return this;
    }

    @Override
    public LoadSource set(String field, long value) {
      return this;
    }

    @Override
    public LoadSource set(String field, boolean value) {
      return this;
    }

    @Override
    public boolean emit(long afterNs) {
      return sent.add(new Sent(type, keys, afterNs, clockNs));
    }

    @Override
    public long tag() {
      return clockNs;
    }

    @Override
    public long clusterTimeNs() {
      return clockNs;
    }

    @Override
    public CompletableFuture<?> connected() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> flushAsync() {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<?> closeAsync() {
      throw new UnsupportedOperationException();
    }

    @Override
    public EmitterStats stats() {
      throw new UnsupportedOperationException();
    }
  }
}
