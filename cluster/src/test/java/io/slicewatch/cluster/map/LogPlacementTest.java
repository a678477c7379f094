package io.slicewatch.cluster.map;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogPlacementTest {
  /** Nodes 0 and 1 share a machine, as do 2 and 3, and 4 and 5. */
  private static final List<Member> MEMBERS =
      IntStream.range(0, 6)
          .mapToObj(id -> Member.of(id, "node-" + id + ":7400", "machine-" + id / 2, 1, 1))
          .toList();

  private static final LogChain CHAIN =
      LogChain.create(0, 0, List.of(0, 2))
          .continuedBy(new Segment(Segment.epochAfter(0, 1), 0, List.of(0, 2), List.of()))
          .continuedBy(new Segment(2L << Integer.SIZE, 100, List.of(0, 2), List.of()));

  @Test
  void theFirstSpareIsOnAThirdMachine() {
    assertThat(tend(CHAIN, 0, 1, 2, 3, 4, 5).candidates()).startsWith(0, 2).element(2).isIn(4, 5);
  }

  @Test
  void aLostHolderIsKeptUntilItsReplacementHasCopied() {
    LogChain asked = tend(CHAIN, 0, 1, 4);
    Segment sealed = asked.segments().getFirst();
    assertThat(sealed.holders()).containsExactly(0, 2);
    assertThat(sealed.joining()).containsExactly(4);
    assertThat(tend(asked, 0, 1, 4)).isEqualTo(asked);

    LogChain copied = new LogCommand.Copied(0, sealed.epoch(), asked.releases(), 4).applyTo(asked);
    assertThat(tend(copied, 0, 1, 4).segments().getFirst().holders()).containsExactly(0, 4);
  }

  @Test
  void aCopyIsBegunAgainOnANodeWithFarMoreRoom() {
    List<Member> usable = IntStream.of(0, 3, 4).mapToObj(MEMBERS::get).toList();
    LogChain asked = LogPlacement.tend(CHAIN, usable, MEMBERS);
    int first = asked.segments().getFirst().joining().getFirst();

    assertThat(
            LogPlacement.tend(asked, usable, MEMBERS, Set.of(first), Set.of())
                .segments()
                .getFirst()
                .joining())
        .containsExactly(first == 3 ? 4 : 3);
  }

  @Test
  void twoCopiesNeverShareAMachineWhileTheClusterHasAnother() {
    assertThat(tend(CHAIN, 0, 1)).isEqualTo(CHAIN);
    assertThat(new LogPlacement(MEMBERS).canPair(0, 1)).isFalse();
    assertThat(new LogPlacement(MEMBERS.subList(0, 2)).canPair(0, 1)).isTrue();
  }

  @Test
  void aSealedSegmentIsCopiedAsSoonAsAHolderIsDownAndNoLongerOnceItIsBack() {
    List<Member> members =
        MEMBERS.stream().map(member -> member.withState(member.id() != 2, false)).toList();
    LogChain asked = LogPlacement.tend(CHAIN, members, members);

    assertThat(asked.segments().getFirst().joining()).hasSize(1);
    assertThat(LogPlacement.tend(asked, MEMBERS, MEMBERS).segments()).isEqualTo(CHAIN.segments());
  }

  @Test
  void twoCopiesShareAZoneOnlyWhileNoOtherIsUp() {
    List<Member> zoned =
        MEMBERS.stream().map(member -> member.withZone(member.id() < 4 ? "a" : "b")).toList();
    List<Member> withoutB =
        zoned.stream().map(member -> member.withState(member.id() < 4, false)).toList();

    assertThat(new LogPlacement(zoned).canPair(0, 2)).isFalse();
    assertThat(new LogPlacement(zoned).canPair(0, 4)).isTrue();
    assertThat(new LogPlacement(withoutB).canPair(0, 2)).isTrue();
    assertThat(new LogPlacement(withoutB).canPair(0, 1)).isFalse();
  }

  @Test
  void aSealIsRefusedAfterAnotherSealOrARelease() {
    LogChain chain = tend(CHAIN, 0, 2, 4);
    long epoch = chain.open().epoch();
    Segment next = new Segment(Segment.epochAfter(epoch, 1), 200, List.of(0, 4), List.of());
    LogCommand seal = new LogCommand.Seal(0, epoch, chain.releases(), next);
    LogChain sealed = seal.applyTo(chain);
    assertThat(sealed.open()).isEqualTo(next);
    assertThat(seal.applyTo(sealed)).isEqualTo(sealed);

    LogChain releasedAndBack = tend(tend(chain, 0, 2), 0, 2, 4);
    assertThat(seal.applyTo(releasedAndBack)).isEqualTo(releasedAndBack);
  }

  private static LogChain tend(LogChain chain, int... usable) {
    return LogPlacement.tend(chain, IntStream.of(usable).mapToObj(MEMBERS::get).toList(), MEMBERS);
  }
}
