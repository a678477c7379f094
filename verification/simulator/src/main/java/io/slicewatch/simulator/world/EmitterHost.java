package io.slicewatch.simulator.world;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.EmitterBuilder;
import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.spool.Spool;
import io.slicewatch.emitter.spool.SpoolMemory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Runs real emitters in a {@link Host}, and keeps their spools when its process ends. Use only the
 * emitters' calls that do not wait, and none while the host is paused or dead.
 */
public final class EmitterHost implements Platform {
  private final SimulatedWorld world;
  private final Host host;
  private final List<String> seeds;
  private final SplittableRandom random;
  private final List<Memory> spools = new ArrayList<>();
  private final List<String> warnings = new ArrayList<>();
  private @Nullable Sender sender;
  private long senderLife;

  public EmitterHost(SimulatedWorld world, Host host, List<String> seeds) {
    this.world = world;
    this.host = host;
    this.seeds = seeds;
    this.random = world.newRandom();
  }

  /** Describes an emitter whose spool is small, since a simulated one is not sparse. */
  public static EmitterBuilder small(String source) {
    return Emitter.builder(source).bufferBytes(64 << 10).maxEventBytes(200).knownDrops(100);
  }

  public Host host() {
    return host;
  }

  /** Starts an emitter in the host's present process. */
  public Emitter start(EmitterBuilder builder) {
    return builder.start(sender());
  }

  /** Adopts what earlier processes left. Completes when all of their sources are closed. */
  public CompletableFuture<Void> adoptSpools() {
    List<CompletableFuture<?>> closing = new ArrayList<>();
    for (Memory memory : spools) {
      if (memory.ownerLife != host.life()) {
        memory.ownerLife = host.life();
        closing.add(sender().adopt(Spool.open(memory)).ended());
      }
    }
    return CompletableFuture.allOf(closing.toArray(CompletableFuture<?>[]::new));
  }

  /** After a loss of power: leaves the spools as an adopter finds those of another boot. */
  public void distrustSpools() {
    spools.forEach(memory -> Spool.open(memory).discardRecords());
  }

  /** How many sources, live or dead, have not been closed. */
  public int openSpools() {
    return spools.size();
  }

  /** The incarnation of the source that was started last, which must still be open. */
  public long newestIncarnation() {
    return Spool.open(spools.getLast()).source().incarnation();
  }

  public List<String> warnings() {
    return warnings;
  }

  private Sender sender() {
    if (sender == null || senderLife != host.life()) {
      sender = new Sender(this, seeds);
      senderLife = host.life();
    }
    return sender;
  }

  @Override
  public String zone() {
    return "zone-" + host.id() % 3;
  }

  @Override
  public long monotonicNs() {
    return host.monotonicNs();
  }

  @Override
  public long wallNs() {
    return host.wallNs();
  }

  @Override
  public long uptimeNs() {
    return host.uptime().elapsedNs();
  }

  @Override
  public long unslewedNs() {
    return host.unslewedNs();
  }

  @Override
  public int unseenSlewPpm() {
    return host.unseenSlewPpm();
  }

  @Override
  public long randomLong() {
    return random.nextLong();
  }

  @Override
  public String hostName() {
    return "host-" + host.id();
  }

  @Override
  public long pid() {
    return host.life() + 1;
  }

  @Override
  public void execute(Runnable task) {
    host.schedule(0, task);
  }

  @Override
  public void schedule(long delayNs, Runnable task) {
    host.schedule(delayNs, task);
  }

  @Override
  public Connection connect(String address, int lane, Listener listener) {
    FakeConnection.Handler handler =
        new FakeConnection.Handler() {
          @Override
          public void frame(byte[] payload) {
            listener.frame(payload, 0, payload.length);
          }

          @Override
          public void closed() {
            listener.closed("connection closed");
          }
        };
    FakeConnection connection = world.network().connect(host, address, lane, handler);
    return new Connection() {
      @Override
      public void send(byte[] payload, int offset, int length) {
        connection.send(Arrays.copyOfRange(payload, offset, offset + length));
      }

      @Override
      public void close() {
        connection.close();
      }
    };
  }

  @Override
  public SpoolMemory allocate(int bytes, long likelyPeakBytes) {
    Memory memory = new Memory(ByteBuffer.allocateDirect(bytes));
    spools.add(memory);
    return memory;
  }

  @Override
  public boolean hasLeftSpool(Predicate<Spool> condition) {
    return spools.stream()
        .map(Spool::open)
        .filter(spool -> spool.source().pid() != pid())
        .anyMatch(condition);
  }

  @Override
  public void warn(String message) {
    warnings.add(message);
  }

  private final class Memory implements SpoolMemory {
    private final ByteBuffer buffer;
    private long ownerLife = host.life();

    Memory(ByteBuffer buffer) {
      this.buffer = buffer;
    }

    @Override
    public ByteBuffer buffer() {
      return buffer;
    }

    @Override
    public void delete() {
      spools.remove(this);
    }
  }
}
