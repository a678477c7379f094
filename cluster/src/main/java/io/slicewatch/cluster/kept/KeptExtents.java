package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.kept.EventKeeper.Extent;
import io.slicewatch.cluster.log.RecordFormat;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.DiskFile;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds where a node's kept files end, which their names do not say, from their last records. */
final class KeptExtents {
  private static final int WINDOW_BYTES = 64 << 10;

  private record Measured(long bytes, Extent extent) {}

  private final Context context;
  private final Map<KeptFile, Measured> known = new HashMap<>();
  private Map<KeptFile, Long> bytesByFile = Map.of();
  private boolean isBusy;

  KeptExtents(Context context) {
    this.context = context;
  }

  /**
   * Reads the ends of the files that have changed, one at a time, unless it is still doing so.
   *
   * @param present the caller keeps it up to date
   */
  void measure(Map<KeptFile, Long> present, Consumer<List<Extent>> done) {
    if (!isBusy) {
      isBusy = true;
      bytesByFile = present;
      measureNext(new ArrayDeque<>(present.keySet()), done);
    }
  }

  private void measureNext(Queue<KeptFile> left, Consumer<List<Extent>> done) {
    for (KeptFile file; (file = left.poll()) != null; ) {
      Long bytes = bytesByFile.get(file);
      Measured last = known.get(file);
      if (bytes != null && (last == null || last.bytes != bytes)) {
        searchBefore(file, bytes, bytes, () -> measureNext(left, done));
        return;
      }
    }
    isBusy = false;
    known.keySet().retainAll(bytesByFile.keySet());
    done.accept(known.values().stream().map(Measured::extent).toList());
  }

  private void searchBefore(KeptFile file, long bytes, long end, Runnable done) {
    if (end == 0 || !bytesByFile.containsKey(file)) {
      known.put(file, new Measured(bytes, new Extent(file, file.firstOffset(), false)));
      done.run();
      return;
    }
    long from = Math.max(0, end - WINDOW_BYTES);
    DiskFile open = context.disk().open(file.path());
    open.readOnce(
        from,
        (int) (end - from) + RecordFormat.HEADER_BYTES,
        window -> {
          Extent extent = lastIn(window, from, file, bytes);
          if (extent == null) {
            searchBefore(file, bytes, from, done);
          } else {
            known.put(file, new Measured(bytes, extent));
            done.run();
          }
        });
    open.close();
  }

  /** Goes by the last record that starts in a window, and is whole in a file of so many bytes. */
  private static @Nullable Extent lastIn(byte[] window, long from, KeptFile file, long bytes) {
    for (int at = window.length - RecordFormat.HEADER_BYTES; at >= 0; at--) {
      RecordFormat.Header ofTail = KeptFile.TAIL_FORMAT.headerAt(window, at);
      RecordFormat.Header header = ofTail != null ? ofTail : KeptFile.FORMAT.headerAt(window, at);
      boolean isHead = ofTail == null && from + at == 0;
      if (header != null
          && !isHead
          && from + at + RecordFormat.HEADER_BYTES + header.length() <= bytes) {
        return new Extent(file, header.offset() + 1, ofTail != null);
      }
    }
    return null;
  }
}
