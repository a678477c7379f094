package io.slicewatch.engine.sieve;

import io.slicewatch.engine.Engine;
import io.slicewatch.engine.Interest;
import io.slicewatch.engine.KeptBindings;
import io.slicewatch.engine.order.BatchMatches;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.races.RaceTerms;
import io.slicewatch.engine.rings.RingStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the engine allows the sieve to do with one family's rules in one pass. */
final class FamilyTerms {
  private static final class Member {
    final int rule;
    final RaceTerms races;
    Interest interest = Interest.IDLE;
    boolean hasEngineRows;
    @Nullable KeptBindings raced;
    @Nullable KeptBindings doubted;

    Member(int rule, RaceTerms races) {
      this.rule = rule;
      this.races = races;
    }

    boolean keeps(int mask, int hash) {
      return (raced != null && raced.mayHave(mask, hash))
          || (doubted != null && doubted.mayHave(mask, hash));
    }
  }

  final RuleFamily family;
  final Rivalries rivalries;

  /** The members that are in the pass. */
  long active;

  /** The members whose parts are all dead, since the rule has been removed. */
  long removed;

  /** The latest cut of any other member. */
  long latestCutNs;

  /** The slots of the events that have a line to try where there is no instance, or are watched. */
  int openingSlots;

  /** Whether a deadline may pass. */
  boolean hasDue;

  private final Engine engine;
  private final RingStore rings;
  private final @Nullable Member[] members;
  private final long[] membersBySlot = new long[RuleFamily.MOST_SLOTS];
  private final int[] parentMasks;

  /** The members of which the engine holds anything. */
  private long held;

  /** The parents that have an event in the pass, as the index of a mask above a hash. */
  private final Set<Long> busyParents = new HashSet<>();

  /** Bit i is set if a busy parent's hash is i modulo 64. */
  private long busyBits;

  /** Is good until the program changes. */
  FamilyTerms(RuleFamily family, Engine engine, RingStore rings) {
    this.family = family;
    this.engine = engine;
    this.rings = rings;
    this.parentMasks = family.parentMasks();
    this.rivalries = new Rivalries(family, member -> member(member).races, engine.sources());
    this.members = new Member[family.size()];
  }

  private Member member(int index) {
    Member member = members[index];
    return member != null ? member : addMember(index);
  }

  private Member addMember(int index) {
    Member member = new Member(rule(index), new RaceTerms(engine.races(), rule(index)));
    members[index] = member;
    return member;
  }

  /** Whether the races want all of a member's events, so that it cannot be in a pass. */
  boolean wantsEveryEvent(int member) {
    return member(member).races.wantsEveryEvent();
  }

  /** Adds a member to the pass. */
  void activate(int index) {
    Member member = member(index);
    Interest interest = engine.gaps().interestInUnkept(member.rule);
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

  /** Says that some members take the events of an entrance of whole bindings. */
  void admit(Entrance entrance, long some) {
    membersBySlot[entrance.slot] |= some;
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

  long cutNs(int member) {
    return rings.cutNs(rule(member));
  }

  int rule(int member) {
    return family.rule(member).index();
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

  /** Returns those of some members for which the engine holds a match's binding, or its parent. */
  long heldByEngine(long some, BatchMatches batch, int match) {
    long found = 0;
    int hash = (int) batch.hashes[match];
    for (long rest = some & held; rest != 0; rest &= rest - 1) {
      Member member = member(Long.numberOfTrailingZeros(rest));
      boolean hasRow =
          member.hasEngineRows
              && rings.engineHasRow(member.rule, hash, batch.keyBytes(match), batch.keyAt(match));
      found |= hasRow || keeps(member, batch, match) ? Long.lowestOneBit(rest) : 0;
    }
    return found;
  }

  /** Marks at least the first so many heads for which {@link #heldByEngine} gives any member. */
  void markHeld(
      long some, MatchWindow window, int[] heads, long[] hashes, int count, boolean[] marks) {
    for (long rest = some & held; rest != 0; rest &= rest - 1) {
      Member member = member(Long.numberOfTrailingZeros(rest));
      for (int i = 0; member.hasEngineRows && i < count; i++) {
        marks[i] |= rings.engineMayHaveRow(member.rule, (int) hashes[i]);
      }
      for (int i = 0; (member.raced != null || member.doubted != null) && i < count; i++) {
        marks[i] |= keeps(member, window.batch(heads[i]), window.match(heads[i]));
      }
    }
  }

  /** Marks those of the first so many heads that {@link #hasBusyParent}. */
  void markBusyParents(MatchWindow window, int[] heads, int count, boolean[] marks) {
    for (int i = 0; busyBits != 0 && i < count; i++) {
      marks[i] |= hasBusyParent(window.batch(heads[i]), window.match(heads[i]));
    }
  }

  /** Whether the engine keeps more than a row about a match's binding. */
  boolean keeps(int member, BatchMatches batch, int match) {
    return keeps(member(member), batch, match);
  }

  private boolean keeps(Member member, BatchMatches batch, int match) {
    boolean keeps = member.keeps(family.fullMask(), (int) batch.hashes[match]);
    for (int i = 0; i < parentMasks.length; i++) {
      keeps |= member.keeps(parentMasks[i], batch.parentHash(match, i));
    }
    return keeps;
  }

  void noteBusyParent(int mask, int hash) {
    for (int i = 0; i < parentMasks.length; i++) {
      if (parentMasks[i] == mask) {
        busyParents.add((long) i << Integer.SIZE | Integer.toUnsignedLong(hash));
        busyBits |= 1L << hash;
      }
    }
  }

  /** Whether a parent of a match's binding has an event in the pass. */
  boolean hasBusyParent(BatchMatches batch, int match) {
    for (int i = 0; busyBits != 0 && i < parentMasks.length; i++) {
      int hash = batch.parentHash(match, i);
      if ((busyBits >>> hash & 1) != 0
          && busyParents.contains((long) i << Integer.SIZE | Integer.toUnsignedLong(hash))) {
        return true;
      }
    }
    return false;
  }

  void endPass() {
    active = 0;
    hasDue = false;
    openingSlots = 0;
    Arrays.fill(membersBySlot, 0);
    busyParents.clear();
    busyBits = 0;
  }
}
