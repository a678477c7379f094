package io.slicewatch.faultcheck.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * A network namespace for each node, joined by a bridge in this process's own namespace.
 *
 * <p>A link is cut by giving its sender a wrong hardware address for the receiver. Packets then
 * vanish without an error, in that direction only, and no firewall is needed.
 */
final class NetworkNamespaces implements AutoCloseable {
  /** Stands for this process, where the clients run, in place of a node's index. */
  static final int CLIENTS = -1;

  /** A command that undoes a fault, and the namespace to run it in. */
  private record Mend(int node, String command) {}

  private final List<Process> holders = new ArrayList<>();
  private final Set<Mend> mends = new LinkedHashSet<>();

  NetworkNamespaces(int nodes) throws IOException, InterruptedException {
    if (Files.readAllLines(Path.of("/proc/self/net/route")).size() > 1) {
      throw new IOException(
          "partitions need an empty network namespace: use verification/faultcheck/run");
    }
    ip(CLIENTS, "link add eth0 type bridge");
    bringUp(CLIENTS);
    Path ours = Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
    for (int node = 0; node < nodes; node++) {
      // It lives until its input ends, and so no longer than this process.
      Process holder = new ProcessBuilder("unshare", "--net", "cat").start();
      holders.add(holder);
      while (Files.readSymbolicLink(Path.of("/proc/" + holder.pid() + "/ns/net")).equals(ours)) {
        Thread.sleep(10);
      }
      ip(CLIENTS, "link add to" + node + " type veth peer name eth0 netns " + holder.pid());
      ip(CLIENTS, "link set to" + node + " master eth0 up");
      bringUp(node);
    }
  }

  static String host(int node) {
    return "10.213.0." + (node + 10);
  }

  /** The words that make a command run in a node's namespace. */
  List<String> enter(int node) {
    return node == CLIENTS
        ? List.of()
        : List.of("nsenter", "--target", Long.toString(holders.get(node).pid()), "--net");
  }

  void cut(int from, int to) throws IOException, InterruptedException {
    ip(from, "neigh replace " + host(to) + " lladdr 02:00:00:00:00:01 dev eth0 nud permanent");
    mends.add(new Mend(from, "ip neigh del " + host(to) + " dev eth0"));
  }

  /** Has a node lose those packets of other nodes that a condition of {@code nft} holds for. */
  void drop(int node, String condition) throws IOException, InterruptedException {
    run(node, "nft add table ip faults");
    run(node, "nft add chain ip faults in { type filter hook input priority 0 ; }");
    run(
        node,
        "nft add rule ip faults in iif eth0 ip saddr != %s %s drop"
            .formatted(host(CLIENTS), condition));
    mends.add(new Mend(node, "nft delete table ip faults"));
  }

  void throttle(int node) throws IOException, InterruptedException {
    run(CLIENTS, "tc qdisc add dev to" + node + " root tbf rate 2mbit burst 64k latency 400ms");
    mends.add(new Mend(CLIENTS, "tc qdisc del dev to" + node + " root"));
  }

  void heal() throws IOException, InterruptedException {
    for (Mend mend : mends) {
      run(mend.node(), mend.command());
    }
    mends.clear();
  }

  private void bringUp(int node) throws IOException, InterruptedException {
    ip(node, "link set lo up");
    ip(node, "addr add " + host(node) + "/24 dev eth0");
    ip(node, "link set eth0 address 02:77:00:00:00:%02x up".formatted(node + 10));
  }

  private void ip(int node, String arguments) throws IOException, InterruptedException {
    run(node, "ip " + arguments);
  }

  private void run(int node, String command) throws IOException, InterruptedException {
    List<String> words = new ArrayList<>(enter(node));
    words.addAll(List.of(command.split(" ", -1)));
    Commands.run(new ProcessBuilder(words));
  }

  @Override
  public void close() {
    holders.forEach(Process::destroy);
  }
}
