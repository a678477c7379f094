package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.Loss;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The entries that a copy knows to be committed. No callback runs after its owner has resigned. */
public interface CommittedLog {
  /** The loss that an offset lies in, if any. Nothing can be read there. */
  default @Nullable Loss lossAt(long offset) {
    return null;
  }

  /** The offset after the last committed entry. */
  long committedEnd();

  /**
   * Reads committed entries from an offset on, from whichever node holds them: about {@code
   * maxBytes}, and at least one. It gives none if they cannot be had now; ask again later.
   */
  void read(long offset, int maxBytes, Consumer<List<byte[]>> done);
}
