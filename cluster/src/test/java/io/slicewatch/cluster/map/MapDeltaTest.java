package io.slicewatch.cluster.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Codec;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MapDeltaTest {
  private static final String LARGE = "# a long file\n".repeat(10_000);

  private final ClusterMap before =
      ClusterMap.empty(Settings.defaults(1))
          .with(Member.of(0, "a:1", "a", 1, 1))
          .with(Member.of(1, "b:1", "b", 1, 1))
          .with(LogChain.create(LogChain.VERDICTS, 0, List.of(0, 1)))
          .with(new ShardCopy(0, 0, 0, -1, true, true, false))
          .with(new Change(0, Map.of("large", LARGE, "gone", "x"), true, 0, Set.of(), true));

  private final ClusterMap after =
      before
          .withoutMember(0)
          .withoutShard(0)
          .with(new ShardCopy(1, 1, 0, -1, false, false, false))
          .with(new Change(1, Map.of("large", LARGE, "new", "y"), false, 5, Set.of("hold"), true))
          .with(new Change(2, Map.of("large", LARGE, "new", "z"), false, 9, Set.of(), false))
          .withVersion(1);

  @Test
  void aDeltaRebuildsTheMapWithoutCarryingRulesThatTheReceiverHas() {
    byte[] sent = Codec.encode(MapDelta.between(before, after));
    ClusterMap rebuilt = Codec.decode(sent, MapDelta.class).applyTo(before);
    assertThat(rebuilt).isEqualTo(after);
    assertThat(rebuilt.logs()).isSameAs(before.logs());
    assertThat(sent.length).isLessThan(1_000);
  }

  @Test
  void aDeltaFromAnotherVersionChangesNothing() {
    assertThat(MapDelta.between(before, after).applyTo(after)).isSameAs(after);
  }

  @Test
  void aWholeMapHoldsEachTextOnce() {
    PackedMap packed = PackedMap.of(after);
    assertThat(packed.unpack()).isEqualTo(after);
    assertThat(packed.unpackedBytes()).isLessThan(LARGE.length() + 2_000);
  }

  @Test
  void aStoredRecordThatIsTornOrHasAFlippedBitIsNotRead() {
    VoterSeat seat = new VoterSeat(3, 4);
    byte[] stored = StoredRecords.frame(seat);
    assertThat(StoredRecords.read(stored, VoterSeat.class)).containsExactly(seat);
    for (int bit = 0; bit < stored.length * Byte.SIZE; bit++) {
      byte[] flipped = stored.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      assertThat(StoredRecords.read(flipped, VoterSeat.class)).isEmpty();
      assertThat(StoredRecords.read(Arrays.copyOf(stored, bit / Byte.SIZE), VoterSeat.class))
          .isEmpty();
    }
  }
}
