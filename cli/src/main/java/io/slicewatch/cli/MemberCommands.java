package io.slicewatch.cli;

import io.slicewatch.server.Membership;
import io.slicewatch.server.disk.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** The commands by which an operator decides about members. */
final class MemberCommands {
  private MemberCommands() {}

  @Command(
      name = "drain",
      description =
          "Move all work off some nodes, which may be dead, and remove them from the cluster.")
  static final class Drain implements Runnable {
    private static final long POLL_NS = 500_000_000;

    /** The node that is asked may not have heard of the drain yet. */
    private static final int POLLS_OF_A_CANCEL = 10;

    @Mixin ClusterOption cluster;

    @Parameters(
        paramLabel = "NODE",
        arity = "1..*",
        description = "The nodes' IDs, as status shows them. Name all that are to go at once.")
    List<Integer> nodes;

    @Option(names = "--cancel", description = "Let the nodes take work again.")
    boolean cancel;

    @Option(names = "--no-wait", description = "Return at once, not when the nodes have left.")
    boolean noWait;

    @Override
    public void run() {
      ClusterClient client = cluster.client();
      JsonNode before = client.status();
      client.order("/v1/nodes/drain", Map.of("nodes", nodes, "cancel", cancel));
      if (cancel || noWait) {
        return;
      }
      // A node that has left hears no more maps, so another one must say when that is.
      List<String> others =
          before
              .path("nodes")
              .valueStream()
              .filter(member -> !nodes.contains(member.path("id").asInt()))
              .sorted(Comparator.comparing(member -> !member.path("up").asBoolean(false)))
              .map(member -> member.path("endpoint").asString())
              .collect(Collectors.toCollection(ArrayList::new));
      // Through a forwarded port, no member's own name can be reached.
      List<String> given =
          cluster.endpoints().stream().filter(each -> !others.contains(each)).toList();
      others.addAll(given);
      ClusterClient witness = new ClusterClient(others, cluster.credentials());
      Set<String> told = new HashSet<>();
      int pollsWithoutDrain = 0;
      while (true) {
        JsonNode status = witness.status();
        List<JsonNode> left = membersIn(status);
        if (isOfNodeThatLeft(status, before)) {
          if (left.isEmpty()) {
            break;
          }
          others.removeAll(given);
          witness = new ClusterClient(others, cluster.credentials());
        } else if (!isCurrent(status, before)) {
          Collections.rotate(others, -1);
          witness = new ClusterClient(others, cluster.credentials());
        } else if (left.isEmpty()) {
          break;
        } else if (left.stream().anyMatch(member -> member.path("draining").asBoolean(true))) {
          pollsWithoutDrain = 0;
        } else if (++pollsWithoutDrain == POLLS_OF_A_CANCEL) {
          throw CommandFailure.unfinished(
              "the drain of node " + left.getFirst().path("id") + " was cancelled");
        }
        status
            .path("waits")
            .valueStream()
            .filter(wait ->
                !wait.hasNonNull("source") && status.path("cluster").equals(before.path("cluster")))
            .map(StatusText::describeWait)
            .filter(told::add)
            .forEach(System.err::println);
        LockSupport.parkNanos(POLL_NS);
      }
      for (int node : new TreeSet<>(nodes)) {
        Terminal.println("Node " + node + " has left the cluster. Its process can be stopped.");
      }
    }

    /** A node of another cluster, or one with an old map, does not list the drained node either. */
    private static boolean isCurrent(JsonNode status, JsonNode before) {
      return status.path("cluster").equals(before.path("cluster"))
          && status.hasNonNull("leader")
          && status.hasNonNull("time");
    }

    private boolean isOfNodeThatLeft(JsonNode status, JsonNode before) {
      return status.path("cluster").equals(before.path("cluster"))
          && nodes.contains(status.path("node").asInt(-1))
          && StatusText.isOfDrainedNode(status);
    }

    private List<JsonNode> membersIn(JsonNode status) {
      return status
          .path("nodes")
          .valueStream()
          .filter(member -> nodes.contains(member.path("id").asInt()))
          .toList();
    }
  }

  @Command(
      name = "can-stop",
      description = {
        "Say whether a node can be stopped now, with no pause in alerts.",
        "Exit status 1 means that it cannot, and the reasons are listed."
      })
  static final class CanStop implements Callable<Integer> {
    private static final long POLL_NS = 500_000_000;

    @Mixin ClusterOption cluster;

    @Parameters(paramLabel = "NODE", description = "The node's ID, as status shows it.")
    int node;

    @Option(names = "--wait", description = "Return only once it can.")
    boolean waits;

    @Override
    public Integer call() {
      ClusterClient client = cluster.client();
      Set<String> told = new HashSet<>();
      while (true) {
        JsonNode answer = client.call("GET", "/v1/nodes/can-stop?node=" + node, null);
        if (answer.path("safe").asBoolean(false)) {
          Terminal.println("Node " + node + " can be stopped.");
          return 0;
        }
        answer
            .path("reasons")
            .valueStream()
            .map(reason -> "Not yet: " + Terminal.safe(reason.asString()))
            .filter(told::add)
            .forEach(waits ? System.err::println : Terminal::println);
        if (!waits) {
          return 1;
        }
        LockSupport.parkNanos(POLL_NS);
      }
    }
  }

  @Command(
      name = "vouch",
      description = {
        "Declare that a restarted node's disk is not an old copy.",
        "The logs that wait for its missing partner then go on. If the disk is an old copy after all, accepted events are lost, perhaps with no gap."
      })
  static final class Vouch implements Runnable {
    @Mixin ClusterOption cluster;

    @Parameters(
        paramLabel = "NODE",
        description = "The ID of the node that survives, as status names it.")
    int node;

    // Turns what an old disk lacks into a gap, where a plain vouch would lose it unseen. It is off
    // because the gap puts verdicts in doubt for nothing if the disk is whole. Use it when the disk
    // was restored, or may have been. See journal/switches.md.
    @Option(
        names = "--restored",
        description = "The disk is or may be an old copy. What it lacks is a gap.")
    boolean restored;

    @Override
    public void run() {
      cluster
          .clientThatMayHaveKey()
          .order("/v1/nodes/vouch", Map.of("node", node, "restored", restored));
    }
  }

  @Command(
      name = "mark-restored",
      description = {
        "Declare that a stopped node's folder was put back from a copy.",
        "Do so for every such folder, before any node starts. The time since the copy is then a gap, where it would give false violations."
      })
  static final class MarkRestored implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", arity = "1..*", description = "The nodes' data folders.")
    List<Path> folders;

    @Override
    public Integer call() throws IOException {
      for (Path path : folders) {
        try {
          if (Membership.read(path) == null) {
            throw CommandFailure.badInput(
                path + " holds no node. Name the folder of a node's --data");
          }
          try (DataFolder folder = DataFolder.open(path)) {
            folder.markRestored();
          }
        } catch (DataFolder.Unusable e) {
          throw CommandFailure.badInput(String.valueOf(e.getMessage()));
        }
        Terminal.println(path + " is marked as restored.");
      }
      return 0;
    }
  }

  @Command(
      name = "give-up",
      description = {
        "Declare that some nodes are gone for good, with their disks.",
        "The logs and shards that only they held start again on other nodes, and what is lost becomes a gap."
      })
  static final class GiveUp implements Runnable {
    @Mixin ClusterOption cluster;

    @Parameters(
        paramLabel = "NODE",
        arity = "1..*",
        description = "The IDs of all those nodes. None may be running anywhere.")
    List<Integer> nodes;

    @Override
    public void run() {
      cluster.client().order("/v1/nodes/give-up", Map.of("nodes", nodes));
    }
  }

  @Command(
      name = "override",
      description = {
        "Give up on the voters that are missing.",
        "The controller restarts from the newest state that can be reached. Use it only when status asks for it, and the missing nodes are not running."
      })
  static final class OverrideVoters implements Runnable {
    @Mixin ClusterOption cluster;

    @Parameters(
        paramLabel = "NODE",
        arity = "1..*",
        description = "The IDs of all the missing voters, as status names them.")
    List<Integer> nodes;

    @Override
    public void run() {
      cluster.clientThatMayHaveKey().order("/v1/nodes/override", Map.of("nodes", nodes));
    }
  }
}
