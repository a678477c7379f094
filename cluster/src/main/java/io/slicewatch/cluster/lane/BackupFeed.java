package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.feed.Feed;
import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.log.CommittedLog;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import org.jspecify.annotations.Nullable;

/**
 * Serves a lane's committed entries from its backup, to the shards in the backup's zone. The feed
 * starts with the first subscriber, so a cluster without zones pays nothing.
 */
final class BackupFeed {
  private final Context context;
  private final NodeServices services;
  private final int lane;
  private final CommittedLog log;
  private final CommittedEntries entries;
  private @Nullable Feed feed;
  private long reliefNs;

  BackupFeed(
      Context context, NodeServices services, int lane, CommittedLog log, LaneState committed) {
    this.context = context;
    this.services = services;
    this.lane = lane;
    this.log = log;
    this.entries = new CommittedEntries(committed);
  }

  void committed(long offset, byte[] entry) {
    if (feed != null) {
      feed.committed(offset, entry);
    }
  }

  void receive(Address from, Message message, ClusterMap map) {
    switch (message) {
      case FeedMessage.Relief relief -> reliefNs = relief.reliefNs();
      case FeedMessage.Subscribing subscribe when subscribe.wantsEntries() -> {
        if (feed == null) {
          feed = new Feed(context, services, map, lane, log, entries, () -> reliefNs);
        }
        feed.receive(from, message);
      }
      case MapUpdate _ when feed != null -> feed.receive(from, message);
      default -> {}
    }
  }

  void close() {
    if (feed != null) {
      feed.close();
    }
  }
}
