package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.map.PastTypes;
import io.slicewatch.engine.gaps.FirstEvents;
import io.slicewatch.wire.Protocol;
import java.util.Collection;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Logs when each event type was first used, which gives later rules a past, and when it had its
 * first event, which {@linkplain FirstEvents ends the past} of earlier ones.
 *
 * <p>A gap is a use, since it may hold events. It is no first event, since it may hold none.
 */
final class TypeUses {
  /** The lane lists the names of this many types, after which {@link PastTypes#ANY} is used. */
  private static final int MAX_USED_TYPES = 4 * Protocol.MAX_EVENT_TYPES;

  private final EntryDraft draft;
  private final BooleanSupplier isAtFourthLevel;
  private final Function<String, LongStream> awaitingFirstEvent;

  TypeUses(
      EntryDraft draft,
      BooleanSupplier isAtFourthLevel,
      Function<String, LongStream> awaitingFirstEvent) {
    this.draft = draft;
    this.isAtFourthLevel = isAtFourthLevel;
    this.awaitingFirstEvent = awaitingFirstEvent;
  }

  /** Takes a record that is being logged. */
  void event(DeclaredTypes declared, int schema, long timeNs) {
    if (timeNs < declared.notedFromNs[schema]) {
      declared.notedFromNs[schema] = noteEvent(nameOf(declared, schema), timeNs);
    }
  }

  /** Takes an event that no rule file declares, and that is not logged. */
  void undeclared(String type, long timeNs) {
    var _ = noteEvent(listed(type, Protocol.MAX_EVENT_TYPES), timeNs);
  }

  /** Takes a record that becomes a gap. */
  void gap(DeclaredTypes declared, int schema, long timeNs) {
    if (timeNs < declared.notedFromNs[schema]) {
      noteGap(nameOf(declared, schema), timeNs);
    }
  }

  void gap(Collection<String> types, long fromNs) {
    types.forEach(type -> noteGap(listed(type, MAX_USED_TYPES), fromNs));
  }

  /** Lost entries may have held any event, so a rule that is added later has a past too. */
  void lostEntries(Collection<String> declared, long fromNs) {
    declared.forEach(type -> noteGap(type, fromNs));
    noteGap(PastTypes.ANY, fromNs);
  }

  /** Names that no rule file declares leave room for the others. */
  private String nameOf(DeclaredTypes declared, int schema) {
    boolean isUndeclared = declared.layouts[schema].length == 0;
    return listed(
        declared.names.get(schema), isUndeclared ? Protocol.MAX_EVENT_TYPES : MAX_USED_TYPES);
  }

  private String listed(String type, int mostTypes) {
    Map<String, Long> used = draft.state().firstUseNs();
    return used.size() < mostTypes || used.containsKey(type) ? type : PastTypes.ANY;
  }

  /** Gives the time of the type's first event. */
  private long noteEvent(String type, long timeNs) {
    FirstUses uses = draft.state().firstUses();
    long firstNs = uses.eventNs(type);
    if (timeNs >= firstNs) {
      return firstNs;
    }
    long openNs = Math.max(timeNs, draft.state().frontier().ofType(type) + 1);
    // The first event to arrive need not be the earliest. A rule hears of none before its start.
    awaitingFirstEvent
        .apply(type)
        .map(fromNs -> Math.max(fromNs, openNs))
        .filter(atNs -> atNs < firstNs)
        .distinct()
        .forEach(atNs -> draft.gap(FirstEvents.notice(type, atNs)));
    if (uses.eventsByType().containsKey(type)) {
      draft.note(new Note.FirstEvent(type, timeNs));
    }
    if (timeNs < uses.useNs(type)) {
      draft.note(new Note.TypeUsed(type, timeNs));
    }
    return timeNs;
  }

  private void noteGap(String type, long fromNs) {
    FirstUses uses = draft.state().firstUses();
    if (fromNs < uses.useNs(type)) {
      if (isAtFourthLevel.getAsBoolean()) {
        draft.note(new Note.FirstEvent(type, uses.eventNs(type)));
      }
      draft.note(new Note.TypeUsed(type, fromNs));
    }
  }
}
