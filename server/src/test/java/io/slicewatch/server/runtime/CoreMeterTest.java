package io.slicewatch.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.CoreUse;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoreMeterTest {
  @Test
  void onlyTheAllowedCoresCountAndStolenTimeIsBusy() {
    CoreMeter.Totals totals =
        CoreMeter.totals(
            List.of("Cpus_allowed:\tb", "Cpus_allowed_list:\t0-1,3"),
            List.of(
                "cpu  170 10 30 100 20 5 5 60 0 0",
                "cpu0 20 10 10 40 20 0 0 0 0 0",
                "cpu1 10 0 20 0 0 5 5 60 0 0",
                "cpu2 100 0 0 0 0 0 0 0 0 0",
                "cpu3 140 0 0 60 0 0 0 0 0 0",
                "intr 5 6"));

    assertThat(totals.since(new CoreMeter.Totals(0, 0, 0))).isEqualTo(new CoreUse(0.7, 0.25));
  }
}
