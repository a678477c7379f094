package io.slicewatch.engine.sieve;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.order.BatchMatches;
import io.slicewatch.engine.paths.Moves;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.RowShape;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.engine.rings.RingStore;
import java.util.BitSet;

/**
 * Plays each key's events of one pass on a copy of its row, and hands the key to the engine for the
 * rules that find it eventful.
 */
final class KeySteps {
  /** How many keys have their cache misses overlapped. */
  static final int CHUNK = 256;

  /** A key that the engine has is offered back in one pass of this many, so that few bounce. */
  private static final int RETURN_ODDS = 4;

  final Forwarded forwarded = new Forwarded();

  /** The keys that went to the engine only because it had them. */
  final IntList returning = new IntList();

  private final RingStore rings;
  private final Moves moves;
  private final MatchWindow window;
  private final PlannedRows planned;
  private final PassTerms pass;
  private final int turn;
  private final RowImage row = new RowImage();
  private final long[] chunk = new long[CHUNK];
  private PassTimes times;
  private boolean mayOpen;

  /** Whether the keys have been played before, and are known to be uneventful. */
  private boolean isSure;

  // The key at work.
  private long place;
  private boolean hasStepped;

  KeySteps(
      RingStore rings,
      MatchWindow window,
      PlannedRows planned,
      PassTerms pass,
      PassTimes times,
      int turn) {
    this.rings = rings;
    this.moves = rings.moves();
    this.window = window;
    this.planned = planned;
    this.pass = pass;
    this.times = times;
    this.turn = turn;
  }

  void plan() {
    mayOpen = rings.hasRoom();
    for (int from = 0; from < window.headCount; from += CHUNK) {
      int to = Math.min(window.headCount, from + CHUNK);
      fetch(from, to);
      for (int i = from; i < to; i++) {
        int head = window.heads[i];
        FamilyTerms terms = pass.families[window.entrances[head]];
        if (window.isAlone(head)) {
          planAlone(head, terms);
        } else {
          planSeveral(head, terms);
        }
      }
    }
  }

  private void fetch(int from, int to) {
    int count = 0;
    for (int i = from; i < to; i++) {
      int head = window.heads[i];
      chunk[count] = window.hashes[head];
      count += !window.isAlone(head) || needsRow(head) ? 1 : 0;
    }
    rings.fetch(chunk, 0, count);
  }

  /** An event that is not due matters to its row only if it can race with a deadline that is. */
  private boolean needsRow(int position) {
    long timeNs = window.timesNs[position];
    return timeNs > times.cutNs()
        && (timeNs <= times.untilNs() || pass.families[window.entrances[position]].hasDue);
  }

  private void planAlone(int head, FamilyTerms terms) {
    int entrance = window.entrances[head];
    long members = pass.applying[entrance];
    BatchMatches batch = window.batch(head);
    int match = window.match(head);
    boolean isDue = times.isDue(window.timesNs[head]);
    long eventful = isDue ? pass.wanting[entrance] : 0;
    eventful |= window.isOdd[head] || terms.hasBusyParent(batch, match) ? members : 0;
    if (!needsRow(head)) {
      eventful |= terms.heldByEngine(members, batch, match);
      if (eventful != 0) {
        find(head, terms);
        forward(head, terms, eventful);
      }
      return;
    }
    find(head, terms);
    read(terms);
    window.order[0] = head;
    conclude(head, terms, 1, members, eventful);
  }

  private void planSeveral(int head, FamilyTerms terms) {
    int count = window.collect(head, 0);
    long members = 0;
    long eventful = 0;
    int slots = 0;
    for (int i = 0; i < count; i++) {
      int position = window.order[i];
      int entrance = window.entrances[position];
      members |= pass.applying[entrance];
      slots |= 1 << pass.entrances[entrance].slot;
      eventful |= window.isOdd[position] ? pass.applying[entrance] : 0;
      eventful |= times.isDue(window.timesNs[position]) ? pass.wanting[entrance] : 0;
    }
    if (!window.haveOneKey(count)) {
      forwardEach(head, terms, count, members);
      return;
    }
    eventful |= terms.hasBusyParent(window.batch(head), window.match(head)) ? members : 0;
    find(head, terms);
    read(terms);
    boolean mayRace = times.errorNs() > 0 && terms.rivalries.mayMatter(slots, members);
    if (!mayRace && isInert(count, members)) {
      conclude(head, terms, 0, members, eventful);
      return;
    }
    window.sort(count);
    eventful |=
        mayRace ? terms.rivalries.search(window, count, slots, members & ~eventful, times) : 0;
    conclude(head, terms, count, members, eventful);
  }

  /** Whether no event of a key has a line to try, or a deadline to race with. */
  private boolean isInert(int count, long members) {
    boolean isInert = (row.shape.timed & members) == 0;
    for (int i = 0; isInert && i < count; i++) {
      int entrance = window.entrances[window.order[i]];
      isInert = moves.isInert(row.shape, pass.entrances[entrance], pass.applying[entrance]);
    }
    return isInert;
  }

  /** Gives the engine the events of different keys that have one hash. */
  private void forwardEach(int head, FamilyTerms terms, int count, long members) {
    for (int i = 0; i < count; i++) {
      find(window.order[i], terms);
      handOver(head, members);
    }
    forwarded.add(head, terms, members);
  }

  /** Plays the first so many of the window's order, for the members that stay uneventful. */
  private void conclude(int head, FamilyTerms terms, int count, long members, long known) {
    long absent = members & ~row.shape.members & ~known;
    long held =
        absent == 0 ? 0 : terms.heldByEngine(absent, window.batch(head), window.match(head));
    long eventful = known | held;
    if (known != 0) {
      handOver(head, known);
      read(terms);
    }
    for (long refused; (refused = play(terms, count, members & ~eventful)) != 0; ) {
      eventful |= refused;
      handOver(head, refused);
      read(terms);
    }
    if (hasStepped && (place != RingStore.NONE || row.shape.members != 0)) {
      planned.add(head, window.hashes[head], place, row);
    }
    if (eventful != 0) {
      forwarded.add(head, terms, eventful);
      if (eventful == held && (window.hashes[head] + turn) % RETURN_ODDS == 0) {
        returning.add(head);
      }
    }
  }

  private void forward(int head, FamilyTerms terms, long members) {
    handOver(head, members);
    forwarded.add(head, terms, members);
  }

  private void handOver(int head, long members) {
    if (place != RingStore.NONE) {
      place = rings.handOver(window.hashes[head], place, members);
    }
  }

  private void find(int position, FamilyTerms terms) {
    BatchMatches batch = window.batch(position);
    int match = window.match(position);
    place =
        rings.find(
            window.hashes[position],
            terms.family,
            batch.keyBytes(match),
            batch.keyAt(match),
            batch.keyLength(match));
  }

  /** Reads the row that was found, less the parts that have expired. */
  private void read(FamilyTerms terms) {
    if (place == RingStore.NONE) {
      row.shape = terms.family.empty;
      return;
    }
    rings.read(place, row);
    if ((row.shape.members & terms.removed) != 0 || firstDeadlineNs() <= terms.latestCutNs) {
      long expired = 0;
      for (ShapePart part : row.shape.parts) {
        expired |= row.deadlineNs(part) <= terms.cutNs(part.member()) ? 1L << part.member() : 0;
      }
      moves.drop(row, expired);
    }
  }

  /** No part of the row is due before the time that this returns. */
  private long firstDeadlineNs() {
    RowShape shape = row.shape;
    long firstNs = Long.MAX_VALUE;
    for (int stamp = 0; stamp < shape.stamps; stamp++) {
      firstNs = Math.min(firstNs, row.words[2 * stamp] + shape.shortestNs[stamp]);
    }
    return firstNs;
  }

  /** Steps the row for some members and returns 0, or returns members for which it cannot. */
  private long play(FamilyTerms terms, int count, long members) {
    hasStepped = false;
    long previousNs = Long.MIN_VALUE;
    long nextNs = Long.MAX_VALUE;
    for (int i = 0; i < count && members != 0; i++) {
      int position = window.order[i];
      long timeNs = window.timesNs[position];
      if (timeNs > times.untilNs()) {
        nextNs = timeNs;
        break;
      } else if (timeNs > times.cutNs()) {
        long refused = passDeadlines(terms, members, previousNs, timeNs, timeNs + times.marginNs());
        refused = refused != 0 ? refused : step(position, members);
        if (refused != 0) {
          return refused;
        }
      }
      previousNs = timeNs;
    }
    if (isSure) {
      return 0;
    } else if (!mayOpen && place == RingStore.NONE && row.shape.members != 0) {
      return row.shape.members;
    }
    long byNs = Math.max(times.untilNs(), previousNs + times.marginNs());
    return passDeadlines(terms, members, previousNs, nextNs, byNs);
  }

  private long step(int position, long members) {
    int entrance = window.entrances[position];
    BatchMatches batch = window.batch(position);
    int match = window.match(position);
    hasStepped = true;
    return moves.step(
        row,
        pass.entrances[entrance],
        members & pass.applying[entrance],
        batch.bytes(),
        batch.fieldsAt(match),
        window.timesNs[position],
        batch.origin(match),
        !isSure);
  }

  /**
   * Ends the instances that are due by a time, between two of their key's events. Returns the
   * members whose timer does more than that, or is near one of the events.
   */
  private long passDeadlines(
      FamilyTerms terms, long members, long previousNs, long nextNs, long byNs) {
    return (row.shape.timed & members) == 0 || firstDeadlineNs() > byNs
        ? 0
        : passDue(terms, members, previousNs, nextNs, byNs);
  }

  private long passDue(FamilyTerms terms, long members, long previousNs, long nextNs, long byNs) {
    long ended = 0;
    long refused = 0;
    for (ShapePart part : row.shape.parts) {
      long bit = members & row.shape.timed & 1L << part.member();
      long deadlineNs = row.deadlineNs(part);
      if (bit != 0 && deadlineNs <= byNs) {
        boolean isClear =
            deadlineNs > Times.plus(previousNs, times.marginNs())
                && deadlineNs < nextNs - times.marginNs()
                && deadlineNs <= times.settledNs()
                && terms.family.endsSilently(part.member(), part.state());
        ended |= isClear ? bit : 0;
        refused |= isClear ? 0 : bit;
      }
    }
    moves.drop(row, ended);
    return refused;
  }

  /** Drops the plan, and takes some rules up to a time that is no later than the planned one. */
  void takeAgain(BitSet rules, long untilNs) {
    planned.clear();
    times = times.endingAt(untilNs);
    isSure = true;
    long[] among = new long[pass.entrances.length];
    for (int entrance = 0; entrance < among.length; entrance++) {
      among[entrance] = pass.families[entrance].among(rules);
      pass.families[entrance].readCuts();
    }
    for (int i = 0; i < window.headCount; i++) {
      int head = window.heads[i];
      long members = among[window.entrances[head]] & ~forwarded.members(head);
      if (members != 0) {
        takeAgain(head, pass.families[window.entrances[head]], members);
      }
    }
    planned.commit(window);
  }

  private void takeAgain(int head, FamilyTerms terms, long candidates) {
    int count = window.collect(head, 0);
    long members = 0;
    for (int i = 0; i < count; i++) {
      members |= candidates & pass.applying[window.entrances[window.order[i]]];
    }
    window.sort(count);
    find(head, terms);
    read(terms);
    if (play(terms, count, members) != 0) {
      throw new IllegalStateException("a step that was planned could not be taken");
    } else if (hasStepped && (place != RingStore.NONE || row.shape.members != 0)) {
      planned.add(head, window.hashes[head], place, row);
    }
  }
}
