package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.wire.ClockReading;
import io.slicewatch.wire.Reply;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Holds a lane's standby connections on a node that may become its primary. When it does, each is
 * told so, and from then on is like any other connection to the lane.
 */
public final class ParkedSources implements ClientListener {
  private static final byte[] STILL_HERE = new Reply.Time(ClockReading.NONE).encode();

  private final SequencedSet<Parked> waiting = new LinkedHashSet<>();
  private final Set<Parked> promoted = new LinkedHashSet<>();
  private @Nullable LanePrimary primary;

  /** The primary's map must name this node, since the directory is how sources are told. */
  void promote(LanePrimary serving) {
    primary = serving;
    if (!waiting.isEmpty()) {
      byte[] news = serving.stay(0).encode();
      waiting.forEach(parked -> parked.promote(serving, news));
      waiting.clear();
    }
  }

  /** The term is over. */
  void closePromoted() {
    primary = null;
    List.copyOf(promoted).forEach(parked -> parked.client.close());
    promoted.clear();
  }

  @Override
  public Connection accept(Client client) {
    Parked parked = new Parked(client);
    if (primary == null) {
      waiting.add(parked);
    } else {
      parked.promote(primary, primary.stay(0).encode());
    }
    return parked;
  }

  @Override
  public void makeRoom() {
    if (!waiting.isEmpty()) {
      waiting.removeLast().client.close();
    }
  }

  private final class Parked implements Connection {
    final Client client;
    private @Nullable Connection session;

    Parked(Client client) {
      this.client = client;
    }

    void promote(LanePrimary serving, byte[] news) {
      promoted.add(this);
      session = serving.accept(client);
      client.send(news);
    }

    @Override
    public void frame(byte[] bytes, int offset, int length) {
      if (session == null) {
        client.send(STILL_HERE);
      } else {
        session.frame(bytes, offset, length);
      }
    }

    @Override
    public void closed() {
      waiting.remove(this);
      promoted.remove(this);
      if (session != null) {
        session.closed();
      }
    }
  }
}
