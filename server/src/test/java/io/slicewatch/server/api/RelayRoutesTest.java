package io.slicewatch.server.api;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.cluster.map.Member;
import io.slicewatch.traces.relay.RelayBatch;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Which batches a node takes during an upgrade. */
class RelayRoutesTest {
  private static final RelayBatch.Ids NEW = RelayBatch.Ids.NONE;
  private static final List<Member> MIXED = List.of(member(0, 3), member(1, 2));

  @Test
  void aNewReceiverWaitsForTheLastOldNode() {
    assertThatThrownBy(() -> RelayRoutes.requireKnownVersion(NEW, 2, MIXED))
        .hasMessageStartingWith("node 1 runs an older release");
  }

  @Test
  void itWaitsNeitherForTheLevelNorForAMemberThatJoinsAfterThat() {
    assertThatCode(
            () -> {
              RelayRoutes.requireKnownVersion(NEW, 2, List.of(member(0, 3), member(1, 3)));
              RelayRoutes.requireKnownVersion(NEW, 3, List.of(member(0, 3), member(1, 0)));
            })
        .doesNotThrowAnyException();
  }

  @Test
  void oldReceiversAndOtherRelaysDoNotWait() {
    assertThatCode(
            () -> {
              RelayRoutes.requireKnownVersion(
                  new RelayBatch.Ids(List.of(), 0, null, null), 2, MIXED);
              RelayRoutes.requireKnownVersion(null, 2, MIXED);
            })
        .doesNotThrowAnyException();
  }

  private static Member member(int id, int level) {
    return Member.of(id, "host:1", "machine", 1, 1).with(new Member.Abilities("", level, 1));
  }
}
