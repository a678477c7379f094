package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Times;
import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * The notices that a rule version which has not started yet may need, and those that lie ahead.
 * They may be given in any order and more than once.
 */
final class Ledger {
  private static final int LEAST_SIZE_TO_PRUNE = 64;

  /** No step that is still being weighed lies this far behind every rule's cut. */
  private static final long LONG_AGO_NS = TimeUnit.HOURS.toNanos(1);

  private final TreeSet<GapNotice> notices = new TreeSet<>(GapNotice.ORDER);
  private final TreeSet<Dismissed> dismissals = new TreeSet<>(GapNotice.ORDER);
  Skews skews = new Skews();
  private long lastStartNs = Long.MIN_VALUE;
  private int pruneAtSize = LEAST_SIZE_TO_PRUNE;

  /** The dismissals of single gaps that are long past, and that only a window can still need. */
  final List<Dismissed> old = new ArrayList<>();

  private int manyOld = LEAST_SIZE_TO_PRUNE;

  /** Adds a notice. No rule version can still start at or before {@code passedNs}. */
  void add(GapNotice notice, LongSupplier passedNs) {
    if (note(notice) && notices.size() >= pruneAtSize) {
      prune(passedNs.getAsLong());
      forgetRepeatedDismissals(Math.min(passedNs.getAsLong(), notice.atNs()));
      pruneAtSize = Math.max(LEAST_SIZE_TO_PRUNE, 2 * notices.size());
    }
  }

  private boolean note(GapNotice notice) {
    if (skews.add(notice) || FirstEvents.isNotice(notice)) {
      return false;
    }
    lastStartNs = notice.precedesEvents() ? Math.max(lastStartNs, notice.atNs()) : lastStartNs;
    if (notice instanceof Dismissed word) {
      dismissals.add(word);
    }
    return notices.add(notice);
  }

  /** Dismissals stay, so that a replayed notice cannot bring their gaps back. */
  private void prune(long passedNs) {
    Set<Long> over = new HashSet<>();
    for (GapNotice notice : notices) {
      long lastNs = notice instanceof Stretch stretch ? stretch.untilNs() : notice.atNs();
      if (lastNs < passedNs && (notice instanceof Stretch || notice instanceof Ended)) {
        over.add(notice.gapId());
      }
    }
    notices.removeIf(notice -> !(notice instanceof Dismissed) && over.contains(notice.gapId()));
  }

  /**
   * Forgets the dismissals that cover no more than a later one has long done, and lists the {@link
   * #old}.
   */
  private void forgetRepeatedDismissals(long passedNs) {
    Set<Long> gapIds =
        notices.stream()
            .filter(notice -> !(notice instanceof Dismissed))
            .map(GapNotice::gapId)
            .collect(Collectors.toSet());
    long coveredNs = Long.MIN_VALUE;
    Set<Long> dismissedLater = new HashSet<>();
    old.clear();
    for (Dismissed word : dismissalsBefore(Times.plus(passedNs, -LONG_AGO_NS)).reversed()) {
      boolean isOfAll = word.gapId() == Gap.ALL;
      if (isOfAll
          ? word.loggedNs() <= coveredNs
          : !gapIds.contains(word.gapId())
              && (word.atNs() <= coveredNs || !dismissedLater.add(word.gapId()))) {
        remove(word);
      } else if (isOfAll) {
        coveredNs = Math.max(coveredNs, word.throughNs(word.lagging().keySet()));
      } else if (!gapIds.contains(word.gapId())) {
        old.add(word);
      }
    }
  }

  private void remove(Dismissed word) {
    dismissals.remove(word);
    notices.remove(word);
  }

  boolean hasManyOld() {
    return old.size() >= manyOld;
  }

  /** Forgets some of the {@link #old}. The rest are not many until there are as many again. */
  void forget(Collection<Dismissed> unneeded) {
    unneeded.forEach(this::remove);
    old.removeIf(word -> !dismissals.contains(word));
    manyOld = Math.max(LEAST_SIZE_TO_PRUNE, 2 * old.size());
    pruneAtSize = Math.max(LEAST_SIZE_TO_PRUNE, 2 * notices.size());
  }

  List<Dismissed> dismissalsBefore(long timeNs) {
    return dismissals.stream().takeWhile(word -> word.atNs() < timeNs).toList();
  }

  boolean has(long gapId) {
    return notices.stream().anyMatch(notice -> notice.precedesEvents() && notice.gapId() == gapId);
  }

  boolean startsAnyAfter(long timeNs) {
    return lastStartNs > timeNs;
  }

  boolean hasAny(long afterNs, long untilNs) {
    GapNotice next = notices.higher(new Dismissed(afterNs, Long.MAX_VALUE));
    return next != null && next.atNs() <= untilNs;
  }

  /** Returns the gaps that are placed in a stretch, as a rule sees them. */
  List<Stretch> starting(RuleVersion rule, long afterNs, long untilNs) {
    List<Stretch> gaps = new ArrayList<>();
    for (GapNotice notice : notices.tailSet(new Dismissed(afterNs, Long.MAX_VALUE), false)) {
      long atNs = notice.atNs();
      if (atNs > untilNs) {
        break;
      } else if (notice instanceof Opened opened) {
        gaps.add(new Stretch(atNs, opened.gap().seenBy(rule, atNs), Timeline.OPEN));
      } else if (notice instanceof Stretch news) {
        gaps.add(
            new Stretch(atNs, news.gap().seenBy(rule, atNs), news.untilNs(), news.lostEvents()));
      }
    }
    gaps.removeIf(gap -> Collections.disjoint(gap.gap().types(), rule.eventNames()));
    return gaps;
  }

  /** Returns the gaps that were announced before a time and last until then or longer. */
  List<Stretch> reaching(long timeNs) {
    Map<Long, Stretch> gaps = new LinkedHashMap<>();
    for (GapNotice notice : notices) {
      if (notice.atNs() >= timeNs) {
        break;
      }
      switch (notice) {
        case Opened opened ->
            gaps.put(opened.gapId(), new Stretch(opened.atNs(), opened.gap(), Timeline.OPEN));
        case Stretch stretch -> gaps.put(stretch.gapId(), stretch);
        case Ended ended ->
            gaps.computeIfPresent(
                ended.gapId(),
                (_, open) ->
                    ended.known() ? null : new Stretch(open.atNs(), open.gap(), ended.untilNs()));
        case Dismissed dismissed ->
            gaps.values().removeIf(dismissed.covering(dismissed.lagging().keySet()));
      }
    }
    return gaps.values().stream()
        .filter(stretch -> stretch.untilNs() >= timeNs)
        .map(stretch -> new Stretch(timeNs, stretch.gap(), stretch.untilNs(), stretch.lostEvents()))
        .toList();
  }

  void write(ByteWriter out) {
    List<GapNotice> all = new ArrayList<>(notices);
    all.addAll(skews.notices());
    out.writeAll(all, DoubtCodec::writeNotice);
  }

  void read(ByteReader in) {
    in.readAll(DoubtCodec::readNotice).forEach(this::note);
  }
}
