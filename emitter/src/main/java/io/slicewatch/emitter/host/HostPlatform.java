package io.slicewatch.emitter.host;

import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.emitter.spool.SpoolMemory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The platform of a real process. */
final class HostPlatform implements Platform {
  /** Incarnations must differ between processes that start alike, such as from one snapshot. */
  private static final SecureRandom RANDOM = new SecureRandom();

  private final SenderLoop loop;
  private final HandshakeGate handshakes = new HandshakeGate();
  private final SpoolFiles spools;
  private final Supplier<@Nullable Credentials> credentials;
  private final NodesUser nodesUser;

  HostPlatform(
      SenderLoop loop,
      SpoolFiles spools,
      Supplier<@Nullable Credentials> credentials,
      NodesUser nodesUser) {
    this.loop = loop;
    this.spools = spools;
    this.credentials = credentials;
    this.nodesUser = nodesUser;
  }

  @Override
  public long monotonicNs() {
    // Moments in a spool must mean the same to an adopter in another container.
    return System.nanoTime() - TimeNamespace.SHIFT_NS;
  }

  @Override
  public long wallNs() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  @Override
  public long uptimeNs() {
    try {
      String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
      return (long) (Double.parseDouble(seconds) * 1e9);
    } catch (IOException | NumberFormatException none) {
      return wallNs();
    }
  }

  @Override
  public long unslewedNs() {
    return UnslewedClock.nowNs();
  }

  @Override
  public int unseenSlewPpm() {
    return UnslewedClock.unseenSlewPpm();
  }

  @Override
  public long randomLong() {
    return RANDOM.nextLong();
  }

  @Override
  public String hostName() {
    return SourceHost.OF_PROCESS;
  }

  @Override
  public String zone() {
    return SourceHost.ZONE;
  }

  @Override
  public long pid() {
    return ProcessIdentity.SELF.pid();
  }

  @Override
  public void execute(Runnable task) {
    loop.execute(task);
  }

  @Override
  public Runnable signal(Runnable task) {
    return loop.signal(task);
  }

  @Override
  public void afterErrors(Runnable recovery) {
    loop.afterErrors(recovery);
  }

  @Override
  public void schedule(long delayNs, Runnable task) {
    loop.schedule(delayNs, task);
  }

  @Override
  public Connection connect(String address, int lane, Listener listener) {
    TcpConnection connection =
        new TcpConnection(loop, handshakes, credentials.get(), nodesUser, lane, listener);
    connection.connect(address);
    return connection;
  }

  @Override
  public SpoolMemory allocate(int bytes, long likelyPeakBytes) {
    return spools.create(bytes, likelyPeakBytes);
  }

  @Override
  public boolean hasLeftSpool(Predicate<Spool> condition) {
    return LeftSpools.anyMatch(spools, condition);
  }

  @Override
  public long lastKnownTimeNs() {
    return LastKnownTime.read(spools);
  }

  @Override
  public void warn(String message) {
    WarningLog.warn(message, null);
  }
}
