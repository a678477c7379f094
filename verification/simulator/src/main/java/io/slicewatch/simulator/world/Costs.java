package io.slicewatch.simulator.world;

import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import java.lang.reflect.RecordComponent;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What CPU and network cost in virtual time. Both are free until they are given prices.
 *
 * <p>Work is counted in the bytes of data that a message or frame carries: events, log entries,
 * verdicts and state. An actor is busy for each such byte that it receives, whether it takes it or
 * refuses it, and a host sends one such byte at a time.
 */
public final class Costs {
  /** A byte takes a shard this many times as long as it takes any other actor. */
  private static final int SHARD_WEIGHT = 8;

  private static final ClassValue<RecordComponent[]> COMPONENTS =
      new ClassValue<>() {
        @Override
        protected RecordComponent[] computeValue(Class<?> type) {
          RecordComponent[] components = type.getRecordComponents();
          for (RecordComponent component : components) {
            component.getAccessor().setAccessible(true);
          }
          return components;
        }
      };

  private final Map<Address, Long> workByActor = new HashMap<>();
  private final Map<Integer, Long> sentByHost = new HashMap<>();
  private final Map<Address, Long> inputByCopy = new HashMap<>();
  private long inputNsPerByte;
  private long turnNs;
  private boolean counting;
  private long cpuNsPerUnit;
  private long networkNsPerByte;

  /** Counts work from zero, at the present prices. */
  public void startCounting() {
    counting = true;
    workByActor.clear();
    sentByHost.clear();
  }

  /**
   * Sets prices at which the busiest actor and the busiest host would have been busy for these
   * times.
   */
  public void setPrices(long actorBusyNs, long networkBusyNs) {
    cpuNsPerUnit = actorBusyNs / workByActor.values().stream().max(Long::compare).orElseThrow();
    networkNsPerByte =
        networkBusyNs / sentByHost.values().stream().max(Long::compare).orElseThrow();
  }

  /** Counts the input of shards from zero. See {@link SlowInput}. */
  public void startCountingInput() {
    inputByCopy.clear();
  }

  /** What the busiest copy has had since then, and at least 1. */
  public long mostInputBytes() {
    return inputByCopy.values().stream().reduce(1L, Math::max);
  }

  public void setPriceOfInput(long nsPerByte) {
    inputNsPerByte = nsPerByte;
  }

  long inputNsPerByte() {
    return inputNsPerByte;
  }

  /** Has each copy of a shard start its turns of work this far apart, as on a starved core. */
  public void setPriceOfTurn(long durationNs) {
    turnNs = durationNs;
  }

  long turnNs() {
    return turnNs;
  }

  void countInput(Address copy, long bytes) {
    inputByCopy.merge(copy, bytes, Long::sum);
  }

  /** Makes everything free again. */
  public void stop() {
    counting = false;
    inputNsPerByte = 0;
    turnNs = 0;
  }

  /** The work of all actors since the count began. */
  public long work() {
    return workByActor.values().stream().mapToLong(units -> units).sum();
  }

  long bytesOf(Message message) {
    return counting ? dataBytes(message) : 0;
  }

  /** Counts what an actor receives, and returns for how long that keeps it busy. */
  long receiveNs(Address actor, long bytes) {
    if (!counting || bytes == 0 || actor.kind() == Address.Kind.CALLER) {
      return 0;
    }
    long units = actor.kind() == Address.Kind.SHARD ? SHARD_WEIGHT * bytes : bytes;
    workByActor.merge(actor, units, Long::sum);
    return units * cpuNsPerUnit;
  }

  /** Counts what a host sends, and returns for how long that keeps its network busy. */
  long sendNs(int host, long bytes) {
    if (!counting || bytes == 0) {
      return 0;
    }
    sentByHost.merge(host, bytes, Long::sum);
    return bytes * networkNsPerByte;
  }

  static long dataBytes(@Nullable Object value) {
    return switch (value) {
      case byte[] bytes -> bytes.length;
      case Collection<?> items -> items.stream().mapToLong(Costs::dataBytes).sum();
      case Record record -> {
        long bytes = 0;
        for (RecordComponent component : COMPONENTS.get(record.getClass())) {
          try {
            bytes += dataBytes(component.getAccessor().invoke(record));
          } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot read " + component, e);
          }
        }
        yield bytes;
      }
      case null, default -> 0;
    };
  }
}
