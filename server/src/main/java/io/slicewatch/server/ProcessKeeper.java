package io.slicewatch.server;

import io.slicewatch.cluster.control.ControlMessage;
import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.node.ProcessStatus;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.services.NodeServices;
import io.slicewatch.server.disk.DataFolder;
import io.slicewatch.server.net.PeerLinks;
import io.slicewatch.server.net.Port;
import io.slicewatch.server.process.Fatal;
import io.slicewatch.server.process.Machine;
import io.slicewatch.server.runtime.NodeRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The actor that links the process to the cluster. It passes on each map, keeps the folder's {@link
 * Membership} current, and answers for the process in status.
 */
final class ProcessKeeper implements Actor {
  private final Context context;
  private final NodeRuntime runtime;
  private final MembershipKeeper membership;
  private final DataFolder folder;
  private final Port port;
  private final Consumer<ClusterMap> onMap;
  private final @Nullable Revocations revocations;
  private final long startNs = System.nanoTime();
  private @Nullable NodeServices services;
  private long mapVersion = -1;

  ProcessKeeper(
      Context context,
      NodeRuntime runtime,
      DataFolder folder,
      Port port,
      Membership membership,
      Consumer<ClusterMap> onMap,
      @Nullable Revocations revocations) {
    this.revocations = revocations;
    this.context = context;
    this.runtime = runtime;
    this.folder = folder;
    this.port = port;
    this.membership = new MembershipKeeper(folder, membership);
    this.onMap = onMap;
  }

  @Override
  public void start() {
    context.send(Address.agent(runtime.node()), new OperatorRequest.Follow());
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof MapUpdate(ClusterMap map)) {
      onMap.accept(map);
      mapVersion = map.version();
      membership.follow(map);
      if (services == null) {
        context.send(Address.agent(runtime.node()), new OperatorRequest.GetView());
      }
    } else if (message instanceof OperatorReply.NodeView view) {
      services = view.services();
      if (services != null && revocations != null) {
        revocations.spareInLargeClusters(services.leader()::get);
      }
    } else if (message instanceof ControlMessage.Replaced replaced) {
      stopForGood(replaced.endpoint());
    } else if (message instanceof ProcessStatus.Query) {
      context.send(from, status());
    } else if (message instanceof ProcessStatus.AskRevoked ask && revocations != null) {
      context.send(from, revocations.answer(ask));
    }
  }

  private void stopForGood(String successor) {
    try {
      Fatal.refuse(FolderIdentity.markReplaced(folder, successor));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private ProcessStatus status() {
    Runtime jvm = Runtime.getRuntime();
    PeerLinks.Counts traffic = runtime.peers().counts();
    return new ProcessStatus(
        ProcessHandle.current().pid(),
        Math.round((System.nanoTime() - startNs) / 1e6) / 1000.0,
        Machine.processCpuSeconds(),
        Machine.processResidentBytes(),
        jvm.totalMemory() - jvm.freeMemory(),
        services == null ? 0 : services.rowBudget().coldBytes(),
        runtime.disk().usedBytes(),
        runtime.disk().freeBytes(),
        port.connections(),
        port.turnsSourcesAway(),
        traffic.sentBytes(),
        traffic.receivedBytes(),
        runtime.droppedMessages(),
        mapVersion);
  }
}
