package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Suspends and resumes a rule on real nodes. */
class SuspensionCommandsTest {
  private static final String RULE = "capture_within_hold";

  private final ScratchCluster scratch =
      new ScratchCluster(2, LocalCluster.freePorts(2), "--source-wait=600s");
  private final String endpoint = scratch.cluster().endpoints().getFirst();
  private final Described node = new Described(endpoint);

  SuspensionCommandsTest() throws IOException {}

  @AfterEach
  void stop() {
    scratch.close();
  }

  @Test
  void aSuspendedRuleIsShownUntilItIsResumed() {
    run("rules", "apply", "../examples/tallyfin.rules");
    assertThat(node.post("/v1/rules/suspend", "{\"rules\":[\"nothing\"]}").body())
        .contains("no rule named nothing");

    assertThat(run("rules", "suspend", RULE)).contains("suspended: " + RULE);

    assertThat(run("status")).contains("an operator asked", "slicewatch rules resume " + RULE);
    assertThat(node.get("/v1/status").json().findValues("suspended")).hasSize(1);
    assertThat(node.get("/metrics").body()).contains("rule_suspended{rule=\"" + RULE + "\"} 1");
    eventually(() -> run("alerts", "--json"), alerts -> alerts.contains("was suspended at"));

    assertThat(run("rules", "resume", RULE)).contains("running: " + RULE);

    assertThat(run("status")).doesNotContain("suspended");
  }

  @Test
  void aKeyIsInDoubtWhileAResumedRuleIsStillInsideItsSuspension() {
    String text = "event e(k: key) rule r per k { expect e at most once in any 1h }";
    var _ =
        new ClusterClient(List.of(endpoint), null)
            .applyRules(Map.of("a.rules", text), false, false);
    promiseNow();
    run("rules", "suspend", "r");
    promiseNow();
    run("rules", "resume", "r");

    assertThat(
            eventually(
                    () -> node.get("/v1/instances?rule=r&key=k=1").json(),
                    said -> said.path("in_doubt").asBoolean(false))
                .path("gaps"))
        .isEmpty();
  }

  private void promiseNow() {
    long nowNs = node.get("/v1/time").json().path("time_ns").asLong();
    String promise = "/v1/events?source=s&incarnation=i&sequence=0&promise=" + nowNs;
    eventually(() -> node.post(promise, "").status(), status -> status == 200);
  }

  private String run(String... words) {
    return Processes.at(List.of(endpoint), words).outIfOk();
  }
}
