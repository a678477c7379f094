package io.slicewatch.server.delivery;

import static io.slicewatch.server.delivery.CourierTest.violation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.engine.Verdict;
import io.slicewatch.server.api.Trouble;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Against a mock that has the limits of Slack's messages. */
class SlackTest {
  private final ServiceMock service = new ServiceMock(SlackTest::take);
  private final Receiver slack =
      new Slack(CourierTest.destination("slack", service.server, ""), "http://127.0.0.1");

  SlackTest() throws IOException {}

  private static int take(JsonNode message) {
    JsonNode blocks = message.path("blocks");
    boolean fits =
        blocks.size() <= 50
            && blocks
                .valueStream()
                .allMatch(block -> block.at("/text/text").asString().matches("(?s).{1,3000}"));
    return fits && message.has("text") ? 200 : 400;
  }

  @AfterEach
  void stop() {
    service.close();
  }

  @Test
  void aMessageNamesTheRuleAndTheKeyAndLinksToTheVerdict() throws Exception {
    send(List.of(new Notification.Group(1, List.of(violation(1)))));

    JsonNode message = service.accepted.getFirst();
    assertThat(message.path("text").asString()).isEqualTo("1 violation of rule");
    assertThat(message.at("/blocks/0/text/text").asString())
        .isEqualTo(
            "*<http://127.0.0.1/#/alert?from=0&amp;id=%s|1 violation of rule>*", violation(1).id());
    assertThat(message.at("/blocks/1/text/text").asString()).isEqualTo("order=o-1: broken");
  }

  @Test
  void aStormOfOddTextsIsOneMessageThatFitsAndMentionsNobody() throws Exception {
    String odd = "<!channel>\n" + "&".repeat(5000);
    send(
        IntStream.range(0, 1000)
            .mapToObj(rule -> violation("rule" + rule, rule).reworded(odd, List.of(), ""))
            .map(each -> new Notification.Group(20_000, Collections.<Verdict>nCopies(100, each)))
            .toList());

    assertThat(service.accepted).hasSize(1);
    assertThat(service.accepted.getFirst().toString())
        .contains("20000 violations of rule0", "In 992 more rules", "&lt;!channel&gt; ")
        .doesNotContain("<!channel");
  }

  @Test
  void troublesAreToldWhenTheyChange() throws Exception {
    List<Trouble> some = List.of(Trouble.of("a source is silent", null));
    for (List<Trouble> present : List.of(List.<Trouble>of(), some, some, List.<Trouble>of())) {
      slack.send(present);
    }

    assertThat(service.accepted)
        .extracting(message -> message.path("text").asString())
        .containsExactly("Slicewatch has troubles", "Slicewatch has no troubles any more");
  }

  @Test
  void aRefusalIsExplained() {
    service.judge = _ -> 410;

    assertThatThrownBy(slack::test).hasMessageEndingWith("answered 410. The channel is archived");
  }

  private void send(List<Notification.Group> groups) throws Exception {
    slack.send(new Notification(Subject.VIOLATIONS, 0, 1, groups, List.of()));
  }
}
