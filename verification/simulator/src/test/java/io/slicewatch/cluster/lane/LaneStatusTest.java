package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class LaneStatusTest {
  private final LaneRig rig = new LaneRig();

  @Test
  void manySilentSourcesHideNoOtherSilentType() {
    for (int i = 0; i < LaneStatus.MAX_SOURCES + 10; i++) {
      rig.sender("rack-" + i, "ping");
    }
    rig.run(1000);
    rig.sender("pay", "capture");
    rig.run(40_000);

    rig.tell(new LaneMessage.Query(false));
    rig.run(10);

    List<LaneStatus.SourceStatus> listed =
        rig.toAgent.stream()
            .filter(LaneStatus.class::isInstance)
            .flatMap(status -> ((LaneStatus) status).sources().stream())
            .toList();
    assertThat(listed).hasSize(LaneStatus.MAX_SOURCES + 1);
    assertThat(listed.getLast().name()).isEqualTo("pay");
    assertThat(listed.getLast().state()).isEqualTo(LaneStatus.State.SILENT);
  }
}
