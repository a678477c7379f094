package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.MapUpdate;
import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.wire.Protocol;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Passes on the connections of emitters that reach this node but not their lane's primary, where
 * {@link DetouredClients} takes them. The agent starts one on every node.
 */
public final class Detours implements Actor {
  /** To a lane: one of its sources, which cannot get to it directly, found no room here either. */
  public record TurnedAway() implements Message {}

  static final long KEEP_ALIVE_NS = Duration.ofSeconds(1).toNanos();

  private static final long SERVICE_ID = 80;

  private final Context context;
  private final Map<Long, Detour> open = new LinkedHashMap<>();
  private ClusterMap map;
  private int lanes;

  public Detours(Context context, ClusterMap map) {
    this.context = context;
    this.map = map;
  }

  public static Address address(int node) {
    return new Address(node, Address.Kind.SERVICE, SERVICE_ID);
  }

  @Override
  public void start() {
    follow(map);
    context.every(
        KEEP_ALIVE_NS, () -> open.values().forEach(detour -> detour.end.send(new byte[0])));
  }

  @Override
  public void receive(Address from, Message message) {
    if (message instanceof MapUpdate update) {
      follow(update.map());
    } else if (message instanceof DetourFrame frame) {
      Detour detour = open.get(frame.connection());
      if (detour != null && !detour.end.receive(frame, detour.client::send)) {
        detour.close();
      }
    }
  }

  private void follow(ClusterMap next) {
    map = next;
    for (LogChain lane : next.lanes().subList(lanes, next.lanes().size())) {
      int id = lane.id();
      var _ = context.listen(Protocol.detourTo(id), new Entrance(id));
    }
    lanes = next.lanes().size();
    List.copyOf(open.values()).stream()
        .filter(detour -> !detour.end.peer.equals(next.log(detour.lane).primary()))
        .forEach(Detour::close);
  }

  private final class Entrance implements ClientListener {
    private final int lane;
    private long toldNs = context.monotonicNs() - KEEP_ALIVE_NS;

    Entrance(int lane) {
      this.lane = lane;
    }

    @Override
    public Connection accept(Client client) {
      Detour detour = new Detour(client, lane);
      open.put(detour.id, detour);
      return detour;
    }

    @Override
    public void turnedAway(byte[] firstFrame) {
      if (context.monotonicNs() - toldNs >= KEEP_ALIVE_NS) {
        toldNs = context.monotonicNs();
        context.send(map.log(lane).primary(), new TurnedAway());
      }
    }
  }

  private final class Detour implements ClientListener.Connection {
    final long id = context.random().nextLong();
    final ClientListener.Client client;
    final int lane;
    final DetourEnd end;

    Detour(ClientListener.Client client, int lane) {
      this.client = client;
      this.lane = lane;
      this.end = new DetourEnd(context, map.log(lane).primary(), id);
    }

    @Override
    public void frame(byte[] bytes, int offset, int length) {
      end.send(Arrays.copyOfRange(bytes, offset, offset + length));
    }

    @Override
    public void closed() {
      open.remove(id);
      end.end();
    }

    void close() {
      closed();
      client.close();
    }
  }
}
