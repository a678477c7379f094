package io.slicewatch.bench;

import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.spool.SpoolMemory;
import io.slicewatch.wire.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The real platform, except that nothing passes to or from a stalled source until it is back. */
final class StallingPlatform implements Platform {
  private final Platform real;

  /** For each stalled source: what waits, and how many stalls hold it. */
  private final Map<String, Held> stalled = new HashMap<>();

  private static final class Held {
    final List<Runnable> traffic = new ArrayList<>();
    int stalls;
  }

  StallingPlatform(Platform real) {
    this.real = real;
  }

  void stall(String source, long lengthNs) {
    real.execute(() -> {
      Held held = stalled.computeIfAbsent(source, _ -> new Held());
      held.stalls++;
      real.schedule(lengthNs, () -> release(source, held));
    });
  }

  private void release(String source, Held held) {
    if (--held.stalls == 0) {
      stalled.remove(source);
      held.traffic.forEach(Runnable::run);
    }
  }

  @Override
  public Connection connect(String address, int lane, Listener listener) {
    return new Link(address, lane, listener);
  }

  /** A connection, which learns whose it is from its first frame. */
  private final class Link implements Connection, Listener {
    private final Listener listener;
    private final Connection connection;
    private String source = "";
    private boolean greeted;
    private boolean closed;

    Link(String address, int lane, Listener listener) {
      this.listener = listener;
      this.connection = real.connect(address, lane, this);
    }

    @Override
    public void send(byte[] payload, int offset, int length) {
      if (!greeted && Request.decode(payload, offset, length) instanceof Request.Hello hello) {
        source = hello.source().name();
      }
      greeted = true;
      pass(connection::send, payload, offset, length);
    }

    @Override
    public void frame(byte[] bytes, int offset, int length) {
      pass(listener::frame, bytes, offset, length);
    }

    private void pass(Receiver receiver, byte[] bytes, int offset, int length) {
      Held held = stalled.get(source);
      if (held == null) {
        receiver.take(bytes, offset, length);
        return;
      }
      byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
      held.traffic.add(() -> {
        if (!closed) {
          receiver.take(copy, 0, length);
        }
      });
    }

    @Override
    public boolean isCongested() {
      return connection.isCongested();
    }

    @Override
    public boolean isEstablished() {
      return connection.isEstablished();
    }

    @Override
    public void drained() {
      listener.drained();
    }

    @Override
    public void close() {
      closed = true;
      connection.close();
    }

    @Override
    public void closed(String reason) {
      listener.closed(reason);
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
    real.execute(task);
  }

  @Override
  public Runnable signal(Runnable task) {
    return real.signal(task);
  }

  @Override
  public void schedule(long delayNs, Runnable task) {
    real.schedule(delayNs, task);
  }

  @Override
  public SpoolMemory allocate(int bytes, long likelyPeakBytes) {
    return real.allocate(bytes, likelyPeakBytes);
  }

  @Override
  public void warn(String message) {
    real.warn(message);
  }
}
