package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.EntryArchive;
import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.feed.FeedZones;
import io.slicewatch.cluster.log.CommittedLog;
import io.slicewatch.cluster.log.Log;
import io.slicewatch.cluster.log.LogOwner;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Loss;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.wire.Protocol;
import org.jspecify.annotations.Nullable;

/**
 * A lane's state machine on its log. It replays the log, and then serves as {@link LanePrimary}.
 */
public final class Lane implements LogOwner {
  private final Context context;
  private final NodeServices services;

  private final int lane;
  private final ParkedSources parked;
  private ClusterMap map;
  private LaneState committed;
  private @Nullable Resumption resumption;
  private @Nullable LanePrimary primary;
  private @Nullable EntryArchive kept;
  private @Nullable BackupFeed backupFeed;
  private @Nullable DetouredClients detoured;

  public Lane(
      Context context, NodeServices services, ClusterMap map, int lane, ParkedSources parked) {
    this.context = context;
    this.services = services;
    this.map = map;
    this.lane = lane;
    this.parked = parked;
    this.committed = new LaneState(map.log(lane).fromNs());
  }

  /** Has every committed entry also go to where events are kept for backtests. */
  public Lane keepingEventsIn(EntryArchive writer) {
    kept = writer;
    return this;
  }

  /** The latest time that an event or a closed gap of the entries so far can have. */
  private long coveredNs() {
    Loss loss = map.log(lane).open().loss();
    long loggedNs = LaneReplay.coveredNs(committed);
    return loss == null ? loggedNs : Math.max(loggedNs, loss.atNs() + Protocol.MAX_AHEAD_NS);
  }

  @Override
  public void restore(byte[] head) {
    committed = LaneState.fromHead(head);
  }

  @Override
  public void apply(long offset, byte[] entry) {
    if (kept != null) {
      kept.add(offset, entry, coveredNs(), this::head);
    }
    committed.apply(offset, entry);
    if (primary != null) {
      primary.committed(offset, entry);
    } else if (backupFeed != null) {
      backupFeed.committed(offset, entry);
    }
  }

  @Override
  public byte[] head() {
    return committed.toHead();
  }

  @Override
  public void follow(CommittedLog log) {
    backupFeed = new BackupFeed(context, services, lane, log, committed);
  }

  @Override
  public void lead(Log log) {
    Loss loss = log.lastLoss();
    if (loss != null && loss.endOffset() == log.committedEnd()) {
      resumption = new Resumption(context, judgedNs -> serve(log, Math.min(judgedNs, loss.atNs())));
    } else {
      serve(log, null);
    }
  }

  private void serve(Log log, @Nullable Long resumeNs) {
    resumption = null;
    primary = new LanePrimary(context, services, map, lane, log, committed, resumeNs);
    promoteParked();
  }

  /** A copy may hear from its partner that it leads, before its map says so. */
  private void promoteParked() {
    if (primary != null && map.log(lane).primary().equals(context.self())) {
      parked.promote(primary);
    }
  }

  @Override
  public boolean hasReadersAtBackup() {
    return FeedZones.backupFeeds(map, map.log(lane));
  }

  @Override
  public boolean hasBacklog() {
    return primary != null && primary.hasBacklog();
  }

  @Override
  public boolean hasClients() {
    return primary != null && !primary.standbys().isEmpty();
  }

  @Override
  public boolean prepareHandOver() {
    if (primary == null) {
      return true;
    }
    primary.standbys().prepareMove();
    return primary.standbys().isComplete();
  }

  @Override
  public void receive(Address from, Message message) {
    if (primary != null && message instanceof DetourFrame frame) {
      detoured = detoured == null ? new DetouredClients(context, primary) : detoured;
      detoured.receive(from, frame);
    } else if (primary != null) {
      primary.receive(from, message);
    } else if (resumption != null && message instanceof FeedMessage.Subscribing subscribe) {
      resumption.receive(subscribe, map);
    } else if (backupFeed != null) {
      backupFeed.receive(from, message, map);
    }
    if (message instanceof MapUpdate update) {
      map = update.map();
      promoteParked();
    }
  }

  @Override
  public void resign() {
    if (kept != null) {
      kept.release();
    }
    if (backupFeed != null) {
      backupFeed.close();
      backupFeed = null;
    }
    if (resumption != null) {
      resumption.close();
      resumption = null;
    }
    if (detoured != null) {
      detoured.close();
      detoured = null;
    }
    if (primary != null) {
      primary.resign();
      parked.closePromoted();
      primary = null;
    }
  }
}
