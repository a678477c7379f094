package io.slicewatch.server.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.server.api.VerdictLog;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The troubles that have open alerts in a pager, kept in the verdict log so that a leader which has
 * just started can end them. That log may be the very trouble, so no call here waits for it.
 */
final class StoredTroubles {
  private final VerdictLog log;
  private final String key;
  private final IntSupplier level;

  /** The last reading or writing, with what the log then has. Null until this node reports. */
  @Nullable CompletableFuture<List<String>> call;

  private boolean hasRead;

  StoredTroubles(VerdictLog log, String destination, IntSupplier level) {
    this.log = log;
    this.key = key(destination);
    this.level = level;
  }

  static String key(String destination) {
    return "paged-troubles/" + destination;
  }

  /**
   * Adds an earlier reporter's troubles once they have been read, and from then on stores these.
   */
  void share(Collection<String> open) {
    if (level.getAsInt() < Release.FOURTH_LEVEL || (call != null && !call.isDone())) {
      return;
    }
    List<String> stored = call == null || call.isCompletedExceptionally() ? null : call.join();
    if (!hasRead && stored == null) {
      start(this::read);
      return;
    } else if (!hasRead) {
      hasRead = true;
      open.addAll(stored);
    }
    List<String> wanted = List.copyOf(open);
    if (!wanted.equals(stored)) {
      start(() -> write(wanted));
    }
  }

  /** Another node reports now, and may store others. */
  void forget() {
    call = null;
    hasRead = false;
  }

  private void start(Supplier<List<String>> work) {
    call = CompletableFuture.supplyAsync(work, Thread::startVirtualThread);
  }

  private List<String> read() {
    byte[] value = log.get(key);
    return value == null ? List.of() : new String(value, UTF_8).lines().toList();
  }

  private List<String> write(List<String> ids) {
    log.put(key, ids.isEmpty() ? null : String.join("\n", ids).getBytes(UTF_8));
    return ids;
  }
}
