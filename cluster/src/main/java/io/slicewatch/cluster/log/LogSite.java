package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogCommand;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.map.Voucher;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.services.DiskRoom;
import io.slicewatch.cluster.services.NodeServices;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the parts of one log actor share: the newest map, the files, and the way to other nodes. */
final class LogSite {
  private final Context context;
  private final NodeServices services;
  private final LogFolder folder;
  private final Function<ClusterMap, LogOwner> owners;
  private final FailoverBackoff backoff;
  private ClusterMap map;
  private LogChain chain;

  LogSite(
      Context context,
      NodeServices services,
      ClusterMap map,
      int log,
      Function<ClusterMap, LogOwner> owners,
      LogArchive archive) {
    this.services = services;
    this.context = context;
    this.folder = new LogFolder(context.disk(), log, archive);
    this.owners = owners;
    this.backoff = new FailoverBackoff(context);
    this.map = map;
    this.chain = map.log(log);
  }

  Context context() {
    return context;
  }

  DiskRoom room() {
    return services.diskBudget().room(context.disk().freeBytes());
  }

  /** Tells the disk's budget what the log holds. Verdicts stay, so they are not passing. */
  void account() {
    account(folder.sizeBytes());
  }

  private void account(long bytes) {
    if (chain.id() == LogChain.VERDICTS) {
      services.diskBudget().lend(this, bytes);
    } else {
      services.diskBudget().hold(this, bytes);
    }
  }

  void close() {
    account(0);
    folder.close();
  }

  long nowNs() {
    return services.clock().nowNs();
  }

  /** An operator's word for the disk of this very process, if the chain has one. */
  @Nullable Voucher voucher() {
    Voucher word = chain.voucher();
    return word != null && word.node() == node() && word.bootId() == services.bootId()
        ? word
        : null;
  }

  boolean isRestored() {
    Voucher word = voucher();
    return word != null && word.restored();
  }

  LogFolder folder() {
    return folder;
  }

  FailoverBackoff backoff() {
    return backoff;
  }

  ClusterMap map() {
    return map;
  }

  /** The map's chain, or one segment further if the other copy has heard of that first. */
  LogChain chain() {
    return chain;
  }

  int node() {
    return context.self().node();
  }

  /** The other holder of the open segment. */
  int peer() {
    List<Integer> pair = chain.open().holders();
    return pair.getFirst() == node() ? pair.getLast() : pair.getFirst();
  }

  int generation() {
    return Segment.generation(chain.open().epoch());
  }

  boolean isUp(int node) {
    Member member = map.member(node);
    return member != null && member.up();
  }

  void update(ClusterMap newer) {
    map = newer;
    LogChain mapped = newer.log(chain.id());
    if (Segment.generation(mapped.open().epoch()) >= generation()) {
      chain = mapped;
    }
  }

  void continueWith(Segment next) {
    chain = chain.continuedBy(next);
  }

  LogOwner newOwner(Head head) {
    LogOwner owner = owners.apply(map);
    head.restoreInto(owner);
    return owner;
  }

  void send(int node, LogMessage message) {
    context.send(Address.log(node, chain.id()), message);
  }

  void request(LogCommand command) {
    context.send(Address.agent(node()), command);
  }
}
