package io.slicewatch.server;

import io.slicewatch.server.disk.DataFolder;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.Map;

/** Tells a data folder from another that has, or had, the same node ID. */
final class FolderIdentity {
  private static final String FILE = "identity";
  private static final String REPLACED = "replaced";

  /** Stands for every folder that an earlier release began. */
  private static final long UNNAMED = 1;

  private FolderIdentity() {}

  /** Gives the folder's ID, which an empty one gets now. Refuses one that has been replaced. */
  static long of(DataFolder folder, StoredState state) throws IOException {
    Map<String, String> replaced = folder.read(REPLACED);
    if (replaced != null) {
      throw new DataFolder.Unusable(advice(folder, replaced.getOrDefault("by", "")));
    }
    if (state.isEmpty() && folder.read(FILE) == null) {
      long id = new SecureRandom().nextLong(UNNAMED + 1, Long.MAX_VALUE);
      folder.write(FILE, Map.of("id", Long.toString(id)));
    }
    Map<String, String> values = folder.read(FILE);
    return values == null ? UNNAMED : Long.parseLong(values.getOrDefault("id", ""));
  }

  /** Keeps the folder from starting again, and gives the reason in words. */
  static String markReplaced(DataFolder folder, String successor) throws IOException {
    folder.write(REPLACED, Map.of("by", successor));
    return advice(folder, successor);
  }

  private static String advice(DataFolder folder, String successor) {
    return ("the node at %s has replaced this one. Empty %s, and join again. Only if that node is"
            + " gone for good, delete just the file '%s' there")
        .formatted(successor, folder.path(), REPLACED);
  }
}
