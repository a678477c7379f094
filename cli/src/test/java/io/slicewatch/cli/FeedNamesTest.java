package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.slicewatch;
import static io.slicewatch.cli.Processes.verdicts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;

/** One rule file with a feed's own names serves {@code check}, {@code send} and posts. */
class FeedNamesTest {
  private static final String RULES =
      """
      event open from "Open Claim"(claim: key from "claim.id", sum: decimal)
      event pay from "Pay Claim"(claim: key from "claim.id", sum: decimal)
      rule within_sum per claim {
        var claimed: decimal = 0
        state start { on open set claimed = sum -> opened }
        state opened { on pay if sum > claimed fail "overpaid" -> done
                       after 1h -> done } }
      """;
  private static final String NEWEST_FIRST =
      """
      Step;time;claim.id;sum;Lost
      Pay Claim;2027-01-04 10:00:00.2Z;c1 ;12.01;yes
      Pay Claim;2027-01-04 10:00:00.1Z;c2;12;yes
      Open Claim;2027-01-04 10:00Z;c1;12.00;no
      Open Claim;2027-01-04 10:00Z;c2;12.00;no
      open;2027-01-04 10:00Z;c3;1;no
      """;

  @Test
  @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void allThreeFindTheOverpaidClaim() throws IOException {
    try (ScratchCluster scratch = new ScratchCluster(2, LocalCluster.freePorts(2))) {
      String rules = Files.writeString(scratch.folder().resolve("a.rules"), RULES).toString();
      Path table = scratch.folder().resolve("claims.csv.gz");
      try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(table))) {
        out.write(NEWEST_FIRST.getBytes(UTF_8));
      }
      String cluster = "--cluster=" + scratch.cluster().endpoints().getFirst();
      ClusterClient client = new ClusterClient(scratch.cluster().endpoints(), null);
      slicewatch("rules", "apply", rules, cluster).outIfOk();

      Processes.Ended checked =
          slicewatch("check", rules, "--events=" + table, "--event-column=Step", "--json");
      slicewatch("send", table.toString(), "--live", "--event-column=Step", cluster).outIfOk();
      client.call(
          "POST",
          "/v1/events?on_arrival=true",
          Stream.of("Open Claim", "Pay Claim")
              .map(step ->
                  Map.of(
                      "event",
                      step,
                      "claim",
                      Map.of("id", "posted"),
                      "sum",
                      step.startsWith("Open") ? "120.50" : "120.51"))
              .toList());

      assertThat(checked.out()).hasLineCount(1).contains("\"violation\"", "{\"claim\":\"c1\"}");
      assertThat(checked.err()).contains("--lost-column Lost");
      Processes.awaitJudged(client, "within_sum");
      List<JsonNode> live = verdicts(client, "overpaid");
      assertThat(live)
          .as("%s", live)
          .map(found ->
              found.path("verdict").asString() + " " + found.at("/binding/claim").asString())
          .containsExactlyInAnyOrder("violation c1", "violation posted");
    }
  }
}
