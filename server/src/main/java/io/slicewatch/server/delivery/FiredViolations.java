package io.slicewatch.server.delivery;

import static java.util.Objects.requireNonNullElse;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.server.api.VerdictLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The alerts of violations that may be firing in an Alertmanager, and when they must end.
 *
 * <p>A group that this courier fired ends when a {@link WithdrawalSearch} finds all its violations
 * withdrawn. That runs beside the courier, so that reading a storm again holds up no alert.
 *
 * <p>A new courier fires the same violations again, in other groups. So a group that it has
 * inherited is not needed once those have fired, and ends at any withdrawal of its rule.
 *
 * <p>A withdrawal has all the labels of its violation's single alert, so a new courier can end that
 * without knowing of it. That would flood Alertmanager after a storm. So while there are groups, it
 * is also stored which violations have single alerts.
 *
 * <p>The oldest firing alert holds the cursor, so a new courier also reads later violations whose
 * alerts are over. Those are stored too, and passed over.
 */
final class FiredViolations {
  private static final Logger LOG = LoggerFactory.getLogger(FiredViolations.class);

  /** Alertmanager's default resolve_timeout, for which an alert fires on after it was last sent. */
  private static final int REMINDERS_TO_RESOLVE = 30;

  /** Enough to search a small group, which then need not wait for the next reminder. */
  private static final long SEARCH_WAIT_MS = 100;

  private static final class Entry {
    final WithdrawalSearch.Findings findings;
    final boolean isInherited;
    int age;

    /** Withdrawals in the pages up to this cursor have been searched, or are older than it. */
    long searchedFor;

    /** It stays stored all the same, since its end may not have reached Alertmanager. */
    boolean hasEnded;

    Entry(GroupedAlert group, boolean isInherited) {
      this.findings = new WithdrawalSearch.Findings(group);
      this.isInherited = isInherited;
      // An earlier courier's pages were cut elsewhere, so its cursors cannot be compared.
      this.searchedFor = isInherited ? -1 : group.from() - 1;
    }

    GroupedAlert group() {
      return findings.group;
    }
  }

  private final VerdictLog log;
  private final Destination destination;
  private final StoredAlerts stored;
  private final Predicate<VerdictBatch> isMuted;
  private final IntSupplier level;

  /** By their keys, oldest first. */
  private final Map<String, Entry> entries = new LinkedHashMap<>();

  private final Map<Integer, Integer> ageBySingle = new LinkedHashMap<>();
  private final Map<Long, Integer> ageByOver = new LinkedHashMap<>();
  private final Map<String, Long> lastWithdrawalByRule = new HashMap<>();
  private @Nullable CompletableFuture<List<GroupedAlert>> search;
  private boolean isStored = true;

  FiredViolations(
      VerdictLog log, Destination destination, Predicate<VerdictBatch> isMuted, IntSupplier level) {
    this.level = level;
    this.isMuted = isMuted;
    this.log = log;
    this.destination = destination;
    this.stored = new StoredAlerts(log, destination.name());
    if (destination.topic() == Destination.Topic.VIOLATIONS) {
      StoredAlerts.Contents earlier = stored.read();
      earlier.groups().forEach(group -> entries.put(group.key(), new Entry(group, true)));
      earlier.singles().forEach(suffix -> ageBySingle.put(suffix, 0));
      requireNonNullElse(earlier.over(), List.<Long>of()).forEach(id -> ageByOver.put(id, 0));
    }
  }

  /** Stores alerts before they fire, so that no failover can leave one that nobody knows of. */
  void willFire(List<GroupedAlert> groups, Set<VerdictId> singles) {
    for (GroupedAlert group : groups) {
      isStored &= entries.put(group.key(), new Entry(group, false)) != null;
    }
    for (VerdictId single : singles) {
      boolean wasKnown = ageBySingle.put(suffixOf(single), 0) != null;
      isStored &= wasKnown || entries.isEmpty();
    }
    if (!groups.isEmpty() || !singles.isEmpty()) {
      store();
    }
  }

  /** Whether this courier or an earlier one is known to have fired a violation by itself. */
  boolean mayHaveOwnAlert(VerdictId violation) {
    return ageBySingle.containsKey(suffixOf(violation));
  }

  /** Notes that a violation's own alert is ended before its time. */
  void noteOver(VerdictId violation) {
    ageByOver.put(violation.low(), 0);
    isStored &= level.getAsInt() < Release.FOURTH_LEVEL;
  }

  boolean isOver(VerdictBatch violation) {
    return !ageByOver.isEmpty() && ageByOver.containsKey(violation.idLow());
  }

  private static int suffixOf(VerdictId id) {
    return (int) id.low() & 0xFF_FFFF;
  }

  /** Notes a withdrawal in the page at a cursor. */
  void withdrawn(String rule, long cursor) {
    lastWithdrawalByRule.put(rule, cursor);
  }

  /** Forgets the alerts that Alertmanager has ended by itself. */
  void reminded(int lifetime) {
    int mostAge = lifetime + REMINDERS_TO_RESOLVE;
    var _ = growOlder(ageBySingle, mostAge);
    isStored &= !(growOlder(ageByOver, mostAge) && ageByOver.isEmpty());
    boolean hasForgotten = entries.values().removeIf(entry -> ++entry.age >= mostAge);
    isStored &= !(hasForgotten && entries.isEmpty());
    store();
  }

  /** Tells whether any has become too old, and is forgotten. */
  private static boolean growOlder(Map<?, Integer> ages, int mostAge) {
    ages.replaceAll((_, age) -> age + 1);
    return ages.values().removeIf(age -> age >= mostAge);
  }

  void store() {
    if (!isStored) {
      List<GroupedAlert> groups = entries.values().stream().map(Entry::group).toList();
      List<Integer> singles = groups.isEmpty() ? List.of() : List.copyOf(ageBySingle.keySet());
      boolean hasOver = !ageByOver.isEmpty() && level.getAsInt() >= Release.FOURTH_LEVEL;
      List<Long> over = hasOver ? List.copyOf(ageByOver.keySet()) : null;
      isStored = stored.write(new StoredAlerts.Contents(groups, singles, over));
    }
  }

  /**
   * The groups that must end, each once.
   *
   * @param singles gives the violations that have alerts of their own
   * @param toldUpTo the cursor before which this courier has fired every violation
   */
  List<GroupedAlert> takeEnded(Supplier<Set<VerdictId>> singles, long toldUpTo)
      throws InterruptedException {
    List<GroupedAlert> ended = new ArrayList<>(found(0));
    if (search == null) {
      startSearch(singles);
      ended.addAll(found(SEARCH_WAIT_MS));
    }
    for (Entry entry : entries.values()) {
      if (entry.isInherited && entry.group().until() <= toldUpTo && hasNews(entry)) {
        entry.hasEnded = true;
        ended.add(entry.group());
      }
    }
    return ended;
  }

  private boolean hasNews(Entry entry) {
    return !entry.hasEnded && lastWithdrawal(entry) > entry.searchedFor;
  }

  private long lastWithdrawal(Entry entry) {
    return lastWithdrawalByRule.getOrDefault(entry.group().rule(), -1L);
  }

  private void startSearch(Supplier<Set<VerdictId>> singles) {
    List<Entry> due =
        entries.values().stream().filter(entry -> !entry.isInherited && hasNews(entry)).toList();
    if (!due.isEmpty()) {
      due.forEach(entry -> entry.searchedFor = lastWithdrawal(entry));
      Set<Long> over = Set.copyOf(ageByOver.keySet());
      WithdrawalSearch next =
          new WithdrawalSearch(
              log, destination, singles.get(), isMuted.or(batch -> over.contains(batch.idLow())));
      List<WithdrawalSearch.Findings> groups = due.stream().map(entry -> entry.findings).toList();
      search =
          CompletableFuture.supplyAsync(
              () -> next.whollyWithdrawn(groups), Thread::startVirtualThread);
    }
  }

  /** What the running search has found, if it ends in time. */
  private List<GroupedAlert> found(long waitMs) throws InterruptedException {
    try {
      List<GroupedAlert> found =
          search == null ? List.of() : search.get(waitMs, TimeUnit.MILLISECONDS);
      search = null;
      for (GroupedAlert group : found) {
        Entry entry = entries.get(group.key());
        if (entry != null) {
          entry.hasEnded = true;
        }
      }
      return found;
    } catch (TimeoutException stillRunning) {
      return List.of();
    } catch (ExecutionException failure) {
      LOG.debug("The search for withdrawals for {} will be tried again", destination, failure);
      search = null;
      entries.values().forEach(entry -> entry.searchedFor = -1);
      return List.of();
    }
  }
}
