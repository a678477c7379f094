package io.slicewatch.cli;

import io.slicewatch.cli.ClusterClient.VerdictPage;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Fetches pages of verdicts. While the reader is behind, the next comes as it reads the last. */
final class VerdictPages {
  private final ClusterClient client;
  private final Map<String, String> filter;
  private final boolean inOrder;
  private @Nullable CompletableFuture<VerdictPage> coming;
  private long nextCursor;
  private long ahead;

  /** Unless they are {@code inOrder}, other alerts pass a storm, and are left out later. */
  VerdictPages(ClusterClient client, Map<String, String> filter, boolean inOrder) {
    this.client = client;
    this.filter = filter;
    this.inOrder = inOrder;
  }

  /** See {@link ClusterClient#verdicts}. Any cursor but the last page's next starts afresh. */
  VerdictPage at(long cursor, int waitMs) {
    if (cursor != nextCursor) {
      forget();
    }
    CompletableFuture<VerdictPage> asked = coming;
    coming = null;
    VerdictPage page = asked == null ? fetch(cursor, ahead, waitMs) : await(asked);
    nextCursor = page.next();
    ahead = page.ahead();
    if (page.next() < page.end()) {
      coming =
          CompletableFuture.supplyAsync(
              () -> fetch(page.next(), page.ahead(), 1), Thread.ofPlatform().daemon()::start);
    }
    return page;
  }

  /** Makes the next page owe nothing to those before it. */
  void forget() {
    coming = null;
    ahead = 0;
  }

  private VerdictPage fetch(long cursor, long passed, int waitMs) {
    return client.verdicts(cursor, waitMs, filter, inOrder ? null : passed);
  }

  private static VerdictPage await(CompletableFuture<VerdictPage> page) {
    try {
      return page.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }
}
