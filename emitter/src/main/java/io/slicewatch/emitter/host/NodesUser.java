package io.slicewatch.emitter.host;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;

/**
 * The user whose listeners a client without credentials takes for its cluster's nodes. While a node
 * is down, any other user of the machine could listen on its port.
 *
 * <p>The client's own user and root are always trusted. Since all nodes run as one user, anyone
 * else is refused once a node of another user has answered, or one of those two listens at any of
 * the cluster's addresses.
 */
public final class NodesUser {
  private static final int ROOT = 0;
  private static final OptionalInt SELF = ProcSockets.ownUser();

  /** After this long, a port that is reached without a listener may have become a forwarded one. */
  private static final long JUST_GONE_NS = 2_000_000_000L;

  // Only the sender's thread uses these two.
  private final Set<InetSocketAddress> listening = new HashSet<>();
  private final Map<InetSocketAddress, Long> goneSinceNs = new HashMap<>();

  private final List<String> addresses;
  private volatile OptionalInt known = OptionalInt.empty();

  public NodesUser(List<String> addresses) {
    this.addresses = addresses;
  }

  /** Refuses a stranger, and otherwise gives what to run if a node answers at the address. */
  public Runnable admit(InetSocketAddress address) throws IOException {
    return admitOwner(ownerOf(address));
  }

  /**
   * The same for a connection that has just been made. A node that is killed takes connections
   * until its listener closes, so a crowd that calls it again makes some whose listener is gone by
   * now. Those are refused unseen, since the search for an owner would stop the sender for seconds.
   */
  Runnable admitConnected(InetSocketAddress address, long nowNs) throws IOException {
    OptionalInt listener = isLocal(address) ? ProcSockets.listenerAt(address) : OptionalInt.empty();
    if (listener.isPresent()) {
      listening.add(address);
      return admitOwner(listener);
    }
    if (listening.remove(address)) {
      goneSinceNs.put(address, nowNs);
    }
    if (nowNs - goneSinceNs.getOrDefault(address, nowNs - JUST_GONE_NS) < JUST_GONE_NS) {
      throw new IOException("the node has stopped listening");
    }
    return admit(address);
  }

  private Runnable admitOwner(OptionalInt owner) throws IOException {
    if (!isTrusted(owner) && (known.isPresent() ? !owner.equals(known) : hasTrustedNode())) {
      throw new IOException(
          "user "
              + owner.getAsInt()
              + " listens there, who does not run the cluster's other nodes");
    }
    return () -> known = owner.isPresent() ? owner : known;
  }

  /** The same for a request with secrets, which goes only to the client's own user and root. */
  public Runnable admitForSecrets(InetSocketAddress address) throws IOException {
    OptionalInt owner = ownerOf(address);
    if (!isTrusted(owner)) {
      throw new IOException(
          "user "
              + owner.getAsInt()
              + " listens there. Without credentials, only the nodes' user can send them secrets");
    }
    return admit(address);
  }

  private boolean hasTrustedNode() {
    return addresses.stream()
        .map(ClusterEndpoint::parse)
        .map(ClusterEndpoint::resolve)
        .map(NodesUser::ownerOf)
        .anyMatch(owner -> owner.isPresent() && isTrusted(owner));
  }

  /** A port that has no owner here is forwarded by the kernel, which only root can arrange. */
  private static boolean isTrusted(OptionalInt owner) {
    return owner.isEmpty() || owner.getAsInt() == ROOT || owner.equals(SELF);
  }

  private static OptionalInt ownerOf(InetSocketAddress address) {
    return isLocal(address) ? ProcSockets.ownerOfPort(address) : OptionalInt.empty();
  }

  private static boolean isLocal(InetSocketAddress address) {
    return !address.isUnresolved() && address.getAddress().isLoopbackAddress() && SELF.isPresent();
  }
}
