package io.slicewatch.server.delivery;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.server.api.VerdictLog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One search of the verdict log for the grouped alerts whose violations have all been withdrawn.
 *
 * <p>A group may stand for a million violations, too many to remember for every destination, and a
 * withdrawal does not say where its violation is. So the search reads some of each group's
 * violations, strikes out those that the log withdraws, and reads more only if none is left. The
 * first that is left is the group's witness, and until that is withdrawn no other is read again.
 */
final class WithdrawalSearch {
  /** At about 128 bytes each, they take as much memory as a courier's page and backlog. */
  private static final int MOST_CANDIDATES = Courier.SHARE_BYTES / 64;

  /** What earlier searches have learnt of a group. One search uses it at a time. */
  static final class Findings {
    final GroupedAlert group;

    /** All its violations before this cursor are withdrawn. */
    private long standsFrom;

    /** The ID that its witness's withdrawal would have. */
    private @Nullable VerdictId awaited;

    /** The log does not have that before this cursor. */
    private long searchedUpTo;

    Findings(GroupedAlert group) {
      this.group = group;
      this.standsFrom = group.from();
    }
  }

  /** A violation that may stand, in the batch at a cursor. */
  private record Candidate(Findings findings, long cursor) {}

  private final VerdictLog log;
  private final Destination destination;
  private final Set<VerdictId> singles;
  private final Predicate<VerdictBatch> isMuted;

  /** The groups with no witness yet, and how far their violations have been read. */
  private final Map<Findings, Long> open = new LinkedHashMap<>();

  /** By the IDs of their withdrawals, each group's in the log's order. */
  private final Map<VerdictId, Candidate> candidates = new LinkedHashMap<>();

  /** No candidate's withdrawal is before this cursor. */
  private long searchFrom = Long.MAX_VALUE;

  /** The violations among {@code singles} have alerts of their own, and are in no group. */
  WithdrawalSearch(
      VerdictLog log,
      Destination destination,
      Set<VerdictId> singles,
      Predicate<VerdictBatch> isMuted) {
    this.isMuted = isMuted;
    this.log = log;
    this.destination = destination;
    this.singles = singles;
  }

  List<GroupedAlert> whollyWithdrawn(List<Findings> groups) {
    long end = log.end();
    for (Findings findings : groups) {
      open.put(findings, findings.standsFrom);
      if (findings.awaited != null) {
        candidates.put(findings.awaited, new Candidate(findings, findings.standsFrom));
        searchFrom = Math.min(searchFrom, findings.searchedUpTo);
      }
    }
    List<GroupedAlert> withdrawn = new ArrayList<>();
    while (!open.isEmpty()) {
      findWitnesses(end);
      int share = Math.max(1, MOST_CANDIDATES / Math.max(1, open.size()));
      new LinkedHashMap<>(open)
          .forEach((findings, cursor) -> {
            if (cursor >= findings.group.until()) {
              withdrawn.add(findings.group);
              open.remove(findings);
            } else if (candidates.size() < MOST_CANDIDATES) {
              readCandidates(findings, cursor, candidates.size() + share);
            }
          });
    }
    return withdrawn;
  }

  /** Reads a group's next batches, until there are enough candidates in all. */
  private void readCandidates(Findings findings, long from, int enough) {
    long until = findings.group.until();
    for (long cursor = from; cursor < until; ) {
      VerdictMessage.Page page = pageAt(cursor);
      if (page.skipsVerdictsFrom(cursor)) {
        // What has left the log may stand.
        open.remove(findings);
        return;
      }
      for (int i = 0; i < page.batches().size() && page.offsets().get(i) < until; i++) {
        Candidate here = new Candidate(findings, page.offsets().get(i));
        if (candidates.size() >= enough || !addCandidates(page.batches().get(i), here)) {
          open.put(findings, here.cursor);
          return;
        }
      }
      cursor = page.next();
    }
    open.put(findings, until);
  }

  /** Returns false if a group that overlaps has the batch in this round, so that it must wait. */
  private boolean addCandidates(byte[] bytes, Candidate candidate) {
    if (!VerdictBatch.ruleOf(bytes).equals(candidate.findings.group.rule())) {
      return true;
    }
    for (VerdictBatch batch = new VerdictBatch(bytes); batch.next(); ) {
      VerdictId id = new VerdictId(batch.idHigh(), batch.idLow());
      if (destination.subjectOf(batch.model()) == Subject.VIOLATIONS
          && !singles.contains(id)
          && !isMuted.test(batch)) {
        if (candidates.putIfAbsent(Verdicts.withdrawalId(id), candidate) != null) {
          return false;
        }
        searchFrom = Math.min(searchFrom, candidate.cursor);
      }
    }
    return true;
  }

  /** Strikes out the candidates that are withdrawn, and closes each group that has one left. */
  private void findWitnesses(long end) {
    for (long cursor = searchFrom; cursor < end && !candidates.isEmpty(); ) {
      VerdictMessage.Page page = pageAt(cursor);
      for (byte[] bytes : page.batches()) {
        for (VerdictBatch batch = new VerdictBatch(bytes); batch.next(); ) {
          candidates.remove(new VerdictId(batch.idHigh(), batch.idLow()));
        }
      }
      cursor = page.next();
    }
    candidates.forEach((awaited, left) -> {
      if (open.remove(left.findings) != null) {
        left.findings.standsFrom = left.cursor;
        left.findings.awaited = awaited;
        left.findings.searchedUpTo = end;
      }
    });
    candidates.clear();
    searchFrom = Long.MAX_VALUE;
  }

  private VerdictMessage.Page pageAt(long cursor) {
    VerdictMessage.Page page =
        log.read(VerdictMessage.Read.inOrder(cursor, Courier.SHARE_BYTES, 0));
    if (page.next() <= cursor) {
      throw new IllegalStateException("the verdict log was read from a deposed primary");
    }
    return page;
  }
}
