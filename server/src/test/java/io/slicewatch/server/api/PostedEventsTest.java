package io.slicewatch.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.TraceException;
import io.slicewatch.wire.EventSchema;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which records of a body are taken, ignored or made a gap, and when the whole is refused. */
class PostedEventsTest {
  private static final Declarations DECLARED =
      new Declarations(RuleSet.compile("event paid(id: key, n: optional int) event sent(id: key)"));
  private static final String PAID = "{'event':'paid','id':'a'}";
  private static final String TIMED = "{'event':'paid','id':'a','time':1799056800}";
  private static final PostOptions PLAIN = options(null, null);
  private static final PostOptions SHIPPED = options(null, new Post.Batching(1_000_000, 1));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@\n@\n",
        "\uFEFF@\r\n\r\n@",
        "@@",
        " [@,@]",
        "[\n@,\n @\n]\n",
        "{\n'event':'paid','x':{'y':'}\\''},\n'id':'a'}\n@"
      })
  void everyLayoutIsRead(String layout) {
    PostedEvents events = read(layout.replace("@", PAID), PLAIN);

    assertThat(List.of(events.wanted(), events.ignored(), events.malformed()))
        .containsExactly(2, 0, 0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'level':30,'msg':'order a was paid'}",
        "{'event':{'dataset':'shop'}}",
        "{'event':'started','time':'noon'}",
        "{'event':'started','time':1799056800,'source':7.5}",
        "[INFO] paid 'in full",
        "['GET /x' 200",
        "\0\0\0\0",
        "\b\b\b\b 40%",
        "\u001b[32mready\u001b[0m",
        "\tat Shop.paid(Shop.java:1)"
      })
  void aLineThatIsNoEventCostsTheOthersNothing(String other) {
    for (PostOptions options : List.of(PLAIN, SHIPPED)) {
      String event = options.equals(PLAIN) ? PAID : TIMED;
      PostedEvents events = read(String.join("\n", other, event, other, event), options);

      assertThat(List.of(events.wanted(), events.ignored())).containsExactly(2, 2);
      assertThat(events.lineOf(events.size() - 1)).isEqualTo(4);
      assertThat(events.gap()).isNull();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'Event':'sent','id':'a'}",
        "{'log':'{\\'event\\':\\'sent\\'}'}",
        "{'event':['sent']}",
        "{'event':'sent','event':'x'}",
        "level=info event=sent id=a"
      })
  void oneThatMayHoldAnEventIsAGapForThatType(String other) {
    PostedEvents events = read(PAID + "\n" + other, PLAIN);

    assertThat(events.wanted()).isOne();
    assertThat(events.problems()).map(TraceException::line).containsExactly(2L);
    assertThat(requireNonNull(events.gap()).schemas())
        .map(EventSchema::name)
        .containsExactly("sent");
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "{'event':null,'id':'a'}", "{'id':'a','ev"})
  void oneThatWasNotWrittenWholeIsListed(String broken) {
    assertThat(read(PAID + "\n" + broken, PLAIN).problems())
        .map(TraceException::line)
        .containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'event':'paid','id':'b','n':'x'}", "{'event':'paid','id':'b',"})
  void aWrongEventSpoilsItsPostOnlyIfTheSenderCanMendIt(String wrong) {
    assertThatThrownBy(() -> read(PAID + "\n" + wrong, PLAIN)).hasMessageStartingWith("line 2: ");

    PostedEvents shipped = read(wrong + "\n" + TIMED, SHIPPED);
    assertThat(shipped.wanted()).isOne();
    assertThat(requireNonNull(shipped.gap()).schemas())
        .map(EventSchema::name)
        .containsExactly("paid");
  }

  @Test
  void aPostOfWhichNoEventCanBeTakenIsRefused() {
    assertThatThrownBy(() -> read("{'msg':'up'}", PLAIN))
        .hasMessageContaining("'event' is missing");
    assertThatThrownBy(() -> read("event,id\npaid,a", SHIPPED)).hasMessageContaining("JSON object");
    assertThatThrownBy(() -> read(PAID + "\n{}", SHIPPED))
        .hasMessageContaining("'time' is missing");
    assertThatThrownBy(() -> read("[" + TIMED + ",", SHIPPED)).hasMessageContaining("no closing");
    assertThatThrownBy(() -> read("\1\2" + TIMED, SHIPPED)).hasMessageContaining("not JSON");
    assertThat(read("{'msg':'up'}", SHIPPED).ignored()).isOne();
  }

  @Test
  void everyLineOfANumberedPostMustBeAnEvent() {
    assertThatThrownBy(() -> read(PAID + "\n{'msg':'up'}", options("one", null)))
        .hasMessageStartingWith("line 2: ");
  }

  @Test
  void anUndeclaredEventWithNoTimeMovesNoOther() {
    PostedEvents events = read("{'event':'started'}\n" + TIMED, SHIPPED);

    assertThat(events.linesBySource().get("shop"))
        .map(Post.Line::timeNs)
        .containsOnly(1799056800_000_000_000L);
  }

  @Test
  void anEventKeepsItsTraceId() {
    String id = "4bf92f3577b34da6a3ce929d0e0e4736";
    PostedEvents events =
        read("{'event':'sent','id':1,'trace':'00-" + id + "-00f067aa0ba902b7-01'}", PLAIN);

    Post.Line line = requireNonNull(events.linesBySource().get("shop")).getFirst();
    assertThat(line.timeNs()).isEqualTo(Post.ABSENT);
    assertThat(
            HexFormat.of().formatHex(events.values(), line.traceOffset(), line.traceOffset() + 16))
        .isEqualTo(id);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{",
        "{\n  host: 1,",
        "{'msg':'cut after \\",
        "{\n  'host': 'a',",
        "{\r\n 'a': ['b'],\r",
        "{\n 'a': {\n  'b': 'cut"
      })
  void aBrokenFirstLineCostsAShipperOnlyThatLine(String broken) {
    PostedEvents events = read(String.join("\n", broken, TIMED, TIMED), SHIPPED);

    assertThat(List.of(events.wanted(), events.malformed())).containsExactly(2, 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\n'a':\n@",
        "{\n'a': [\n@,\n@",
        "{\n'a': [{'b':[]},\n@",
        "{\n'a':1,\n{\n'b':\n@"
      })
  void anObjectWithinADocumentThatWasCutShortIsAGapAndNoEvent(String layout) {
    String cut = layout.replace("@", TIMED.replace("paid", "sent"));
    assertThatThrownBy(() -> read(cut, SHIPPED)).isInstanceOf(HttpFailure.class);

    PostedEvents events = read(cut + "\n" + TIMED, SHIPPED);
    assertThat(events.schemas()).map(EventSchema::name).containsExactly("paid");
    assertThat(requireNonNull(events.gap()).schemas())
        .map(EventSchema::name)
        .containsExactly("sent");
  }

  /** A post whose every record is refused gets a 422, and refusals are counted by record. */
  @Test
  void aRecordThatIsTwoEventsCountsOnce() {
    Declarations both =
        new Declarations(
            RuleSet.compile(
                """
                event some from "paid"(id: key) if id != "x"
                event other from "paid"(id: key) if id != "y"
                """));
    byte[] body = PAID.replace('\'', '"').getBytes(UTF_8);
    PostedEvents events = new PostedEvents(body, both, PLAIN, 1 << 20, PostedEventsTest::newGap);

    assertThat(events.schemas()).hasSize(2);
    assertThat(events.wanted()).isOne();
  }

  /** Whatever stands around it on other lines, or on its own, an event is taken or is a gap. */
  @Test
  void damageNeverHidesAnEvent() {
    List<String> pieces =
        List.of("{", "}", "[", "]", ",", "'", "\\", "\n", "\n", " ", "x", "null", "'a':", TIMED);
    Random random = new Random(1);
    for (int run = 0; run < 20_000; run++) {
      StringBuilder body = new StringBuilder();
      random.ints(8, 0, pieces.size()).forEach(piece -> body.append(pieces.get(piece)));
      body.append("{'event':'sent','id':'a','time':1799056800}");
      random.ints(3, 0, pieces.size()).forEach(piece -> body.append(pieces.get(piece)));
      byte[] bytes = body.toString().replace('\'', '"').getBytes(UTF_8);
      List<EventSchema> seen = new ArrayList<>();
      try {
        PostedEvents events = read(body.toString(), SHIPPED);
        seen.addAll(events.schemas());
        seen.addAll(
            Objects.requireNonNullElseGet(events.gap(), PostedEventsTest::newGap).schemas());
      } catch (HttpFailure refused) {
        seen.addAll(newGap().read(bytes).schemas());
      }
      assertThat(seen).as(body.toString()).map(EventSchema::name).contains("sent");
    }
  }

  private static PostOptions options(
      @Nullable String incarnation, Post.@Nullable Batching batching) {
    return new PostOptions("shop", incarnation, 0, null, null, batching, false, null, 0);
  }

  private static RefusedBody newGap() {
    return new RefusedBody(DECLARED, null, _ -> true);
  }

  private static PostedEvents read(String body, PostOptions options) {
    byte[] bytes = body.replace('\'', '"').getBytes(UTF_8);
    return new PostedEvents(
        bytes, DECLARED, options, BodyLimit.MOST_BYTES, PostedEventsTest::newGap);
  }
}
