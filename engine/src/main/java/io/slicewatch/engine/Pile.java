package io.slicewatch.engine;

import static io.slicewatch.engine.memory.Slabs.BLOCK_BYTES;

import io.slicewatch.engine.memory.Memory;
import io.slicewatch.engine.memory.SpillSpace;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import org.jspecify.annotations.Nullable;

/**
 * A list of records that may be far larger than memory, and is read only in bulk.
 *
 * <p>Records are gathered in bundles of about 64 KiB, which are then compressed and never change.
 * All are in the engine's {@code Pages}, and so go to disk. There is no index, so what stays in
 * memory is about 100 bytes for a bundle of some hundred records.
 */
public final class Pile {
  private static final int BUNDLE_BYTES = 64 << 10;

  /** A bundle's first byte. Then come its records, each after its length. */
  private static final byte PLAIN = 0;

  private static final byte DEFLATED = 1;

  private final SpillSpace space;
  private final Deque<Bundle> bundles = new ArrayDeque<>();

  /** The last bundle, while it is still taking records. */
  private @Nullable Bundle open;

  public Pile(SpillSpace space) {
    this.space = space;
  }

  private final class Bundle {
    int[] pages = {};
    int length;
    long latestNs = Long.MIN_VALUE;

    /** The pile, and each copy that has yet to read it. */
    int users = 1;

    void append(byte[] bytes) {
      for (int done = 0, count; done < bytes.length; done += count, length += count) {
        int offset = length % BLOCK_BYTES;
        if (offset == 0) {
          pages = Arrays.copyOf(pages, pages.length + 1);
          pages[pages.length - 1] = space.pages.allocate(BLOCK_BYTES);
        }
        count = Math.min(bytes.length - done, BLOCK_BYTES - offset);
        Memory.write(space.pages.address(pages[pages.length - 1]) + offset, bytes, done, count);
      }
    }

    byte[] read(int count) {
      byte[] bytes = new byte[count];
      for (int at = 0; at < count; at += BLOCK_BYTES) {
        long address = space.pages.peek(pages[at / BLOCK_BYTES]);
        Memory.read(address, bytes, at, Math.min(BLOCK_BYTES, count - at));
      }
      return bytes;
    }

    void release() {
      if (--users == 0) {
        Arrays.stream(pages).forEach(space.pages::free);
      }
    }
  }

  public boolean isEmpty() {
    return bundles.isEmpty();
  }

  public int bundleCount() {
    return bundles.size();
  }

  /** Adds a record at the end. {@link #edit} may skip it by its time. */
  public void add(byte[] record, long timeNs) {
    if (open == null) {
      open = new Bundle();
      open.append(new byte[] {PLAIN});
      bundles.add(open);
    }
    ByteWriter out = new ByteWriter(record.length + Long.BYTES);
    out.writeBytes(record);
    open.append(out.toArray());
    open.latestNs = Math.max(open.latestNs, timeNs);
    if (open.length >= BUNDLE_BYTES) {
      compressLast();
    }
  }

  private void compressLast() {
    Bundle plain = bundles.removeLast();
    Bundle packed = new Bundle();
    packed.latestNs = plain.latestNs;
    packed.append(deflate(plain.read(plain.length)));
    plain.release();
    Arrays.stream(packed.pages).forEach(space::spillIfShort);
    bundles.add(packed);
    open = null;
  }

  /** Takes out some of the first records. There must be one. */
  public List<byte[]> takeFirst() {
    Bundle first = bundles.removeFirst();
    open = bundles.isEmpty() ? null : open;
    List<byte[]> records = recordsOf(first.read(first.length));
    first.release();
    return records;
  }

  /**
   * Shows an editor each record from a time on, and perhaps earlier ones. The order may change.
   * Nothing else may change the pile until that is done.
   *
   * @param editor gives back the same array, another in its place, or null to remove it
   * @param raisedNs the time that a record has at least once it is replaced
   */
  public Chore edit(long fromNs, long raisedNs, Function<byte[], byte @Nullable []> editor) {
    Bundle wasOpen = open;
    open = null;
    Supplier<Chore> editFirst =
        () -> {
          Bundle bundle = bundles.getFirst();
          boolean isOpen = bundle.equals(wasOpen);
          List<byte[]> records =
              bundle.latestNs >= fromNs || isOpen
                  ? recordsOf(bundle.read(bundle.length))
                  : List.of();
          List<byte[]> edited = new ArrayList<>();
          return Chore.over(
                  records.iterator(),
                  record -> Optional.ofNullable(editor.apply(record)).ifPresent(edited::add))
              .then(
                  Chore.atOnce(() ->
                      replaceFirst(edited.equals(records) && !isOpen ? null : edited, raisedNs)));
        };
    return Chore.inOrder(Collections.nCopies(bundles.size(), editFirst).iterator());
  }

  /** Moves the first bundle to the end, or adds other records there in its place. */
  private void replaceFirst(@Nullable List<byte[]> edited, long raisedNs) {
    Bundle bundle = bundles.removeFirst();
    if (edited == null) {
      keep(bundle);
    } else {
      bundle.release();
      edited.forEach(record -> add(record, Math.max(bundle.latestNs, raisedNs)));
    }
  }

  /** Adds a compressed bundle, and leaves the open one last. */
  private void keep(Bundle packed) {
    if (open != null) {
      bundles.removeLast();
    }
    bundles.add(packed);
    if (open != null) {
      bundles.add(open);
    }
  }

  public void clear() {
    bundles.forEach(Bundle::release);
    bundles.clear();
    open = null;
  }

  /** Returns the records as they are now, without reading or copying any. */
  public Copy copy() {
    return new Copy();
  }

  /** Keeps the bundles of one moment until they are read, or it is closed. */
  public final class Copy {
    private final Deque<Bundle> unread = new ArrayDeque<>(bundles);
    private final int lastLength = bundles.isEmpty() ? 0 : bundles.getLast().length;

    private Copy() {
      unread.forEach(bundle -> bundle.users++);
    }

    public boolean hasNext() {
      return !unread.isEmpty();
    }

    /** Returns the next bundle, for {@link #recordsOf}. */
    public byte[] next() {
      Bundle bundle = unread.removeFirst();
      byte[] bytes = bundle.read(unread.isEmpty() ? lastLength : bundle.length);
      bundle.release();
      return bytes;
    }

    public void close() {
      unread.forEach(Bundle::release);
      unread.clear();
    }
  }

  /** Reads a bundle. Throws {@link IllegalArgumentException} if it is damaged. */
  public static List<byte[]> recordsOf(byte[] bundle) {
    byte[] bytes =
        bundle[0] == PLAIN ? Arrays.copyOfRange(bundle, 1, bundle.length) : inflate(bundle);
    List<byte[]> records = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes, 0, bytes.length); in.hasMore(); ) {
      records.add(in.readBytes());
    }
    return records;
  }

  private static byte[] deflate(byte[] plain) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    packed.write(DEFLATED);
    try (Deflater fastest = new Deflater(Deflater.BEST_SPEED);
        OutputStream out = new DeflaterOutputStream(packed, fastest, BLOCK_BYTES)) {
      out.write(plain, 1, plain.length - 1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  private static byte[] inflate(byte[] packed) {
    try (InputStream in =
        new InflaterInputStream(new ByteArrayInputStream(packed, 1, packed.length - 1))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new IllegalArgumentException("compressed records are damaged", e);
    }
  }
}
