package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.runtime.Context;
import org.jspecify.annotations.Nullable;

/**
 * Ends an entry before its tick when someone waits for the answer. One such entry is in flight at a
 * time, and whoever asks meanwhile shares the next.
 *
 * <p>A client that posts sends nothing more until it has its answer, so a post is always worth an
 * entry. An emitter sends on, so its reply is worth one only in a flush or the like, on a quiet
 * lane.
 */
final class EarlyEntries {
  private static final long GATHER_NS = 1_000_000;
  private static final int MAX_REPLIES_A_QUIET_TICK = 24;

  /** Among more sources someone is nearly always flushing, however few replies a tick has. */
  private static final int MAX_SOURCES_OF_A_QUIET_LANE = 256;

  private final Context context;
  private final EntryDraft draft;
  private Context.@Nullable Timer timer;
  private boolean wanted;
  private int repliesThisTick;
  private int repliesLastTick;

  EarlyEntries(Context context, EntryDraft draft) {
    this.context = context;
    this.draft = draft;
  }

  void replyWaits(boolean awaited) {
    if (Math.max(++repliesThisTick, repliesLastTick) <= MAX_REPLIES_A_QUIET_TICK
        && draft.state().openSources() <= MAX_SOURCES_OF_A_QUIET_LANE
        && awaited) {
      postWaits();
    }
  }

  void postWaits() {
    wanted |= draft.hasRecords();
    committed();
  }

  void committed() {
    if (wanted && timer == null && draft.entriesInFlight() == 0) {
      timer = context.schedule(GATHER_NS, this::prompt);
    }
  }

  void tick() {
    repliesLastTick = repliesThisTick;
    repliesThisTick = 0;
  }

  void close() {
    if (timer != null) {
      timer.cancel();
    }
  }

  private void prompt() {
    timer = null;
    if (draft.entriesInFlight() == 0) {
      wanted = false;
      if (draft.hasRecords()) {
        draft.frontier(draft.state().frontier());
      }
    }
  }
}
