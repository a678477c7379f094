package io.slicewatch.server.api;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Changes the cluster's members, and ends the waits that only an operator can end. */
final class NodeRoutes {
  record Join(
      @Nullable String endpoint,
      @Nullable String machine,
      int cores,
      long memoryBytes,
      @Nullable String cluster,
      @Nullable Integer lowestLevel,
      @Nullable Integer highestLevel) {}

  record Joined(String cluster, int node, Map<Integer, String> seeds) {}

  record Drain(@Nullable Integer node, @Nullable List<@Nullable Integer> nodes, boolean cancel) {}

  record Vouch(@Nullable Integer node, boolean restored) {}

  record Gone(@Nullable List<Integer> nodes) {}

  private static final Pattern ENDPOINT = Pattern.compile("[\\w.:\\[\\]-]{1,255}:[1-9][0-9]{0,4}");

  private final ClusterAccess cluster;

  NodeRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        HttpRoute.admin("/v1/nodes/join", call -> join(call.json(Join.class))),
        HttpRoute.admin("/v1/nodes/drain", call -> drain(call.json(Drain.class))),
        HttpRoute.read(
            "/v1/nodes/can-stop",
            call -> canStop((int) call.number("node", cluster.node(), Integer.MAX_VALUE))),
        HttpRoute.admin(
            "/v1/upgrade/finalize", _ -> carryOut(new OperatorRequest.FinalizeUpgrade())),
        HttpRoute.admin("/v1/nodes/vouch", call -> vouch(call.json(Vouch.class))),
        HttpRoute.admin("/v1/nodes/give-up", call -> giveUp(call.json(Gone.class))),
        HttpRoute.admin("/v1/nodes/override", call -> override(call.json(Gone.class))));
  }

  private Answer join(Join join) {
    String endpoint = Call.required(join.endpoint(), "endpoint");
    if (!ENDPOINT.matcher(endpoint).matches()
        || Integer.parseInt(endpoint.substring(endpoint.lastIndexOf(':') + 1)) > 65_535
        || join.cores() < 1
        || join.memoryBytes() < 1) {
      throw HttpFailure.badRequest("a node needs an endpoint as HOST:PORT, cores and memory_bytes");
    }
    if (join.cluster() != null && !join.cluster().equals(AnswerText.hex(cluster.clusterId()))) {
      throw HttpFailure.badRequest(
          "the joining node's state folder holds files of another cluster. Move it away, and start again");
    }
    ClusterMap map = cluster.view().map();
    String unsupported =
        map == null || join.lowestLevel() == null || join.highestLevel() == null
            ? null
            : Release.whyUnsupported(map, join.lowestLevel(), join.highestLevel());
    if (unsupported != null) {
      throw HttpFailure.badRequest(unsupported);
    }
    OperatorRequest request =
        new OperatorRequest.Join(
            endpoint, Call.required(join.machine(), "machine"), join.cores(), join.memoryBytes());
    OperatorReply.Joined joined = cluster.control(request, OperatorReply.Joined.class);
    return Answer.json(
        new Joined(AnswerText.hex(joined.clusterId()), joined.node(), joined.seeds()));
  }

  private Answer drain(Drain drain) {
    List<Integer> nodes = new ArrayList<>();
    if (drain.nodes() != null) {
      drain.nodes().forEach(node -> nodes.add(Call.required(node, "nodes")));
    }
    if (drain.node() != null || nodes.isEmpty()) {
      nodes.add(Call.required(drain.node(), "node"));
    }
    return carryOut(new OperatorRequest.Drain(nodes, drain.cancel()));
  }

  private Answer canStop(int node) {
    Survey survey = Survey.take(cluster, _ -> true);
    if (survey.view().notReady() == null && node >= survey.map().control().nextNode()) {
      throw HttpFailure.badRequest("the cluster has no node " + node);
    }
    return Answer.json(StopCheck.of(survey, node));
  }

  private Answer override(Gone gone) {
    refuseBesideOtherRelease();
    return carryOut(new OperatorRequest.OverrideVoters(Call.required(gone.nodes(), "nodes")));
  }

  private Answer giveUp(Gone gone) {
    refuseBesideOtherRelease();
    List<Integer> nodes = Call.required(gone.nodes(), "nodes");
    nodes.forEach(node -> Call.required(node, "nodes"));
    if (nodes.isEmpty()) {
      throw HttpFailure.badRequest("name the nodes whose disks are gone");
    }
    return carryOut(new OperatorRequest.GiveUpDisks(nodes));
  }

  private Answer vouch(Vouch vouch) {
    refuseBesideOtherRelease();
    return carryOut(
        new OperatorRequest.Vouch(Call.required(vouch.node(), "node"), vouch.restored()));
  }

  /** These would take running nodes for lost. */
  private void refuseBesideOtherRelease() {
    if (cluster.hearsOtherRelease()) {
      throw HttpFailure.badRequest("nothing was changed: " + StatusWaits.OTHER_RELEASE);
    }
  }

  private Answer carryOut(OperatorRequest request) {
    return Answer.json(cluster.control(request, OperatorReply.Done.class));
  }
}
