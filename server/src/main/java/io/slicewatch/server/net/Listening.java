package io.slicewatch.server.net;

import io.slicewatch.cluster.runtime.ClientListener;
import io.slicewatch.server.security.AccessToken;
import io.slicewatch.wire.Request;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One lane's listener, or the directory's, with its connections. All run on the actor's loop. */
public final class Listening {
  final ClientListener listener;
  final IoLoop loop;

  /** See {@link Listeners.TypeGate}. */
  final BiFunction<AccessToken, Request.Hello, @Nullable String> gate;

  private final Set<EmitterConnection> connections = new HashSet<>();
  private final Consumer<Listening> withdraw;
  private boolean stopped;

  Listening(
      ClientListener listener,
      IoLoop loop,
      BiFunction<AccessToken, Request.Hello, @Nullable String> gate,
      Consumer<Listening> withdraw) {
    this.gate = gate;
    this.listener = listener;
    this.loop = loop;
    this.withdraw = withdraw;
  }

  /** Closes the connections, and takes no more. The listener hears that each has closed. */
  public void stop() {
    stopped = true;
    withdraw.accept(this);
    List.copyOf(connections).forEach(EmitterConnection::close);
  }

  /** The same for an actor that has ended, and must hear nothing more. */
  public void abandon() {
    connections.forEach(EmitterConnection::forgetListener);
    stop();
  }

  /** Whether it has stopped, and its last connection has closed. */
  public boolean isFinished() {
    return stopped && connections.isEmpty();
  }

  /** Any thread may call this. */
  void tell(Consumer<ClientListener> news) {
    loop.execute(() -> {
      if (!stopped) {
        news.accept(listener);
      }
    });
  }

  boolean isStopped() {
    return stopped;
  }

  void add(EmitterConnection connection) {
    connections.add(connection);
  }

  void remove(EmitterConnection connection) {
    connections.remove(connection);
  }

  void closeIf(Predicate<AccessToken> revoked) {
    List.copyOf(connections).forEach(connection -> connection.closeIf(revoked));
  }
}
