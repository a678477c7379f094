package io.slicewatch.engine.rows;

import io.slicewatch.rules.program.Frame;
import io.slicewatch.rules.program.Line;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Takes a {@link Guest}'s steps while its host takes the same events, so that one look-up serves
 * both. It takes those that open an instance in the host's new row, end it silently, or leave it
 * alone. The rest of the guest's matches are <em>left</em> for its own turn, which comes after.
 *
 * <p>A guest's events are then applied out of order, which nobody can see as long as each key's are
 * in order. So once a match is left, so is every later one with a like hash.
 */
final class GuestSteps {
  private static final int FILTER_WORDS = 64;

  private final Guest guest;

  /** A bit for the hash of each match that has been left. */
  private final long[] leftHashes = new long[FILTER_WORDS];

  private boolean hasLeftAny;
  private boolean hasTakenAny;
  private boolean wasAllowed;

  /** The guest's matches that the host has yet to pass. */
  private int next;

  private int end;

  GuestSteps(Guest guest) {
    this.guest = guest;
  }

  /** Starts on new matches. Unless it is {@code allowed} to take some, all are left. */
  void start(Matches matches, boolean allowed) {
    int rule = guest.table.run.index;
    wasAllowed = allowed;
    hasTakenAny = false;
    end = matches.endOf(rule);
    next = allowed ? matches.startOf(rule) : end;
    if (hasLeftAny) {
      Arrays.fill(leftHashes, 0);
      hasLeftAny = false;
    }
  }

  /** Takes no more steps until it is started again. */
  void stop() {
    next = end;
  }

  void forbid() {
    wasAllowed = false;
  }

  boolean hasTakenAny() {
    return hasTakenAny;
  }

  /** Tells whether the two rules took their last events together. */
  boolean wasAllowed() {
    return wasAllowed;
  }

  /** Opens an instance beside the one that the host has just opened, if the event does so. */
  void open(MatchedBlock matched, long hostMatch, long annex, long hostDeadlineNs, Frame frame) {
    int hash = matched.hash(hostMatch);
    Plan plan = planFor(matched, hostMatch, hash);
    Table table = guest.table;
    long timeNs = matched.events.timeNs(Matches.record(hostMatch));
    long deadlineNs = guest.deadlineNs(timeNs);
    if (plan == null
        || plan.trigger != guest.trigger
        || timeNs >= table.run.drainFromNs
        || deadlineNs < hostDeadlineNs
        || deadlineNs <= guest.releasedUntilNs
        || table.index.mayHave(hash)) {
      return;
    }
    table.layout.initialVariables(frame);
    Line line = matched.run(plan.firstLines[0], hostMatch, frame);
    if (line != null
        && line.isSimple()
        && line.target() == guest.state
        && !MatchedBlock.isExtreme(plan.firstLines[0], frame)) {
      guest.enter(annex, hash, deadlineNs, frame);
      take(matched);
    }
  }

  /** Steps the instance in a row that the host has found, and whose timer is not overdue. */
  void step(MatchedBlock matched, long hostMatch, int ref, long row, long annex, Frame frame) {
    int hash = matched.hash(hostMatch);
    Plan plan = planFor(matched, hostMatch, hash);
    if (plan == null) {
      return;
    }
    Line first = plan.firstLines[guest.state];
    long weight = RowLayout.weightOf(hash, guest.readNumbers(annex, frame));
    Line line = matched.run(first, hostMatch, frame);
    if (MatchedBlock.isExtreme(first, frame)) {
      return;
    }
    if (line != null && line.isSimple() && line.target() == Line.DONE) {
      guest.end(ref, annex, weight, guest.deadlineNs(RowLayout.openedNs(row)));
      take(matched);
    } else if (line == null) {
      take(matched);
    }
  }

  /** Returns the guest's plan for the host's event and keys, if that step may be taken now. */
  private @Nullable Plan planFor(MatchedBlock matched, long hostMatch, int hash) {
    long[] matches = matched.matches.byRule;
    for (; next < end && Matches.record(matches[next]) < Matches.record(hostMatch); next++) {
      int left = matched.hash(matches[next]);
      leftHashes[(left >>> 6) & (FILTER_WORDS - 1)] |= 1L << left;
      hasLeftAny = true;
    }
    return next < end
            && Matches.cell(matches[next]) == Matches.cell(hostMatch)
            && (leftHashes[(hash >>> 6) & (FILTER_WORDS - 1)] & (1L << hash)) == 0
        ? matched.plans[Matches.plan(matches[next])]
        : null;
  }

  private void take(MatchedBlock matched) {
    matched.matches.byRule[next++] = Matches.TAKEN;
    guest.table.run.matches++;
    hasTakenAny = true;
  }
}
