package io.slicewatch.server.api;

import io.slicewatch.cluster.kept.Declared;
import io.slicewatch.cluster.kept.EventKeeper;
import io.slicewatch.cluster.kept.EventRetention;
import io.slicewatch.cluster.kept.KeptCatalog;
import io.slicewatch.cluster.kept.KeptFile;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.rules.program.Program;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.http.HttpRoute;
import io.slicewatch.server.security.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Serves kept events as they lie on disk, so that a backtest costs the nodes only reading. They
 * hold every field, so they are for tokens that could also get those by applying a rule.
 */
final class KeptEventRoutes {
  private static final Duration PATIENCE_IF_DOWN = Duration.ofMillis(200);
  private static final Duration PATIENCE = Duration.ofSeconds(4);
  private static final int READ_ATTEMPTS = 3;

  private final ClusterAccess cluster;

  KeptEventRoutes(ClusterAccess cluster) {
    this.cluster = cluster;
  }

  List<HttpRoute> routes() {
    return List.of(
        new HttpRoute(
            "GET",
            "/v1/kept-events",
            Role.TEAM,
            0,
            call ->
                // A node that is behind may not have heard that they are kept.
                keepsEvents() ? list() : cluster.whenCurrent(_ -> list()).handle(call)),
        HttpRoute.team("/v1/kept-events/read", this::read).reservingItself());
  }

  private boolean keepsEvents() {
    return EventRetention.of(cluster.map().settings()).isOn();
  }

  private Answer list() {
    if (!keepsEvents()) {
      throw HttpFailure.badRequest(
          "the cluster keeps no events. An operator turns that on with 'slicewatch retention --keep-events 48h'");
    }
    return cluster.withNodes(Answer.ok("application/cbor", Codec.encode(catalog())));
  }

  KeptCatalog catalog() {
    NodeServices services = Objects.requireNonNull(cluster.viewWithRules().services());
    ClusterMap map = cluster.mapWithLogs();
    long nowNs = services.clock().nowNs();
    Map<Integer, CompletableFuture<Message>> replies = new TreeMap<>();
    for (Member member : map.members()) {
      replies.put(
          member.id(),
          cluster.ask(
              EventKeeper.address(member.id()),
              new EventKeeper.Query(),
              member.up() ? PATIENCE : PATIENCE_IF_DOWN));
    }
    List<KeptFile> files = new ArrayList<>();
    List<Integer> silent = new ArrayList<>();
    long bytes = 0;
    boolean isFull = false;
    for (Map.Entry<Integer, CompletableFuture<Message>> reply : replies.entrySet()) {
      if (ClusterAccess.await(reply.getValue()) instanceof EventKeeper.Holdings held) {
        files.addAll(held.files());
        bytes += held.bytes();
        isFull |= held.isFull();
      } else {
        silent.add(reply.getKey());
      }
    }
    List<Integer> lanes = map.lanes().stream().map(LogChain::id).toList();
    Program program = services.programs().of(map, map.inForce().number());
    long dueFromNs = isFull ? 0 : EventRetention.of(map.settings()).dueFromNs(files, nowNs);
    Map<String, Declared> declared = Declared.of(map.changes(), program);
    Map<String, Long> sinceNs = new TreeMap<>();
    declared.forEach((event, each) -> sinceNs.put(event, each.sinceNs(each.addedNs().keySet())));
    return new KeptCatalog(nowNs, lanes, files, bytes, silent, sinceNs, declared, dueFromNs);
  }

  private Answer read(Call call) {
    EventKeeper.Read read = call.json(EventKeeper.Read.class);
    int node = Call.required(read.file(), "file").node();
    if (read.position() < 0 || read.position() > Integer.MAX_VALUE) {
      throw HttpFailure.badRequest("\"position\" is outside the file");
    }
    call.reserve(2L * EventKeeper.PAGE_BYTES);
    for (int attempt = 0; attempt < READ_ATTEMPTS; attempt++) {
      Member holder = cluster.map().member(node);
      if (holder == null || (attempt > 0 && !holder.up())) {
        break;
      }
      if (ClusterAccess.await(cluster.ask(EventKeeper.address(node), read, PATIENCE))
          instanceof EventKeeper.Page page) {
        return Answer.ok("application/octet-stream", page.bytes());
      }
    }
    throw new HttpFailure(504, "node " + node + " is not answering");
  }
}
