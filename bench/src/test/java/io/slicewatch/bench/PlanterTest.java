package io.slicewatch.bench;

import static io.slicewatch.bench.Workload.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.bench.RecordingSource.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PlanterTest {
  private final List<Sent> sent = new ArrayList<>();
  private long clockNs = 1;

  @Test
  void whatFollowsACloseCarriesTheTagOfThatCloseOrItsReopening() {
    Workload workload = new Workload(100_000, 30, 60, 0, 1, Set.of(), 1);
    List<Team> teams = Team.all(workload);
    SplittableRandom random = new SplittableRandom(1);
    Fleet fleet =
        new Fleet(workload, teams, 0, (_, _) -> new RecordingSource(() -> clockNs, sent::add));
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
      String account = event.keys().getOrDefault("account", "");
      Sent last = lastSteps.get(account);
      if (last != null) {
        assertThat(event.after()).as("%s after %s", event, last).isEqualTo(last.tag());
        assertThat(event.isText()).as("only a tag's text keeps its proof").isTrue();
        followers++;
      }
      if (event.type().equals("close") || (last != null && !event.type().equals("release"))) {
        lastSteps.put(account, event);
      }
    }
    assertThat(followers).isGreaterThan(1000);
  }
}
