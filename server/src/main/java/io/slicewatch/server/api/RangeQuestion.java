package io.slicewatch.server.api;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.Dispatcher;
import io.slicewatch.cluster.shard.Inspection;
import io.slicewatch.cluster.shard.InstanceList;
import io.slicewatch.cluster.shard.ShardStatus;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Asks the leading copy of each range the same thing, and its twin where that one cannot answer.
 */
final class RangeQuestion {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** A node says at once how far its copies are, however busy they are. */
  private static final Duration PATIENCE_FOR_CUTS = Duration.ofSeconds(1);

  private final ClusterAccess cluster;
  private final LeadingCopies leading;
  private final Message query;
  private final List<ShardCopy> usable;
  private final Map<ShardCopy, Message> answered = new HashMap<>();

  RangeQuestion(ClusterAccess cluster, Message query) {
    ClusterMap map = cluster.mapWithLogs();
    this.cluster = cluster;
    this.query = query;
    this.usable = new ArrayList<>(map.shards());
    usable.removeIf(copy -> !map.isUp(copy.node()));
    this.leading = new LeadingCopies(usable, askJudgedNs(cluster, usable));
    usable.sort(Comparator.comparingLong(leading::judgedNs).reversed());
  }

  private static Map<Long, Long> askJudgedNs(ClusterAccess cluster, List<ShardCopy> copies) {
    List<CompletableFuture<Message>> replies =
        copies.stream()
            .map(copy -> Dispatcher.address(copy.node()))
            .distinct()
            .map(to -> cluster.ask(to, new ShardStatus.Query(), PATIENCE_FOR_CUTS))
            .toList();
    Map<Long, Long> judgedNs = new HashMap<>();
    for (CompletableFuture<Message> reply : replies) {
      if (ClusterAccess.await(reply) instanceof ShardStatus.Running running) {
        judgedNs.putAll(running.judgedNs());
      }
    }
    return judgedNs;
  }

  /** Asks once more those that have yet to answer, and tells whether all now have. */
  boolean proceed() {
    Map<ShardCopy, CompletableFuture<Message>> asked = new HashMap<>();
    for (ShardCopy copy : cover()) {
      if (!answered.containsKey(copy)) {
        asked.put(copy, cluster.ask(Address.shard(copy.node(), copy.id()), query, PATIENCE));
      }
    }
    asked.forEach((copy, reply) -> {
      switch (ClusterAccess.await(reply)) {
        case null -> usable.remove(copy);
        case Inspection refusal when !refusal.running() -> usable.remove(copy);
        case InstanceList.Unfinished _ -> {}
        case Message answer -> answered.put(copy, answer);
      }
    });
    return answered.keySet().containsAll(cover());
  }

  /** Asks until all have answered. */
  <T> List<T> answers(Class<T> type) {
    while (!proceed()) {}
    return cover().stream().map(answered::get).map(type::cast).toList();
  }

  private List<ShardCopy> cover() {
    List<ShardCopy> cover = leading.cover(usable);
    if (!LeadingCopies.coversAll(cover)) {
      throw HttpFailure.unavailable(
          "a range of keys has no copy that answers; see 'slicewatch status'");
    }
    return cover;
  }
}
