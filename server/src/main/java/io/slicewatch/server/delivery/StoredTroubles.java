package io.slicewatch.server.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.server.api.VerdictLog;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The troubles that have open alerts in a pager, kept in the verdict log so that a leader which has
 * just started can end them. That log may be the very trouble, so no call here waits for it.
 */
final class StoredTroubles {
  private final VerdictLog log;
  private final String key;
  private final IntSupplier level;

  /** The last exchange with the log, which gives the troubles that another node had stored. */
  @Nullable CompletableFuture<List<String>> call;

  /** What the log had after that. */
  private volatile List<String> known = List.of();

  StoredTroubles(VerdictLog log, String destination, IntSupplier level) {
    this.log = log;
    this.key = key(destination);
    this.level = level;
  }

  static String key(String destination) {
    return "paged-troubles/" + destination;
  }

  /**
   * Adds other reporters' troubles once they have been read, and then stores these. It reads each
   * time, since a node that was cut off or paused may never learn that another has reported.
   */
  void share(Collection<String> open) {
    if (level.getAsInt() < Release.FOURTH_LEVEL || (call != null && !call.isDone())) {
      return;
    } else if (call != null && !call.isCompletedExceptionally()) {
      open.addAll(call.join());
    }
    List<String> wanted = List.copyOf(open);
    call = CompletableFuture.supplyAsync(() -> exchange(wanted), Thread::startVirtualThread);
  }

  private List<String> exchange(List<String> wanted) {
    List<String> stored = read();
    if (!stored.equals(known)) {
      known = stored;
      return stored;
    } else if (!stored.equals(wanted)) {
      log.put(key, wanted.isEmpty() ? null : String.join("\n", wanted).getBytes(UTF_8));
      known = wanted;
    }
    return List.of();
  }

  private List<String> read() {
    byte[] value = log.get(key);
    return value == null ? List.of() : new String(value, UTF_8).lines().toList();
  }
}
