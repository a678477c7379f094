package io.slicewatch.engine.rows;

import io.slicewatch.engine.Chore;
import io.slicewatch.engine.gaps.Doubts;
import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.windows.Windows;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Forgets old dismissals of single gaps. A binding's windows ask about those only at its next step,
 * so it first looks, a little at a time, for the ones that a window may still need. That changes no
 * window, so twins need not do it at the same moment.
 */
final class OldDismissals {
  private static final int BINDINGS_PER_ADVANCE = 4096;

  private final Doubts gaps;
  private final Windows windows;
  private @Nullable Chore search;
  private int left;

  OldDismissals(Doubts gaps, Windows windows) {
    this.gaps = gaps;
    this.windows = windows;
  }

  /** No address of a row may be held. */
  void tidy() {
    if (search == null && gaps.hasManyOldDismissals()) {
      Map<Long, Dismissed> unneeded = new HashMap<>();
      gaps.oldDismissals().forEach(word -> unneeded.put(word.gapId(), word));
      search =
          windows
              .findNamedGaps(unneeded::containsKey, unneeded::remove)
              .then(Chore.atOnce(() -> gaps.forgetDismissals(unneeded.values())));
    }
    left = BINDINGS_PER_ADVANCE;
    if (search != null && search.goOn(() -> left-- > 0)) {
      search = null;
    }
  }
}
