package io.slicewatch.server.api;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.Inspection;
import io.slicewatch.cluster.shard.InstanceList;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Asks one copy of each range the same thing, and its twin where that one cannot answer. */
final class RangeQuestion {
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private final ClusterAccess cluster;
  private final Message query;
  private final List<ShardCopy> usable;
  private final Map<ShardCopy, Message> answered = new HashMap<>();

  RangeQuestion(ClusterAccess cluster, Message query) {
    ClusterMap map = cluster.mapWithLogs();
    this.cluster = cluster;
    this.query = query;
    this.usable = new ArrayList<>(map.shards());
    usable.removeIf(copy -> !map.isUp(copy.node()));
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
    List<ShardCopy> cover = Survey.cover(usable);
    if (!Survey.coversAll(cover)) {
      throw HttpFailure.unavailable(
          "a range of keys has no copy that answers; see 'slicewatch status'");
    }
    return cover;
  }
}
