package io.slicewatch.cli;

import static io.slicewatch.cli.Terminal.count;
import static io.slicewatch.cli.Terminal.millis;
import static io.slicewatch.cli.Terminal.text;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Lists sources, and retires the dead ones. */
@Command(
    name = "sources",
    description = "List the open sources, and which rules wait for them.",
    subcommands = SourcesCommand.Retire.class)
final class SourcesCommand implements Callable<Integer> {
  static final String HEADINGS = "SOURCE HOST STATE LAG EVENTS REFUSED GAP HOLDS_UP";

  @Mixin ClusterOption cluster;

  @Option(names = "--json", description = "Print each source as one line of JSON.")
  boolean json;

  @Override
  public Integer call() {
    JsonNode sources = cluster.client().call("GET", "/v1/sources", null).path("sources");
    if (json) {
      Terminal.print(
          sources.valueStream().map(source -> source + "\n").collect(Collectors.joining()));
    } else if (sources.isEmpty()) {
      System.err.println("No source is open.");
    } else {
      TextTable table = new TextTable().add(HEADINGS.split(" ", -1));
      sources.forEach(source -> table.add(row(source)));
      Terminal.print(table.render(""));
    }
    return 0;
  }

  static String[] row(JsonNode source) {
    return new String[] {
      text(source.path("name")), text(source.path("host")),
          text(source.path("state")).replace('_', ' '), millis(source.path("lag_ms")),
      count(source.path("events")), count(source.path("refused")), text(source.path("gap")),
          text(source.path("holds_up"))
    };
  }

  @Command(
      name = "retire",
      description = {
        "Declare silent sources dead, which ends their gaps.",
        "A source that the cluster still hears is left alone."
      })
  static final class Retire implements Callable<Integer> {
    @Mixin ClusterOption cluster;

    @Parameters(paramLabel = "SOURCE", description = "The sources' names.")
    List<String> names = List.of();

    @Option(
        names = "--live-hosts",
        paramLabel = "FILE",
        description =
            "Retire the silent sources, except bridges, on every host or place that this file does not list, one a line.")
    @Nullable Path liveHosts;

    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "Retire the silent sources on this host or place, except bridges.")
    List<String> hosts = List.of();

    @Option(
        names = "--dead-since",
        paramLabel = "TIME",
        converter = Units.Moment.class,
        description =
            "A time, or an age, by which they were certainly dead. Suspects that only later events could have saved become violations.")
    @Nullable Instant deadSince;

    @Override
    public Integer call() throws IOException {
      Map<String, Object> request = new HashMap<>(Map.of("names", names));
      request.put("gone_hosts", hosts);
      if (deadSince != null) {
        request.put("dead_since", deadSince.toString());
      }
      if (liveHosts != null) {
        List<String> live =
            Files.readAllLines(liveHosts).stream()
                .map(line -> line.replace("\uFEFF", "").strip())
                .filter(line -> !line.isEmpty())
                .toList();
        if (live.isEmpty()) {
          throw CommandFailure.badInput(
              liveHosts + " lists no host, which would retire every silent source");
        }
        request.put("live_hosts", live);
      } else if (names.isEmpty() && hosts.isEmpty()) {
        throw CommandFailure.badInput("name the sources to retire, or give --host or --live-hosts");
      }
      JsonNode result = cluster.client().call("POST", "/v1/sources/retire", request);
      Set<String> missed = new TreeSet<>(names);
      for (JsonNode name : result.path("retired")) {
        Terminal.println("Retired " + text(name) + ".");
        missed.remove(name.asString());
      }
      Set<String> heard =
          result
              .path("still_heard")
              .valueStream()
              .map(JsonNode::asString)
              .collect(Collectors.toCollection(TreeSet::new));
      String why = deadSince == null ? "still hears it" : "has heard it since that time";
      heard.forEach(name ->
          System.err.println("Left " + Terminal.safe(name) + " alone: the cluster " + why + "."));
      if (!hosts.isEmpty() && result.path("retired").isEmpty()) {
        throw CommandFailure.badInput(
            "no source was retired. `slicewatch sources` lists them with their hosts");
      }
      if (!missed.isEmpty()) {
        throw CommandFailure.badInput(
            "no silent source is called " + Terminal.safe(String.join(" or ", missed)));
      }
      return 0;
    }
  }
}
