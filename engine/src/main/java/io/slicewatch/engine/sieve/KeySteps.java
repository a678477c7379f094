package io.slicewatch.engine.sieve;

import io.slicewatch.engine.Times;
import io.slicewatch.engine.order.PassMatches;
import io.slicewatch.engine.paths.Moves;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.engine.paths.ShapePart;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.engine.rings.WideKeys;
import java.util.BitSet;

/**
 * The sieve's general path. It applies one key's events of a pass to its row, in order, and hands
 * the key to the engine for each rule in which a step could bear on a verdict.
 */
final class KeySteps {
  /** A key that the engine has is offered back in one pass of this many, so that few bounce. */
  private static final int RETURN_ODDS = 4;

  /** A key with more events is taken to have one with the pass's worst error. */
  private static final int MOST_WEIGHED_EVENTS = 64;

  final Forwarded forwarded = new Forwarded();

  /** The keys that went to the engine only because it had them. */
  final IntList returning = new IntList();

  private final RingStore rings;
  private final Moves moves;
  private final MatchWindow window;
  private final PassMatches matches;
  private final UndoLog undoLog;
  private final PassTerms pass;
  private final int turn;
  private final RowImage row = new RowImage();
  private final WideKeys wideKeys = new WideKeys();
  private PassTimes times;

  /** Whether the keys have been played before, and are known to be uneventful. */
  private boolean isSure;

  // The key at work.
  private long place;

  /** The position of an event that has the keys of all the members. */
  private int widest;

  private boolean hasStepped;

  /** None of its events is further off. */
  private int eventErrorNs;

  KeySteps(
      RingStore rings,
      MatchWindow window,
      UndoLog undoLog,
      PassTerms pass,
      PassTimes times,
      int turn) {
    this.rings = rings;
    this.moves = rings.moves();
    this.window = window;
    this.matches = window.matches;
    this.undoLog = undoLog;
    this.pass = pass;
    this.times = times;
    this.turn = turn;
  }

  /** An event that is not due matters to its row only if it can race with a deadline that is. */
  private boolean needsRow(int position) {
    long timeNs = matches.timesNs[position];
    return timeNs > times.cutNs()
        && (timeNs <= times.untilNs() || pass.families[matches.entrances[position]].hasDue);
  }

  /** Whether a key's events do nothing unless it has an instance, or the engine knows it. */
  private boolean mayBeIdle(int head) {
    int opening = pass.families[matches.entrances[head]].openingSlots;
    return (window.summaries[head] & (opening | MatchWindow.UNUSUAL)) == 0;
  }

  /** Takes a key that has one event. */
  void takeAlone(int head) {
    FamilyTerms terms = pass.families[matches.entrances[head]];
    long members = pass.applying[matches.entrances[head]];
    long eventful = times.isDue(matches.timesNs[head]) ? pass.wanting[matches.entrances[head]] : 0;
    eventful |= window.isOdd(head) ? members : terms.underBusyParent(members, matches, head);
    if (needsRow(head) || eventful != 0 || terms.heldByEngine(members, matches, head) != 0) {
      find(head, terms);
      read(terms);
      window.order[0] = head;
      widest = head;
      conclude(head, terms, needsRow(head) ? 1 : 0, members, eventful | astray(terms, 1, members));
    }
  }

  /** Takes a key that has more. */
  void takeSeveral(int head) {
    FamilyTerms terms = pass.families[matches.entrances[head]];
    int slots = window.summaries[head] & ~MatchWindow.UNUSUAL;
    widest = window.widest(head, pass);
    boolean isWide = pass.entrances[matches.entrances[widest]].isWide();
    long members =
        terms.membersOf(slots) & (isWide ? -1 : ~terms.family.wide | terms.family.steppedByOwnKey);
    boolean mayRace = times.errorNs() > 0 && terms.racingMembers.mayMatter(slots, members);
    long eventful = terms.underBusyParent(members, matches, widest);
    find(head, terms);
    if (place == RingStore.NONE
        && mayBeIdle(head)
        && !mayRace
        && !isWide
        && eventful == 0
        && heldByEngine(terms, members) == 0) {
      return;
    }
    int count = window.collect(head, 0);
    if (!window.haveOneKey(count)) {
      forwardEach(head, terms, count, members);
      return;
    }
    eventful |= astray(terms, count, members);
    for (int i = 0; slots != window.summaries[head] && i < count; i++) {
      int position = window.order[i];
      eventful |= window.isOdd(position) ? pass.applying[matches.entrances[position]] : 0;
      eventful |=
          times.isDue(matches.timesNs[position]) ? pass.wanting[matches.entrances[position]] : 0;
    }
    read(terms);
    if (!mayRace && isInert(count, members)) {
      conclude(head, terms, 0, members, eventful);
      return;
    }
    window.sort(count);
    eventful |=
        mayRace ? terms.racingMembers.search(window, count, slots, members & ~eventful, times) : 0;
    conclude(head, terms, count, members, eventful);
  }

  private long heldByEngine(FamilyTerms terms, long members) {
    return terms.heldByEngine(members, matches, widest);
  }

  /** Returns the wide members, if a key's events and its row are of more than one binding. */
  private long astray(FamilyTerms terms, int count, long members) {
    long wide = members & terms.family.wide;
    if (wide == 0 || !pass.entrances[matches.entrances[widest]].isWide()) {
      return 0;
    }
    window.wideKeys(widest, wideKeys);
    boolean agree = place == RingStore.NONE || rings.hasWideKeys(place, wideKeys);
    return agree && window.haveWideKeys(count, wideKeys) ? 0 : wide;
  }

  /** Whether no event of a key has a line to try, or a deadline to race with. */
  private boolean isInert(int count, long members) {
    boolean isInert = (row.shape.timed & members) == 0;
    for (int i = 0; isInert && i < count; i++) {
      int entrance = matches.entrances[window.order[i]];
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
    forwarded.addKey(head, terms, members);
  }

  /** Plays the first so many of the window's order, for the members that stay uneventful. */
  private void conclude(int head, FamilyTerms terms, int count, long members, long known) {
    long absent = members & ~row.shape.members & ~known;
    long held = heldByEngine(terms, absent);
    long eventful = known | held;
    if (known != 0) {
      handOver(head, known);
      read(terms);
    }
    undoLog.offer(head, place, row);
    int opened = undoLog.opened.mark();
    for (long refused; (refused = play(head, terms, count, members & ~eventful)) != 0; ) {
      undoLog.opened.rewind(opened);
      eventful |= refused;
      handOver(head, refused);
      read(terms);
      undoLog.offer(head, place, row);
    }
    if (put()) {
      undoLog.keep();
    }
    if (eventful != 0) {
      forwarded.addKey(head, terms, eventful);
      if (eventful == held && terms.mayOpen && (matches.hashes[head] + turn) % RETURN_ODDS == 0) {
        returning.add(head);
      }
    }
  }

  /** Stores the row that has been played, and tells whether there was any need. */
  private boolean put() {
    if (!hasStepped || (place == RingStore.NONE && row.shape.members == 0)) {
      return false;
    }
    boolean isWide = row.shape.isWide && matches.wideKeyLengths[widest] != 0;
    window.put(rings, widest, place, row, isWide ? window.wideKeys(widest, wideKeys) : null);
    return true;
  }

  private void handOver(int head, long members) {
    if (place != RingStore.NONE) {
      place = rings.handOver(matches.hashes[head], place, members);
    }
  }

  private void find(int position, FamilyTerms terms) {
    place = window.find(rings, terms.family, position);
  }

  /** Reads the row that was found, less the parts that have expired. */
  private void read(FamilyTerms terms) {
    if (place == RingStore.NONE) {
      row.shape = terms.family.empty;
      return;
    }
    rings.read(place, row);
    if ((row.shape.members & terms.removed) != 0 || row.firstDeadlineNs() <= terms.latestCutNs) {
      long expired = 0;
      for (ShapePart part : row.shape.parts) {
        expired |= row.deadlineNs(part) <= terms.cutNs(part.member()) ? 1L << part.member() : 0;
      }
      moves.drop(row, expired);
    }
  }

  /** Steps the row for some members and returns 0, or returns members for which it cannot. */
  private long play(int head, FamilyTerms terms, int count, long members) {
    hasStepped = false;
    eventErrorNs = count > MOST_WEIGHED_EVENTS ? times.errorNs() : window.worstErrorNs(count);
    long previousNs = Long.MIN_VALUE;
    long nextNs = Long.MAX_VALUE;
    for (int i = 0; i < count && members != 0; i++) {
      int position = window.order[i];
      long timeNs = matches.timesNs[position];
      if (timeNs > times.untilNs()) {
        nextNs = timeNs;
        break;
      } else if (timeNs > times.cutNs()) {
        long refused = passDeadlines(terms, members, previousNs, timeNs, timeNs + eventErrorNs);
        long before = row.shape.members;
        refused = refused != 0 ? refused : step(position, members);
        if (refused != 0) {
          return refused;
        }
        undoLog.opened.add(terms.family, row.shape.members & ~before, head);
      }
      previousNs = timeNs;
    }
    if (isSure) {
      return 0;
    } else if (!terms.mayOpen && place == RingStore.NONE && row.shape.members != 0) {
      return row.shape.members;
    }
    // A lone event has been held against the old deadlines, and cannot race with one that it sets.
    long racingNs = count > 1 ? Times.plus(previousNs, eventErrorNs) : Long.MIN_VALUE;
    return passDeadlines(terms, members, previousNs, nextNs, racingNs);
  }

  private long step(int position, long members) {
    int entrance = matches.entrances[position];
    hasStepped = true;
    return moves.step(
        row,
        pass.entrances[entrance],
        members & pass.applying[entrance],
        matches.bytes,
        matches.fieldsAt[position],
        matches.timesNs[position],
        matches.origins[position],
        !isSure);
  }

  /**
   * Ends the instances that are due between two of their key's events, or with none to follow in
   * the pass, by its end. Returns the members whose timer does more than that, or is near an event.
   *
   * @param racingNs a deadline that may be by this time is near one
   */
  private long passDeadlines(
      FamilyTerms terms, long members, long previousNs, long nextNs, long racingNs) {
    long dueNs = Math.min(nextNs, times.untilNs());
    return (row.shape.timed & members) == 0 || row.firstDeadlineNs() > Math.max(dueNs, racingNs)
        ? 0
        : passDue(terms, members, previousNs, nextNs, racingNs);
  }

  private long passDue(
      FamilyTerms terms, long members, long previousNs, long nextNs, long racingNs) {
    long dueNs = Math.min(nextNs, times.untilNs());
    long ended = 0;
    long refused = 0;
    for (ShapePart part : row.shape.parts) {
      long bit = members & row.shape.timed & 1L << part.member();
      long deadlineNs = row.deadlineNs(part);
      long errorNs = bit == 0 ? 0 : row.errorNs(part.entered());
      if (bit != 0 && (deadlineNs <= dueNs || deadlineNs - errorNs <= racingNs)) {
        boolean isClear =
            deadlineNs - errorNs > Times.plus(previousNs, eventErrorNs)
                && deadlineNs < nextNs - eventErrorNs - errorNs
                && deadlineNs <= Math.min(times.untilNs(), times.settledNs() - errorNs)
                && terms.family.endsSilently(part.member(), part.state());
        ended |= isClear ? bit : 0;
        refused |= isClear ? 0 : bit;
      }
    }
    moves.drop(row, ended);
    return refused;
  }

  /**
   * Takes some keys that have been undone again, for some rules and up to a time that is no later.
   */
  void takeAgain(IntList heads, BitSet rules, long untilNs) {
    times = times.endingAt(untilNs);
    isSure = true;
    long[] among = new long[pass.entrances.length];
    for (int entrance = 0; entrance < among.length; entrance++) {
      among[entrance] = pass.families[entrance].among(rules);
      pass.families[entrance].readCuts();
    }
    for (int i = 0; i < heads.size(); i++) {
      int head = heads.get(i);
      long members = among[matches.entrances[head]] & ~forwarded.members(head);
      if (members != 0) {
        takeAgain(head, pass.families[matches.entrances[head]], members);
      }
    }
  }

  private void takeAgain(int head, FamilyTerms terms, long candidates) {
    int count = window.collect(head, 0);
    long members = 0;
    for (int i = 0; i < count; i++) {
      members |= candidates & pass.applying[matches.entrances[window.order[i]]];
    }
    window.sort(count);
    widest = window.widest(head, pass);
    find(head, terms);
    read(terms);
    if (play(head, terms, count, members) != 0) {
      throw new IllegalStateException("a step could not be taken a second time");
    }
    put();
  }
}
