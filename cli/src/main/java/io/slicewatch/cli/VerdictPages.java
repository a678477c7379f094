package io.slicewatch.cli;

import io.slicewatch.cli.ClusterClient.VerdictPage;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Fetches pages of verdicts. While the reader is behind, the next comes as it reads the last. */
final class VerdictPages {
  private final ClusterClient client;
  private final @Nullable String rule;
  private @Nullable CompletableFuture<VerdictPage> ahead;
  private long aheadCursor;

  VerdictPages(ClusterClient client, @Nullable String rule) {
    this.client = client;
    this.rule = rule;
  }

  /** See {@link ClusterClient#verdicts}. */
  VerdictPage at(long cursor, int waitMs) {
    CompletableFuture<VerdictPage> coming = cursor == aheadCursor ? ahead : null;
    ahead = null;
    VerdictPage page = coming == null ? client.verdicts(cursor, waitMs, rule) : await(coming);
    if (page.next() < page.end()) {
      aheadCursor = page.next();
      ahead =
          CompletableFuture.supplyAsync(
              () -> client.verdicts(page.next(), 1, rule), Thread.ofPlatform().daemon()::start);
    }
    return page;
  }

  private static VerdictPage await(CompletableFuture<VerdictPage> page) {
    try {
      return page.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException failure ? failure : e;
    }
  }
}
