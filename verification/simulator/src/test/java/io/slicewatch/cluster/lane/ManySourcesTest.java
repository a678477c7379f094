package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.map.PastTypes;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.simulator.Posted;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.SourceInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What keys, source names and event names leave behind in a lane. */
class ManySourcesTest {
  private static final RuleSet RULES = RuleSet.compile("event tick(id: key)");

  private final LaneRig rig = new LaneRig();

  @Test
  void aRetryAfterKeysWithManySourcesIsStillARepeatWithTheSameTag() {
    rig.post(keyed(0, 1000, "once"));
    for (int key = 1; key <= 600; key++) {
      rig.post(keyed(key, 1000, "x"));
      rig.run(5);
      if (key % 20 == 0) {
        rig.trim();
      }
    }
    rig.post(keyed(0, 1000, "once"));
    rig.run(200);

    assertThat(rig.transcript.stream().filter("once"::equals).count()).isEqualTo(1000);
    Post.Taken retry = (Post.Taken) rig.answers().getLast();
    assertThat(retry.repeated()).isEqualTo(1000);
    assertThat(retry.tag()).isEqualTo(((Post.Taken) rig.answers().getFirst()).tag());
  }

  @Test
  void theHeadStaysSmallWhileTheLogIsNotTrimmed() {
    for (int key = 0; key < 40_000; key++) {
      rig.post(keyed(key, 3, "x"));
      rig.run(key % 100 == 0 ? 5 : 0);
    }
    rig.run(200);
    assertThat(rig.transcript).hasSize(120_000);
    assertThat(rig.head().length).isLessThan(3 << 20);

    rig.failOver(100);
    rig.post(keyed(0, 3, "x"));
    rig.run(200);
    assertThat(rig.transcript).hasSize(120_000);
  }

  @Test
  void keyedPostsInTurnShareTheIncarnationThatTheirNodeLends() {
    rig.post(keyed(1, 1, "a").with(new Post.Loan(77, 0, 0)));
    rig.run(10);
    rig.post(keyed(2, 1, "b").with(new Post.Loan(77, 1, 0)));
    rig.post(keyed(1, 1, "a").with(new Post.Loan(88, 0, 0)));
    rig.run(200);

    assertThat(rig.transcript).containsExactly("a", "b");
    assertThat(rig.incarnations).containsOnly(77L);
  }

  @Test
  void keyedPostsOfMixedTypesNeverFillALane() {
    RuleSet rules = types(60);
    List<String> names = new ArrayList<>(rules.events().keySet());
    Random random = new Random(1);
    for (int key = 0; key < 5000; key++) {
      Collections.shuffle(names, random);
      Posted posted = new Posted(rules);
      names.forEach(type -> posted.event("shop", type, "x"));
      rig.post(posted.as(Post.Numbering.KEY, key, 5, null));
      rig.run(key % 20 == 0 ? 5 : 0);
    }
    rig.run(200);

    assertThat(rig.answers()).hasSize(5000).allMatch(Post.Taken.class::isInstance);
  }

  @Test
  void aPostOfManySourcesAndTypesIsASmallEntry() {
    Posted posted = new Posted(types(4200));
    IntStream.range(0, 4200).forEach(i -> posted.event("host-" + i % 1000, "t" + i, "x"));
    rig.post(posted.unnumbered());
    rig.run(200);

    assertThat(rig.transcript).hasSize(4200);
    assertThat(rig.largestEntryBytes()).isLessThan(1 << 20);
  }

  @Test
  void undeclaredNamesNeitherStopALaneNorCloseIt() {
    for (int post = 0; post < 1200; post++) {
      int first = 60 * post;
      long timeNs = post % 2 == 0 ? rig.nowNs() : Post.ABSENT;
      List<EventSchema> names =
          IntStream.range(first, first + 60).mapToObj(i -> EventSchema.of("job_" + i)).toList();
      List<Post.Line> lines =
          IntStream.range(0, 60)
              .mapToObj(i -> new Post.Line(i, i, timeNs, Post.ABSENT, false, -1, 0, 0))
              .toList();
      Post.OwnTimes times = post % 2 == 0 ? new Post.OwnTimes(0, rig.nowNs() - 1, false) : null;
      Post.Part part =
          new Post.Part("jobs", Post.Numbering.CLIENT, post % 2, 60L * (post / 2), times, lines);
      Post.Arrival arrival = times == null ? new Post.Arrival(rig.nowNs(), rig.nowNs(), 0) : null;
      rig.post(new Post(names, List.of(part), new byte[0], arrival));
      rig.run(2);
    }
    rig.post(keyed(1, 1, "declared"));
    rig.run(200);

    assertThat(rig.answers()).hasSize(1201).allMatch(Post.Taken.class::isInstance);
    LaneState state = LaneState.fromHead(rig.head());
    assertThat(state.firstUseNs()).hasSizeLessThan(5000).containsKeys("tick", PastTypes.ANY);
    assertThat(state.postedNs()).hasSizeLessThan(500);
  }

  @Test
  void aLaneThatHasHadTwoBillionEmittersGoesOn() {
    LaneState old = LaneState.fromHead(rig.head());
    retire(old, Integer.MAX_VALUE - 2, "last");
    rig.fallBackTo(old.toHead());

    for (String name : List.of("a", "b", "c")) {
      LaneRig.Sender sender = rig.sender(name, "tick");
      rig.run(100);
      sender.send(0, name, rig.nowNs());
      rig.run(200);
    }

    assertThat(rig.transcript).containsExactly("a", "b", "c");
  }

  @Test
  void aHeadWithVeryManySourcesIsStillSmallEnoughToSend() {
    LaneState old = new LaneState(0);
    IntStream.range(0, 100_000).forEach(ref -> retire(old, ref, "host-" + ref));
    byte[] head = old.toHead();

    assertThat(head.length).isLessThan(4 << 20);
    assertThat(LaneState.fromHead(head).sources()).hasSize(100_000);
  }

  @Test
  void textWithHalfACharacterCanBeSent() {
    LaneMessage.Retire cut = new LaneMessage.Retire(Set.of("shop-\ud83d"), null);

    assertThat(Codec.decode(Codec.encode(cut), LaneMessage.Retire.class).names())
        .containsExactly("shop-\ufffd");
  }

  @Test
  void aListOfSourcesSpellsTheirTypesOnce() {
    List<EventSchema> types = List.copyOf(types(1000).events().values());
    for (int i = 0; i < 500; i++) {
      Post.OwnTimes times = new Post.OwnTimes(0, rig.nowNs(), false);
      Post.Part part = new Post.Part("s" + i, Post.Numbering.CLIENT, 1, 0, times, List.of());
      rig.post(new Post(types, List.of(part), new byte[0], null));
    }
    rig.tell(new LaneMessage.Query(true));
    rig.run(10);
    Message status =
        rig.toAgent.stream().filter(LaneStatus.class::isInstance).findAny().orElseThrow();
    byte[] sent = Codec.encode(status);

    assertThat(sent.length).isLessThan(200_000);
    assertThat(Codec.decode(sent, LaneStatus.class)).isEqualTo(status);
  }

  private static void retire(LaneState state, int ref, String name) {
    byte[] info = new SourceInfo(name, ref, PostIntake.HOST, 0, true, List.of()).encode();
    state.note(new Note.Opened(ref, info, 0, 0, 0, 0));
    state.note(new Note.Standing(ref, Note.Phase.RETIRED, 0, 0));
  }

  private static RuleSet types(int count) {
    return RuleSet.compile(
        IntStream.range(0, count)
            .mapToObj(i -> "event t" + i + "(id: key)")
            .collect(Collectors.joining("\n")));
  }

  private static Post keyed(int key, int sources, String id) {
    Posted posted = new Posted(RULES);
    for (int i = 0; i < sources; i++) {
      posted.event("host-" + i, "tick", id);
    }
    return posted.as(Post.Numbering.KEY, key, 1_000_000_000_000L, null);
  }
}
