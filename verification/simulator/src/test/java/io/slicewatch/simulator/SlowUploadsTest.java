package io.slicewatch.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.PostDesk;
import io.slicewatch.cluster.lane.SlowUploads;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An upload by a client with limited types spans the deadline of a hold. */
class SlowUploadsTest extends LeaseScenario {
  @Test
  void aSlowCaptureIsNotBlamed() {
    post(healthy, "hold", "a");
    run(4000);
    upload("capture");
    post(troubled, "capture", "a");

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void norIfNoLaneHearsOfTheUpload() {
    post(troubled, "hold", "a");
    run(4000);
    world.network().isolate(troubled);
    upload("capture");
    world.network().healAll();
    run(3000);
    post(healthy, "capture", "a");

    assertOnlyAPlantedViolationStands();
  }

  @Test
  void aSlowChargeLeavesTheRuleForHoldsExact() {
    post(healthy, "hold", "a");
    run(4000);
    upload("charge");
    run(5000);

    assertThat(standing()).containsExactly("a");
    assertThat(subscriber.verdicts())
        .filteredOn(each -> each.rule().name().equals("settled"))
        .hasSize(1);
  }

  private void upload(String type) {
    long beganNs = world.host(troubled).monotonicNs();
    for (int i = 0; i < 4; i++) {
      long fromNs = world.host(troubled).monotonicNs();
      run(750);
      long untilNs = world.host(troubled).monotonicNs();
      var stretch = new SlowUploads.Stretch(List.of(type), beganNs, fromNs, untilNs);
      operator.ask(PostDesk.address(troubled), stretch, _ -> {});
    }
  }
}
