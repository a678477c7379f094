package io.slicewatch.simulator.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.log.LogMessage;
import io.slicewatch.cluster.log.LogStatus.Role;
import io.slicewatch.cluster.map.LogCommand;
import io.slicewatch.cluster.map.Settings;
import io.slicewatch.cluster.map.Voucher;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.simulator.world.FakeDisk;
import io.slicewatch.simulator.world.Host;
import io.slicewatch.simulator.world.Network;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Times here are virtual, so they depend on the protocol alone. */
class LogTest {
  private final Ledger ledger = new Ledger();
  private final LogRig rig =
      new LogRig(1, 4, 0, Settings.defaults(1), (context, _, _) -> ledger.newOwner(context));

  enum Fault {
    KILL,
    PAUSE,
    POWER_LOSS,
    PARTITION,
    DEAF,
    MUTE,
    STUCK_DISK
  }

  @BeforeEach
  void warmUp() {
    rig.run(8_000);
    assertThat(rig.generation()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource
  void goesOnWithinTwoSecondsWithoutItsPrimary(Fault fault) {
    assertRoutesAround(rig.primary(), fault);
  }

  @ParameterizedTest
  @EnumSource
  void goesOnWithinTwoSecondsWithoutItsBackup(Fault fault) {
    assertRoutesAround(rig.backup(), fault);
  }

  @Test
  void staysPutThroughShortPausesAndDisksThatAreSlowTogether() {
    for (int i = 0; i < 10; i++) {
      Host host = i % 2 == 0 ? rig.primary() : rig.backup();
      host.pause();
      rig.run(550);
      host.resume();
      rig.run(200);
    }
    rig.world.hosts().forEach(host -> host.disk().setSyncTime(Duration.ofMillis(300)));
    rig.run(10_000);
    assertThat(rig.generation()).isEqualTo(1);
  }

  @Test
  void aCopyWhoseNodeStillAnswersGetsLongerButNotForEver() {
    rig.run(60_000);
    Address busy = Address.log(rig.backup().id(), 0);
    rig.world.network().setFilter((from, _, _) -> from.equals(busy));
    rig.run(2_500);
    assertThat(rig.generation()).isEqualTo(1);
    rig.run(1_000);
    assertThat(rig.chain().open().holders()).doesNotContain(busy.node());
    assertCommits();
  }

  @Test
  void inTheFirstMinuteSuchACopyGetsTwiceAsLong() {
    Address busy = Address.log(rig.backup().id(), 0);
    rig.world.network().setFilter((from, _, _) -> from.equals(busy));
    rig.run(5_500);
    assertThat(rig.generation()).isEqualTo(1);
    rig.run(1_000);
    assertThat(rig.chain().open().holders()).doesNotContain(busy.node());
    assertCommits();
  }

  @Test
  void theOwnerOutlastsItsBackup() {
    int terms = ledger.terms();
    rig.backup().losePower();
    rig.run(1_500);
    assertThat(rig.generation()).isEqualTo(2);
    assertThat(ledger.terms()).isEqualTo(terms);
    assertCommits();
  }

  @Test
  void leavesADiskThatIsSlowButNotStuck() {
    Host slow = rig.backup();
    slow.disk().setSyncTime(Duration.ofMillis(450));
    rig.run(3_000);
    assertThat(rig.chain().open().holders()).doesNotContain(slow.id());
  }

  @Test
  void leavesADiskThatIsNearlyFull() {
    Host full = rig.backup();
    full.disk().setCapacity(100 << 20);
    rig.run(1_000);
    assertThat(rig.chain().open().holders()).doesNotContain(full.id());
  }

  @Test
  void movesToAnotherPairWithoutCopyingHistory() {
    rig.change(chain -> chain.movedTo(3, 2));
    rig.run(500);
    assertThat(rig.chain().open().holders()).containsExactly(3, 2);
    assertThat(rig.chain().segments().getFirst().holders()).containsExactly(0, 1);
    assertThat(ledger.readsBack(rig.world, 0)).isTrue();
  }

  @Test
  void aRestartedCopyWaitsForTheOtherAndTheLongerWins() {
    Host old = rig.primary();
    Host whole = rig.backup();
    FakeDisk.Image image = old.disk().image();
    rig.run(2_000);
    old.losePower();
    whole.losePower();
    old.disk().restore(image);
    rig.boot(old);
    rig.run(30_000);
    assertThat(rig.generation()).isEqualTo(1);
    assertThat(rig.status(old).role()).isEqualTo(Role.WAITING);
    assertThat(rig.status(old).waitingFor()).isEqualTo(whole.id());

    rig.boot(whole);
    rig.run(3_000);
    assertCommits();
    assertThat(rig.status(old).repairedEntries()).isPositive();
    assertThat(ledger.readsBack(rig.world, 0)).isTrue();
  }

  @Test
  void aShorterCopyWaitsAgainIfTheLongerAnswersOnceAndDies() {
    Host longer = rig.primary();
    Host shorter = rig.backup();
    shorter.losePower();
    rig.run(300);
    longer.losePower();
    rig.world.network().cut(longer.id(), LogRig.CONTROLLER);
    rig.boot(longer);
    rig.boot(shorter);
    rig.run(2_000);
    assertThat(rig.status(shorter).role()).isEqualTo(Role.FAILING_OVER);
    longer.losePower();
    rig.run(2_000);
    assertThat(rig.status(shorter).role()).isEqualTo(Role.WAITING);
  }

  @Test
  void anOperatorCanVouchForARestartedCopy() {
    Host survivor = rig.backup();
    rig.primary().losePower();
    survivor.losePower();
    rig.boot(survivor);
    rig.run(5_000);
    assertThat(rig.generation()).isEqualTo(1);

    rig.change(
        new LogCommand.Vouch(
                0,
                rig.chain().open().epoch(),
                new Voucher(survivor.id(), 0, false, rig.chain().open().holders()))
            ::applyTo);
    rig.run(1_000);
    assertCommits();
    assertThat(ledger.readsBack(rig.world, 0)).isTrue();
  }

  @Test
  void rebuildsALostCopySoThatTheOtherCanBeLostToo() {
    for (Host lost : List.of(rig.primary(), rig.backup())) {
      lost.losePower();
      rig.markUp(lost.id(), false);
      rig.run(4_000);
    }
    assertThat(rig.chain().nodes()).containsExactly(2, 3);
    assertThat(ledger.readsBack(rig.world, 0)).isTrue();
  }

  @Test
  void aNodeOnAnEmptyDiskSaysThatItIsCatchingUpUntilTheOtherCopyCanBeLost() {
    Host wiped = rig.backup();
    Host other = rig.primary();
    rig.world
        .network()
        .setFilter(
            (_, to, message) -> to.node() == wiped.id() && message instanceof LogMessage.Fetched);
    wiped.losePower();
    wiped.disk().restore(FakeDisk.Image.EMPTY);
    rig.boot(wiped);
    rig.run(5_000);
    assertThat(rig.status(wiped).catchingUp()).isTrue();
    assertThat(rig.status(other).catchingUp()).isFalse();

    rig.world.network().setFilter((_, _, _) -> false);
    assertThat(rig.world.runUntil(() -> !rig.status(wiped).catchingUp(), Duration.ofSeconds(30)))
        .isTrue();
    other.losePower();
    rig.run(3_000);
    assertThat(ledger.readsBack(rig.world, 0)).isTrue();
  }

  @Test
  void scrubbingRepairsFlippedBitsThatNobodyHasRead() {
    Host backup = rig.backup();
    for (int i = 0; i < 20; i++) {
      backup.disk().flipBit(path -> path.endsWith(".entries"));
    }
    rig.run(60_000);
    assertThat(rig.status(backup).repairedEntries()).isPositive();

    rig.primary().losePower();
    rig.run(2_000);
    assertThat(ledger.readsBack(rig.world, 0)).isTrue();
  }

  @Test
  void trimmingLevelsOffDiskUse() {
    for (int i = 0; i < 120; i++) {
      rig.run(1_000);
      rig.change(chain -> chain.trimmedTo(ledger.size()));
    }
    assertThat(ledger.size()).isGreaterThan(6_000);
    assertThat(rig.backup().disk().paths()).hasSizeLessThan(6);
    rig.primary().kill();
    rig.run(2_000);
    assertCommits();
  }

  @Test
  void trimmingSparesWhatAFailoverMustReplay() {
    ledger.growHeads(2 << 20);
    rig.run(15_000);
    rig.change(chain -> chain.trimmedTo(ledger.size()));
    rig.run(2_000);
    rig.primary().losePower();
    rig.run(2_000);
    assertCommits();
  }

  private void assertRoutesAround(Host host, Fault fault) {
    Network network = rig.world.network();
    switch (fault) {
      case KILL -> host.kill();
      case PAUSE -> host.pause();
      case POWER_LOSS -> host.losePower();
      case PARTITION -> network.isolate(host.id());
      case DEAF -> rig.world.hosts().forEach(other -> network.cut(other.id(), host.id()));
      case MUTE -> rig.world.hosts().forEach(other -> network.cut(host.id(), other.id()));
      case STUCK_DISK -> host.disk().setSyncTime(Duration.ofHours(1));
    }
    rig.run(1_700);
    assertThat(rig.chain().open().holders()).doesNotContain(host.id());
    assertCommits();

    host.resume();
    network.healAll();
    rig.run(2_000);
    assertThat(rig.generation()).isEqualTo(2);
    assertThat(ledger.readsBack(rig.world, 0)).isTrue();
  }

  private void assertCommits() {
    int before = ledger.size();
    rig.run(100);
    assertThat(ledger.size()).isGreaterThan(before);
  }
}
