package io.slicewatch.simulator.shard;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.shard.ShardMessage;
import io.slicewatch.cluster.shard.ShardMessage.Digest;
import io.slicewatch.cluster.shard.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Release 0.4.0 keeps marks of doubt that this one omits, so their digests differ after a gap. */
class TwinsOfTwoReleasesTest {
  private static final String RULES =
      "event ping(id: key) rule pinged per id { state start { on ping fail \"ping\" } }";

  /** The first chunk of a state, as release 0.4.0 writes it. */
  record OldHeader(
      int version,
      long firstPosition,
      long lastPosition,
      int change,
      Map<Integer, Long> offsets,
      long leastCutNs,
      int verdictBatches,
      long inputBytesPerSecond,
      long upgrade,
      long clusterId) {}

  private final ShardRig rig = new ShardRig(RULES);
  private final Address own = ShardRig.address(rig.copies().getFirst());
  private final Address twin = ShardRig.address(rig.copies().get(1));
  private final List<Digest> sent = new ArrayList<>();
  private final List<Address> askers = new ArrayList<>();

  @BeforeEach
  void awaitADigest() {
    rig.world
        .network()
        .addObserver((from, _, message) -> {
          if (message instanceof Digest digest && from.equals(own)) {
            sent.add(digest);
          } else if (message instanceof ShardMessage.FetchState) {
            askers.add(from);
          }
        });
    rig.await(() -> !sent.isEmpty());
    askers.clear();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void neitherReportsADifferenceNorTakesTheOthersState() {
    hearOfADifference(0);
    hearOfADifference(7);
    rig.run(15);

    assertThat(rig.total(ShardStatus::digestMismatches)).isZero();
    assertThat(askers).isEmpty();
    assertThat(sent)
        .as(
            "0.4.0 acts on a difference only if the twin's upgrade is at least its own, of 0 or more")
        .allMatch(digest -> digest.upgrade() < 0);
  }

  /** So if it differs from its twin's, one of them takes the other's, and neither reports it. */
  @Test
  void aStateThatAnotherReleaseWroteCountsAsUpgraded() {
    long before = sent.getLast().upgrade();
    rig.world
        .network()
        .addObserver((_, _, message) -> {
          if (message instanceof ShardMessage.StatePage page && page.page() == 0) {
            OldHeader old = Codec.decode(page.chunks().getFirst(), OldHeader.class);
            page.chunks().set(0, Codec.encode(old));
          }
        });
    hearOfADifference(before + 1);
    rig.run(20);

    assertThat(askers).contains(own);
    assertThat(sent.getLast().upgrade()).isGreaterThan(before);
  }

  private void hearOfADifference(long upgrade) {
    Digest real = sent.getLast();
    requireNonNull(rig.world.host(own.node()).actor(own))
        .receive(twin, new Digest(real.cutNs(), real.digest() + 1, null, upgrade));
  }
}
