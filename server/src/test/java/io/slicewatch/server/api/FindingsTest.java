package io.slicewatch.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FindingsTest {
  @Test
  void aLagKeepsItsIdWhateverItsOutlook() {
    assertThat(idOf(lag("checking is 12 s behind, and is not gaining")))
        .isEqualTo(idOf(lag("checking is 19 s behind, and at this pace will catch up in 40 s")));
  }

  @Test
  void aSourceKeepsItsIdWhateverItsStateAndWhateverItHoldsUp() {
    String late = idOf(source("shop", "source shop is late", List.of("a")));

    assertThat(idOf(source("shop", "source shop is silent", List.of("a", "b")))).isEqualTo(late);
    assertThat(idOf(source("depot", "source depot is late", List.of("a")))).isNotEqualTo(late);
  }

  private static StatusWaits.Wait lag(String reason) {
    return StatusWaits.Wait.onNodes(reason, List.of(), "");
  }

  private static StatusWaits.Wait source(String name, String reason, List<String> rules) {
    return new StatusWaits.Wait(reason, List.of(), name, rules, null);
  }

  private static String idOf(StatusWaits.Wait wait) {
    return Findings.troubleOf(wait).id();
  }
}
