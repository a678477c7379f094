package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.cluster.runtime.Context;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Shows a lane's primary the connections that other nodes' {@link Detours} pass on, as its own. */
final class DetouredClients {
  /** A node that has died ends none of its connections. */
  private static final int MOST_MISSED_KEEP_ALIVES = 10;

  private final Context context;
  private final ClientListener lane;
  private final Map<Long, Detoured> open = new LinkedHashMap<>();
  private final Context.Timer sweeper;

  DetouredClients(Context context, ClientListener lane) {
    this.context = context;
    this.lane = lane;
    this.sweeper = context.every(Detours.KEEP_ALIVE_NS, this::sweep);
  }

  void receive(Address from, DetourFrame frame) {
    Detoured client = open.get(frame.connection());
    if (client != null) {
      client.take(frame);
    } else if (frame.payload() != null) {
      DetourEnd end = new DetourEnd(context, from, frame.connection());
      if (frame.number() == 0) {
        client = new Detoured(frame.connection(), end);
        open.put(frame.connection(), client);
        client.take(frame);
      } else {
        end.end();
      }
    }
  }

  private void sweep() {
    for (Detoured client : List.copyOf(open.values())) {
      if (++client.missed > MOST_MISSED_KEEP_ALIVES) {
        client.finish();
      }
    }
  }

  void close() {
    sweeper.cancel();
    List.copyOf(open.values()).forEach(Detoured::finish);
  }

  private final class Detoured implements ClientListener.Client {
    final long id;
    final DetourEnd end;
    final ClientListener.Connection connection;
    int missed;

    Detoured(long id, DetourEnd end) {
      this.id = id;
      this.end = end;
      this.connection = lane.accept(this);
    }

    void take(DetourFrame frame) {
      missed = 0;
      if (!end.receive(frame, payload -> connection.frame(payload, 0, payload.length))) {
        finish();
      }
    }

    @Override
    public void send(byte[] payload) {
      end.send(payload);
    }

    /** As with a socket, the lane hears of the end only after this call has returned. */
    @Override
    public void close() {
      end.end();
      context.schedule(0, this::finish);
    }

    void finish() {
      end.end();
      if (open.remove(id) != null) {
        connection.closed();
      }
    }
  }
}
