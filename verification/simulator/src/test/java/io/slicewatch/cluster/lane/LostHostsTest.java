package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.wire.Reply;
import io.slicewatch.wire.Request;
import io.slicewatch.wire.SourceKind;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a lane makes of sources that are lost with their spools. */
class LostHostsTest {
  private final LaneRig rig = new LaneRig();

  @Test
  void aGoneHostsSourceIsRetiredButNotItsBridge() {
    rig.clockedSender("plain", "capture").keepUp(0, 500);
    rig.sender("bridge", "capture").keepUp(0, 500);
    rig.run(3000);

    retireHosts("plain-host", "bridge-host");

    assertThat(rig.toAgent).contains(new LaneMessage.Retired(List.of("plain"), List.of()));
    assertThat(rig.notices).singleElement().isInstanceOf(GapNotice.Stretch.class);
  }

  @Test
  void norIsABridgeRetiredBecauseItsHostIsNotListed() {
    rig.clockedSender("plain", "capture").keepUp(0, 500);
    rig.sender("bridge", "capture").keepUp(0, 500);
    rig.run(3000);

    rig.tell(new LaneMessage.Retire(Set.of(), Set.of("another-host")));
    rig.run(1000);

    assertThat(rig.toAgent).contains(new LaneMessage.Retired(List.of("plain"), List.of()));
  }

  @ParameterizedTest
  @CsvSource({
    "prod/n1/boot/b1, prod/n1/boot/b1, true, true",
    "prod/n1/boot/b1, prod/n1, true, true",
    "prod/n1/pod/u1/boot/b1, prod/n1, true, true",
    "prod/n1/pod/u1/boot/b1, prod/n1/u1, true, true",
    "prod/n1/boot/b1, n1, true, false",
    "prod/n1/boot/b1, prod, false, false",
    "prod/n1/boot/b1, prod/n1/boot/b2, false, false",
    "prod/n1/pod/u1/boot/b1, prod/n1/u2, false, false",
    "prod/n10/boot/b1, prod/n1, false, false"
  })
  void aHostIsAlsoNamedByItsPlace(String host, String name, boolean spares, boolean retires) {
    assertThat(HostNames.mayName(Set.of(name), host)).isEqualTo(spares);
    assertThat(HostNames.surelyName(Set.of(name), host)).isEqualTo(retires);
  }

  @Test
  void theDeathOfOneThatActsOnceAcceptedIsNoGap() {
    waitingSender().keepUp(0, 500);
    rig.run(3000);

    retireHosts("ledger-host");

    assertThat(rig.toAgent).contains(new LaneMessage.Retired(List.of("ledger"), List.of()));
    assertThat(rig.notices).isEmpty();
    assertThat(rig.frontier.lagging()).isEmpty();
  }

  @Test
  void norIsItsSilenceUnderAPrimaryThatNeverHeardIt() {
    waitingSender().keepUp(0, 500);
    rig.trim();
    rig.failOver(500);
    rig.run(10_000);
    assertThat(rig.frontier.lagging()).containsKey("capture");

    rig.run(30_000);

    assertThat(rig.frontier.lagging()).isEmpty();
    assertThat(rig.notices).isEmpty();
  }

  @Test
  void whenItReturnsItsOldEventIsRefusedAndItsNewOneAccepted() {
    LaneRig.Sender ledger = waitingSender();
    ledger.keepUp(0, 500);
    long cutOffNs = rig.nowNs();
    rig.run(40_000);

    ledger.reconnect(cutOffNs);
    ledger.send(0, "old", cutOffNs, "new", rig.nowNs());
    ledger.keepUp(2, 1000);

    assertThat(ledger.got(Reply.Refused.class)).extracting(Reply.Refused::count).containsExactly(1);
    assertThat(rig.transcript).contains("new");
    assertThat(ledger.got(Reply.Ack.class).getLast().nextSequence()).isEqualTo(2);
  }

  @Test
  void aCloseWithUnrecordedDropsIsAGapEvenOfSuchASource() {
    LaneRig.Sender ledger = waitingSender();
    ledger.keepUp(0, 500);

    ledger.close(0, Request.Ending.UNKNOWN_TAIL);
    rig.run(1000);

    assertThat(rig.notices).singleElement().isInstanceOf(GapNotice.Stretch.class);
  }

  private LaneRig.Sender waitingSender() {
    return rig.clockedSender("ledger", "capture", SourceKind.ACTS_ONCE_ACCEPTED);
  }

  private void retireHosts(String... hosts) {
    rig.tell(new LaneMessage.Retire(Set.of(), null, Set.of(hosts)));
    rig.run(1000);
  }
}
