package io.slicewatch.simulator.world;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A file's bytes as a reader sees them, and as they would be after a loss of power. */
final class StoredFile {
  /** A write, or with no bytes, a truncation. */
  private record Unsynced(int position, byte @Nullable [] bytes) {}

  private static final class Bytes {
    byte[] array = new byte[0];
    int size;

    void apply(Unsynced change) {
      byte[] bytes = change.bytes;
      if (bytes == null) {
        resize(change.position);
      } else {
        resize(Math.max(size, change.position + bytes.length));
        System.arraycopy(bytes, 0, array, change.position, bytes.length);
      }
    }

    void resize(int newSize) {
      if (newSize > array.length) {
        array = Arrays.copyOf(array, Math.max(newSize, array.length * 2));
      } else if (newSize < size) {
        Arrays.fill(array, newSize, size, (byte) 0);
      }
      size = newSize;
    }

    byte[] toArray() {
      return Arrays.copyOf(array, size);
    }
  }

  private final Bytes current = new Bytes();
  private final Bytes durable = new Bytes();
  private final List<Unsynced> unsynced = new ArrayList<>();
  private boolean named;

  /** The length once every operation asked of this file has run. */
  long expectedSize;

  static StoredFile synced(byte[] content) {
    StoredFile file = new StoredFile();
    file.write(0, content);
    file.sync();
    file.expectedSize = content.length;
    return file;
  }

  /** The arrays that hold it, once as it reads and once as it is synced. */
  long heapBytes() {
    return (long) current.array.length + durable.array.length;
  }

  int size() {
    return current.size;
  }

  void write(long position, byte[] bytes) {
    change(new Unsynced(Math.toIntExact(position), bytes));
  }

  void truncate(long size) {
    change(new Unsynced(Math.toIntExact(Math.min(size, current.size)), null));
  }

  byte[] read(long position, int length) {
    int from = (int) Math.min(position, current.size);
    return Arrays.copyOfRange(
        current.array, from, (int) Math.min(current.size, (long) from + length));
  }

  void sync() {
    unsynced.forEach(durable::apply);
    unsynced.clear();
    named = true;
  }

  /** What a loss of power is sure to leave, or null if even the name may go. */
  byte @Nullable [] durableBytes() {
    return named ? durable.toArray() : null;
  }

  /** The file after a loss of power, which keeps, tears or loses each unsynced change. */
  @Nullable StoredFile afterPowerLoss(RandomGenerator random) {
    boolean losesAll = random.nextBoolean();
    if (losesAll && !named) {
      return null;
    }
    for (Unsynced change : losesAll ? List.<Unsynced>of() : unsynced) {
      int fate = random.nextInt(4);
      if (fate >= 2) {
        durable.apply(change);
      } else if (fate == 1 && change.bytes != null) {
        int kept = random.nextInt(change.bytes.length + 1);
        durable.apply(new Unsynced(change.position, Arrays.copyOf(change.bytes, kept)));
      }
    }
    return synced(durable.toArray());
  }

  void flipBit(RandomGenerator random) {
    int at = random.nextInt(current.size);
    byte bit = (byte) (1 << random.nextInt(Byte.SIZE));
    current.array[at] ^= bit;
    if (at < durable.size) {
      durable.array[at] ^= bit;
    }
  }

  private void change(Unsynced change) {
    current.apply(change);
    unsynced.add(change);
  }
}
