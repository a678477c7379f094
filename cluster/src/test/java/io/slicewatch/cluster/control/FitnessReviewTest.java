package io.slicewatch.cluster.control;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Member.Fitness;
import io.slicewatch.cluster.map.Settings;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FitnessReviewTest {
  @ParameterizedTest
  @CsvSource({"1, 15", "2, 180"})
  void aNewLeaderThatIsSlowWaitsAndForMinutesIfItFollowsAnother(int slowVoters, int seconds) {
    ClusterMap map = ClusterMap.empty(Settings.defaults(1));
    for (int node = 0; node < 5; node++) {
      Member member = Member.of(node, "node-" + node, "m" + node, 1, 1 << 30);
      map = map.with(member.withFitness(node < slowVoters ? Fitness.SLOW : Fitness.FIT));
    }
    map = map.withSeats(Voters.choose(map.members(), List.of(0)));
    FitnessReview review = new FitnessReview(map, 0, 0, (_, _, _) -> true);

    assertThat(review.giveWay(map, TimeUnit.SECONDS.toNanos(seconds - 1)).voters()).startsWith(0);
    assertThat(review.giveWay(map, TimeUnit.SECONDS.toNanos(seconds)).voters())
        .startsWith(slowVoters);
  }

  @Test
  void theHeirOfASlowNodesLaneIsNotCalledSlowInItsTurn() {
    ClusterMap map = ClusterMap.empty(Settings.defaults(1));
    for (int node = 0; node < 64; node++) {
      map = map.with(Member.of(node, "node-" + node, "m" + node, 1, 1 << 30));
    }
    map = map.with(LogChain.create(LogChain.VERDICTS, 0, List.of(20, 21)));
    map = map.with(LogChain.create(0, 0, List.of(10, 11)));
    FitnessReview review = new FitnessReview(map, 0, 0, (_, _, _) -> true);

    for (int node : List.of(10, 11, 12)) {
      long nowNs = TimeUnit.SECONDS.toNanos(node);
      review.record(requireNonNull(map.member(node)), health(true, List.of()), nowNs);
      review.record(requireNonNull(map.member(0)), health(false, List.of(node)), nowNs);
      map = review.review(map, nowNs);
    }

    assertThat(map.members().stream().filter(member -> member.fitness() == Fitness.SLOW))
        .extracting(Member::id)
        .containsExactly(10, 12);
  }

  private static ControlMessage.Health health(boolean isSlow, List<Integer> foundSlow) {
    return new ControlMessage.Health(
        1 << 30, false, false, List.of(), List.of(), foundSlow, List.of(), isSlow, false, false,
        false, 0, false, null, false);
  }
}
