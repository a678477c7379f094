package io.slicewatch.cluster.lane;

import static io.slicewatch.cluster.lane.LaneRig.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.engine.gaps.Gap;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Sources that are kept out, and sources that know a renamed event by its old name. */
class StandInsTest {
  private final LaneRig rig = new LaneRig();

  @Test
  void aSourceThatIsKeptOutIsAwaitedAndItsEventsThenCount() {
    long firstNs = rig.nowNs();
    keepOut(firstNs, 3000);
    assertThat(rig.frontier.ofType("capture")).isLessThan(firstNs);
    assertThat(rig.frontier.lagging()).containsOnlyKeys("capture");

    LaneRig.Sender service = rig.sender("service", "capture", firstNs);
    service.send(0, "h1", firstNs + MS);
    service.keepUp(1, 2000);

    assertThat(rig.transcript).containsExactly("h1");
    assertThat(rig.frontier.lagging()).isEmpty();
  }

  @Test
  void itBecomesAGapThoughItKeepsTryingAndThatEndsWhenItIsLetIn() {
    long firstNs = rig.nowNs();
    keepOut(firstNs, 90_000);
    assertThat(openGaps()).containsExactly(List.of("capture"));

    rig.failOver(100);
    rig.run(100);
    rig.sender("service", "capture", firstNs).keepUp(0, 3000);

    assertThat(openGaps()).isEmpty();
    assertThat(rig.frontier.lagging()).isEmpty();
  }

  @Test
  void anEmitterOfAnOldNameIsAGapForTheNewOneUntilItEnds() {
    apply(1, "event capture(id: key)");
    apply(2, "event captured from \"capture\"(id: key)");
    LaneRig.Sender current = rig.sender("current", "captured");
    current.keepUp(0, 1000);
    current.close(0, Request.Ending.CLEAN);
    assertThat(rig.notices).isEmpty();

    LaneRig.Sender old = rig.sender("old", "capture");
    old.keepUp(0, 2000);
    assertThat(openGaps()).containsExactly(List.of("captured"));

    old.close(0, Request.Ending.CLEAN);
    rig.run(2000);
    assertThat(openGaps()).isEmpty();
  }

  @Test
  void soIsOneThatWasOpenAtTheChangeUntilThatIsUndone() {
    apply(1, "event capture(id: key)");
    LaneRig.Sender old = rig.sender("old", "capture");
    old.keepUp(0, 500);

    apply(2, "event captured from \"capture\"(id: key)");
    assertThat(openGaps()).containsExactly(List.of("captured"));

    apply(3, "event capture(id: key)");
    assertThat(openGaps()).isEmpty();
  }

  @Test
  void aBridgeAndADelayHoldForTheNewName() {
    apply(
        1, "event receipt from \"R\"(id: key) event paid from \"P\"(id: key) event other(id: key)");
    Post.OwnTimes own = new Post.OwnTimes(0, rig.nowNs(), false, List.of("receipt"));
    Post.Part part = new Post.Part("mailer", Post.Numbering.CLIENT, 1, 0, own, List.of());
    rig.post(new Post(List.of(EventSchema.of("receipt")), List.of(part), new byte[0], null));
    rig.tell(new Post.ExpectDelays(Map.of("paid", 10_000 * MS)));
    rig.run(500);

    apply(
        2, "event sent from \"R\"(id: key) event settled from \"P\"(id: key) event other(id: key)");
    rig.run(5000);

    assertThat(rig.frontier.lagging()).containsKeys("sent", "settled").doesNotContainKey("other");
  }

  @Test
  void aDismissalDoesNotCoverWhatAnOldEmitterGoesOnLosing() {
    apply(1, "event capture(id: key)");
    apply(2, "event captured from \"capture\"(id: key)");
    LaneRig.Sender old = rig.sender("old", "capture");
    old.keepUp(0, 1000);

    long dismissedNs = dismissAll();
    old.keepUp(0, 500);

    assertNewGapFrom(dismissedNs, "captured");
  }

  @Test
  void norWhatASourceThatIsStillKeptOutLoses() {
    long firstNs = rig.nowNs();
    keepOut(firstNs, 90_000);

    long dismissedNs = dismissAll();
    rig.run(2000);
    keepOut(firstNs, 1000);

    assertNewGapFrom(dismissedNs, "capture");
  }

  private long dismissAll() {
    long nowNs = rig.nowNs();
    rig.notices.clear();
    rig.tell(new LaneMessage.Dismiss(Gap.ALL));
    return nowNs;
  }

  private void assertNewGapFrom(long latestNs, String type) {
    assertThat(openGaps()).containsExactly(List.of(type));
    assertThat(rig.notices)
        .anyMatch(notice ->
            notice instanceof GapNotice.Opened opened && opened.gap().fromNs() <= latestNs + 1);
  }

  private void keepOut(long firstNs, long ms) {
    for (long left = ms; left > 0; left -= 500) {
      rig.tell(new KeptOutSource("service", 1, "service-host", List.of("capture"), firstNs, false));
      rig.run(500);
    }
  }

  private void apply(int number, String text) {
    rig.decide(new Change(number, Map.of("all", text), false, rig.nowNs(), Set.of(), true));
    rig.run(500);
  }

  /** The types of each gap that has opened and not ended. */
  private List<List<String>> openGaps() {
    Map<Long, List<String>> open = new HashMap<>();
    for (GapNotice notice : rig.notices) {
      if (notice instanceof GapNotice.Opened opened) {
        open.put(opened.gap().id(), opened.gap().types());
      } else if (notice instanceof GapNotice.Ended ended) {
        open.remove(ended.gapId());
      }
    }
    return List.copyOf(open.values());
  }
}
