package io.slicewatch.engine.sieve;

import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.Interest;
import io.slicewatch.engine.KeptBindings;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.KeyHashes;
import io.slicewatch.engine.paths.MatchColumns;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.races.RaceTerms;
import io.slicewatch.engine.races.Races;
import io.slicewatch.engine.rings.RingStore;
import io.slicewatch.rules.program.ColumnFrame;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the sieve may do with one family's rules in one pass: which of them it steps, and which of
 * their bindings and events it must leave to the engine.
 */
final class FamilyTerms {
  private static final double FADING = 0.95;
  private static final int BUSY_WORDS = 32;

  // The costs of a step, and of setting up a search, in units of asking one page for children.
  private static final int PAGES_PER_STEP = 4;
  private static final int PAGES_PER_SEARCH = 40;

  /** Searches that are less than this, about a millisecond, never count as frequent. */
  private static final int FREE_PAGES = 20_000;

  private static final class Member {
    final int rule;
    final boolean isWide;

    /** Whether the engine is asked about all bindings with the family's key, in place of one. */
    final boolean isAskedByOwnKey;

    /** The mask of the keys that it is asked by. */
    final int mask;

    final int[] parentMasks;
    final RaceTerms races;
    Interest interest = Interest.IDLE;
    boolean hasEngineRows;
    @Nullable KeptBindings raced;
    @Nullable KeptBindings doubted;

    Member(RuleFamily family, int index, Races races) {
      this.rule = family.rule(index).index();
      this.isAskedByOwnKey = (family.steppedByOwnKey >>> index & 1) != 0;
      this.mask = isAskedByOwnKey ? 1 << family.ownParameter() : family.rule(index).fullMask();
      this.isWide = (family.wide >>> index & 1) != 0;
      this.parentMasks = isWide || family.wide == 0 ? family.parentMasks() : new int[0];
      this.races = new RaceTerms(races, rule);
    }

    int hash(MatchColumns matches, int position) {
      return isWide && !isAskedByOwnKey
          ? matches.wideHashes[position]
          : (int) matches.hashes[position];
    }

    /** Whether the engine keeps more than a row about a match's binding, or about its parent. */
    boolean keeps(MatchColumns matches, int position) {
      boolean keeps = keeps(mask, hash(matches, position));
      for (int i = 0; (raced != null || doubted != null) && i < parentMasks.length; i++) {
        keeps |= keeps(parentMasks[i], matches.parentHashes[i][position]);
      }
      return keeps;
    }

    private boolean keeps(int keys, int hash) {
      boolean orLarger = isAskedByOwnKey && keys == mask;
      return (raced != null && raced.mayHave(keys, hash, orLarger))
          || (doubted != null && doubted.mayHave(keys, hash, orLarger));
    }

    void markKept(int keys, int[] hashes, int count, int[] marks) {
      boolean orLarger = isAskedByOwnKey && keys == mask;
      if (raced != null) {
        raced.mark(keys, hashes, count, orLarger, marks);
      }
      if (doubted != null) {
        doubted.mark(keys, hashes, count, orLarger, marks);
      }
    }
  }

  final RuleFamily family;
  final RacingMembers racingMembers;

  /** The members that parents' events reach. */
  final long children;

  /** The members that are in the pass. */
  long active;

  /** The members whose parts are all dead, since the rule has been removed. */
  long removed;

  /** The latest cut of any other member. */
  long latestCutNs;

  /** The slots of the events that have a line to try where there is no instance, or are watched. */
  int openingSlots;

  /** By slot, the entrance through which members take whole bindings in the pass. */
  final @Nullable Entrance[] entrances = new Entrance[RuleFamily.MOST_SLOTS];

  /** The slots of the events that have wide keys. */
  int wideSlots;

  /** The slots of the events that may add to a total, or -1 until {@link KeySums} has looked. */
  int addingSlots = -1;

  /** The numbers of the groups whose events are being added up. */
  final IntList summed = new IntList();

  /** Whether a key that has no row may get one. */
  boolean mayOpen;

  /** Whether a deadline may pass. */
  boolean hasDue;

  private final EngineCore engine;
  private final Races races;
  private final RingStore rings;
  private final @Nullable Member[] members;
  private final long[] membersBySlot = new long[RuleFamily.MOST_SLOTS];
  private final int[] parentMasks;

  /** The members of which the engine holds anything. */
  private long held;

  /** The parents that have an event in the pass, as the index of a mask above a hash. */
  private final Set<Long> busyParents = new HashSet<>();

  /** Sums that fade with each pass: of the family's whole matches, and of its parents' events. */
  private double recentMatches;

  private double recentParents;

  /** Bit i is set if a busy parent's hash is i modulo their number. */
  private final long[] busyBits = new long[BUSY_WORDS];

  /** Is good until the program changes. */
  FamilyTerms(RuleFamily family, EngineCore engine, Races races, RingStore rings) {
    this.family = family;
    this.engine = engine;
    this.races = races;
    this.rings = rings;
    this.parentMasks = family.parentMasks();
    this.children = family.wide == 0 ? -1 : family.wide;
    this.racingMembers =
        new RacingMembers(family, member -> member(member).races, engine.sources());
    this.members = new Member[family.size()];
  }

  private Member member(int index) {
    Member member = members[index];
    return member != null ? member : addMember(index);
  }

  private Member addMember(int index) {
    Member member = new Member(family, index, races);
    members[index] = member;
    return member;
  }

  /** Whether the races want all of a member's events, so that it cannot be in a pass. */
  boolean wantsEveryEvent(int member) {
    return member(member).races.wantsEveryEvent();
  }

  /** Adds a member to a pass that ends by a time. */
  void activate(int index, long untilNs) {
    Member member = member(index);
    Interest interest = engine.gaps().interestInUnkept(member.rule, untilNs);
    family.watch(index, interest);
    member.interest = interest;
    active |= 1L << index;
  }

  /**
   * Reads what the engine holds. Call it once everything that is known in advance is handed over.
   */
  void refresh() {
    held = 0;
    for (long rest = active; rest != 0; rest &= rest - 1) {
      Member member = member(Long.numberOfTrailingZeros(rest));
      member.hasEngineRows = rings.engineHasRows(member.rule);
      member.raced = member.races.kept();
      member.doubted = engine.isInterrupted(member.rule) ? null : engine.gaps().kept(member.rule);
      boolean isHeld = member.hasEngineRows || member.raced != null || member.doubted != null;
      held |= isHeld ? Long.lowestOneBit(rest) : 0;
    }
  }

  /** Whether all that bears on a key's steps is kept under that key. */
  boolean isKnownByKey() {
    return family.wide == 0 && parentMasks.length == 0;
  }

  /** Says that some members take the events of an entrance of whole bindings. */
  void admit(Entrance entrance, long some) {
    membersBySlot[entrance.slot] |= some;
    entrances[entrance.slot] = entrance;
    wideSlots |= entrance.isWide() ? 1 << entrance.slot : 0;
    openingSlots |= rings.moves().isInert(family.empty, entrance, some) ? 0 : 1 << entrance.slot;
  }

  /** Returns the active members that take events of the slots in a summary. */
  long membersOf(int summary) {
    long found = 0;
    for (int rest = summary & ~MatchWindow.UNUSUAL; rest != 0; rest &= rest - 1) {
      found |= membersBySlot[Integer.numberOfTrailingZeros(rest)];
    }
    return found & active;
  }

  /** Reads the cuts of all the members, in the pass or not. */
  void readCuts() {
    removed = 0;
    latestCutNs = Long.MIN_VALUE;
    for (int member = 0; member < family.size(); member++) {
      long cutNs = cutNs(member);
      removed |= cutNs == Long.MAX_VALUE ? 1L << member : 0;
      latestCutNs = cutNs == Long.MAX_VALUE ? latestCutNs : Math.max(latestCutNs, cutNs);
    }
  }

  /** Whether the rings may have an instance of any of some members. */
  boolean holdsAny(long some) {
    boolean holds = false;
    for (long rest = some; rest != 0; rest &= rest - 1) {
      holds |= rings.holdsAny(rule(Long.numberOfTrailingZeros(rest)));
    }
    return holds;
  }

  long cutNs(int member) {
    return rings.cutNs(rule(member));
  }

  int rule(int member) {
    return family.rule(member).index();
  }

  BitSet activeRules() {
    BitSet rules = new BitSet();
    for (long rest = active; rest != 0; rest &= rest - 1) {
      rules.set(rule(Long.numberOfTrailingZeros(rest)));
    }
    return rules;
  }

  /** Returns those of the active members that are among some rules. */
  long among(BitSet rules) {
    long among = 0;
    for (long rest = active; rest != 0; rest &= rest - 1) {
      among |= rules.get(rule(Long.numberOfTrailingZeros(rest))) ? Long.lowestOneBit(rest) : 0;
    }
    return among;
  }

  /** Returns those of some members whose reasoning about gaps wants each event of an entrance. */
  long wanting(Entrance entrance, long some) {
    long wanting = 0;
    for (long rest = some; rest != 0; rest &= rest - 1) {
      int index = Long.numberOfTrailingZeros(rest);
      boolean wants = member(index).interest.inEvent(entrance.route(index).trigger());
      wanting |= wants ? 1L << index : 0;
    }
    return wanting;
  }

  /**
   * Returns those of some members for which the engine holds a match's binding, or its parent. The
   * match must have the keys of all of them.
   */
  long heldByEngine(long some, MatchColumns matches, int position) {
    long found = 0;
    for (long rest = some & held; rest != 0; rest &= rest - 1) {
      Member member = member(Long.numberOfTrailingZeros(rest));
      int at = member.isWide ? matches.wideKeysAt[position] : matches.keysAt[position];
      int hash = member.hash(matches, position);
      boolean hasRow =
          member.hasEngineRows
              && (member.isAskedByOwnKey
                  ? rings.engineMayHaveRows(member.rule, member.mask, hash)
                  : rings.engineHasRow(member.rule, hash, matches.bytes, at));
      found |= hasRow || member.keeps(matches, position) ? Long.lowestOneBit(rest) : 0;
    }
    return found;
  }

  /** Marks at least those of some keys for which that gives any member. */
  void markHeld(long some, KeyHashes keys, int[] marks) {
    int count = keys.count();
    for (long rest = some & held; rest != 0; rest &= rest - 1) {
      Member member = member(Long.numberOfTrailingZeros(rest));
      int[] hashes = member.isWide && !member.isAskedByOwnKey ? keys.wide() : keys.own();
      if (member.hasEngineRows) {
        rings.markEngineRows(member.rule, member.mask, hashes, count, marks);
      }
      if (member.raced != null || member.doubted != null) {
        member.markKept(member.mask, hashes, count, marks);
        for (int i = 0; i < member.parentMasks.length; i++) {
          member.markKept(member.parentMasks[i], keys.parent(i), count, marks);
        }
      }
    }
  }

  /** Marks those of some keys that are {@link #underBusyParent}. */
  void markBusyParents(KeyHashes keys, int[] marks) {
    for (int parent = 0; hasBusyParents() && parent < parentMasks.length; parent++) {
      int[] hashes = keys.parent(parent);
      for (int i = 0, count = keys.count(); i < count; i++) {
        if (isBusy(parent, hashes[i])) {
          marks[i] = ColumnFrame.ALONE;
        }
      }
    }
  }

  /** Returns the shortest time from a step of an active member to a deadline that it sets. */
  long shortestTimerNs() {
    long leastNs = Long.MAX_VALUE;
    for (long rest = active; rest != 0; rest &= rest - 1) {
      leastNs = Math.min(leastNs, member(Long.numberOfTrailingZeros(rest)).races.shortestTimerNs());
    }
    return leastNs;
  }

  /** Moves a member's instance for a match from the engine, unless that keeps more about it. */
  void takeBack(int index, MatchColumns matches, int position) {
    Member member = member(index);
    if ((!member.isWide || matches.wideKeyLengths[position] != 0)
        && !member.keeps(matches, position)) {
      rings.takeBack(
          member.rule,
          matches.hashes[position],
          matches.bytes,
          member.isWide ? matches.wideKeysAt[position] : matches.keysAt[position],
          member.isWide ? matches.wideKeyLengths[position] : matches.keyLengths[position]);
    }
  }

  /**
   * Decides whether keys may get rows in this pass. Each parent's event asks every page for its
   * children, which the engine finds at once. So where such events are frequent, the rings stop
   * growing at the size at which that search costs about what the steps do.
   */
  void weighParents(int matches, int parents) {
    recentMatches = FADING * recentMatches + matches;
    recentParents = FADING * recentParents + parents;
    mayOpen = rings.hasRoom();
    for (long rest = recentParents < 1 ? 0 : active; rest != 0; rest &= rest - 1) {
      int pages = 1 + rings.reader().pageCount(rule(Long.numberOfTrailingZeros(rest)));
      mayOpen &=
          recentParents * (pages + PAGES_PER_SEARCH) <= PAGES_PER_STEP * recentMatches + FREE_PAGES;
    }
  }

  boolean hasBusyParents() {
    return !busyParents.isEmpty();
  }

  void noteBusyParent(int mask, int hash) {
    for (int i = 0; i < parentMasks.length; i++) {
      if (parentMasks[i] == mask) {
        busyParents.add((long) i << Integer.SIZE | Integer.toUnsignedLong(hash));
        busyBits[hash >>> 6 & (BUSY_WORDS - 1)] |= 1L << hash;
      }
    }
  }

  /** Returns those of some members for which a match's binding has a parent with an event. */
  long underBusyParent(long some, MatchColumns matches, int position) {
    for (int i = 0; hasBusyParents() && (some & children) != 0 && i < parentMasks.length; i++) {
      if (isBusy(i, matches.parentHashes[i][position])) {
        return some & children;
      }
    }
    return 0;
  }

  private boolean isBusy(int parent, int hash) {
    return (busyBits[hash >>> 6 & (BUSY_WORDS - 1)] >>> hash & 1) != 0
        && busyParents.contains((long) parent << Integer.SIZE | Integer.toUnsignedLong(hash));
  }

  void endPass() {
    active = 0;
    hasDue = false;
    openingSlots = 0;
    wideSlots = 0;
    addingSlots = -1;
    Arrays.fill(entrances, null);
    Arrays.fill(membersBySlot, 0);
    if (hasBusyParents()) {
      busyParents.clear();
      Arrays.fill(busyBits, 0);
    }
  }
}
