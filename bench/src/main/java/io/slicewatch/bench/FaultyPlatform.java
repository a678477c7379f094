package io.slicewatch.bench;

import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.spool.SpoolMemory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The real platform of one source, which can be stalled, or stopped as if its process had died. */
public final class FaultyPlatform implements Platform {
  private final Platform real;
  private final Set<Connection> sockets = new HashSet<>();
  private final List<Runnable> heldTraffic = new ArrayList<>();
  private volatile @Nullable SpoolMemory spool;
  private int stalls;
  private boolean dead;

  public FaultyPlatform(Platform real) {
    this.real = real;
  }

  /** Lets nothing pass to or from the source for a while. Any thread. */
  public void stall(long lengthNs) {
    real.execute(() -> {
      stalls++;
      real.schedule(lengthNs, this::release);
    });
  }

  private void release() {
    if (--stalls == 0) {
      heldTraffic.forEach(Runnable::run);
      heldTraffic.clear();
    }
  }

  /**
   * Runs none of the source's work from now on, and leaves its sockets open. Any thread.
   *
   * @param then takes the spool, on the sender's thread
   */
  void die(Consumer<SpoolMemory> then) {
    real.execute(() -> {
      dead = true;
      then.accept(Objects.requireNonNull(spool));
    });
  }

  /** Closes a dead source's sockets, as its kernel would. Any thread. */
  void closeSockets() {
    real.execute(() -> sockets.forEach(Connection::close));
  }

  private Runnable whileAlive(Runnable task) {
    return () -> {
      if (!dead) {
        task.run();
      }
    };
  }

  @Override
  public Connection connect(String address, int lane, Listener listener) {
    return new Link(address, lane, listener);
  }

  private final class Link implements Connection, Listener {
    private final Listener listener;
    private final Connection socket;

    Link(String address, int lane, Listener listener) {
      this.listener = listener;
      this.socket = real.connect(address, lane, this);
      sockets.add(socket);
    }

    @Override
    public void send(byte[] payload, int offset, int length) {
      pass(socket::send, payload, offset, length);
    }

    @Override
    public void frame(byte[] bytes, int offset, int length) {
      pass(listener::frame, bytes, offset, length);
    }

    private void pass(Receiver receiver, byte[] bytes, int offset, int length) {
      if (stalls > 0) {
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        heldTraffic.add(() -> {
          if (!dead && sockets.contains(socket)) {
            receiver.take(copy, 0, length);
          }
        });
      } else if (!dead) {
        receiver.take(bytes, offset, length);
      }
    }

    @Override
    public boolean isCongested() {
      return socket.isCongested();
    }

    @Override
    public boolean isEstablished() {
      return socket.isEstablished();
    }

    @Override
    public boolean isComputing() {
      return socket.isComputing();
    }

    @Override
    public void drained() {
      whileAlive(listener::drained).run();
    }

    @Override
    public void close() {
      sockets.remove(socket);
      socket.close();
    }

    @Override
    public void closed(String reason) {
      sockets.remove(socket);
      whileAlive(() -> listener.closed(reason)).run();
    }
  }

  private interface Receiver {
    void take(byte[] bytes, int offset, int length);
  }

  @Override
  public long monotonicNs() {
    return real.monotonicNs();
  }

  @Override
  public long wallNs() {
    return real.wallNs();
  }

  @Override
  public long uptimeNs() {
    return real.uptimeNs();
  }

  @Override
  public long unslewedNs() {
    return real.unslewedNs();
  }

  @Override
  public int unseenSlewPpm() {
    return real.unseenSlewPpm();
  }

  @Override
  public long randomLong() {
    return real.randomLong();
  }

  @Override
  public String hostName() {
    return real.hostName();
  }

  @Override
  public long pid() {
    return real.pid();
  }

  @Override
  public void execute(Runnable task) {
    real.execute(whileAlive(task));
  }

  @Override
  public Runnable signal(Runnable task) {
    return real.signal(whileAlive(task));
  }

  @Override
  public void schedule(long delayNs, Runnable task) {
    real.schedule(delayNs, whileAlive(task));
  }

  @Override
  public SpoolMemory allocate(int bytes, long likelyPeakBytes) {
    SpoolMemory memory = real.allocate(bytes, likelyPeakBytes);
    spool = memory;
    return memory;
  }

  @Override
  public void warn(String message) {
    real.warn(message);
  }
}
