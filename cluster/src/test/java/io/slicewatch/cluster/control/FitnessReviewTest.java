package io.slicewatch.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Member.Fitness;
import io.slicewatch.cluster.map.Settings;
import java.util.List;
import java.util.concurrent.TimeUnit;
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
    FitnessReview review = new FitnessReview(map, 0, 0);

    assertThat(review.giveWay(map, TimeUnit.SECONDS.toNanos(seconds - 1)).voters()).startsWith(0);
    assertThat(review.giveWay(map, TimeUnit.SECONDS.toNanos(seconds)).voters())
        .startsWith(slowVoters);
  }
}
