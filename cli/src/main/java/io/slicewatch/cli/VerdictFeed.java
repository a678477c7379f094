package io.slicewatch.cli;

import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads the verdict log by its cursor, so each verdict comes once, whichever node answers. */
final class VerdictFeed {
  private static final int WAIT_MS = 500;

  private final VerdictPages pages;
  private long cursor;
  private @Nullable String clusterId;

  VerdictFeed(ClusterClient client, long cursor, @Nullable String rule) {
    this(client, cursor, rule == null ? Map.of() : Map.of("rule", rule), true);
  }

  /**
   * Unless it is {@code inOrder}, other alerts pass a storm, and a page's cursor says too little.
   */
  VerdictFeed(ClusterClient client, long cursor, Map<String, String> filter, boolean inOrder) {
    this.pages = new VerdictPages(client, filter, inOrder);
    this.cursor = cursor;
  }

  /** Reads all that was stored before the call, or throws {@link CommandFailure}. */
  void readStored(Consumer<ClusterClient.VerdictPage> reader) {
    ClusterClient.VerdictPage page = next(0);
    reader.accept(page);
    for (long end = page.end(); cursor < end; ) {
      reader.accept(next(1));
    }
  }

  /** Reads on through any outage, until the thread is interrupted. */
  void follow(Consumer<ClusterClient.VerdictPage> reader) {
    boolean connected = true;
    while (!Thread.currentThread().isInterrupted()) {
      ClusterClient.VerdictPage page;
      try {
        page = next(WAIT_MS);
      } catch (CommandFailure failure) {
        if (failure.exitStatus() == CommandFailure.BAD_INPUT) {
          throw failure;
        }
        if (connected && !Thread.currentThread().isInterrupted()) {
          System.err.println("slicewatch: still trying, but " + failure.getMessage());
        }
        connected = false;
        continue;
      }
      connected = true;
      reader.accept(page);
    }
  }

  private ClusterClient.VerdictPage next(int waitMs) {
    ClusterClient.VerdictPage page = pageOfAnyCluster(waitMs);
    if (clusterId != null && !clusterId.equals(page.cluster())) {
      System.err.println(
          "slicewatch: another cluster now answers at this address. Reading it from its start.");
      pages.forget();
      page = pages.at(0, 0);
    }
    clusterId = page.cluster();
    cursor = page.next();
    return page;
  }

  /** Another cluster refuses the cursor if its log is shorter, which is no reason to give up. */
  private ClusterClient.VerdictPage pageOfAnyCluster(int waitMs) {
    try {
      return pages.at(cursor, waitMs);
    } catch (CommandFailure refusal) {
      if (refusal.exitStatus() != CommandFailure.BAD_INPUT || clusterId == null) {
        throw refusal;
      }
      ClusterClient.VerdictPage end = pages.at(ClusterClient.END, 0);
      if (end.cluster().equals(clusterId)) {
        throw refusal;
      }
      return end;
    }
  }
}
