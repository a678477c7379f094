package io.slicewatch.bench;

import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Emits Tallyfin's events for one player. Each method returns a causal tag for its event. */
final class Payments {
  /** Each of two events may have an error bound of up to a second. */
  private static final long SAFE_SPACING_NS = 2 * Workload.SECOND_NS;

  private final Fleet fleet;
  private final List<Team> teams;
  private final Ids ids;
  private final RandomGenerator random;
  private final boolean settlesByAccount;
  private final long[] hotTotals;
  private long nextNumber;
  private long emitted;
  private long dropped;
  private long latestNs;
  private boolean timesNext;
  private @Nullable String nextAfter;
  private long earliestNs;

  Payments(
      Workload workload,
      Fleet fleet,
      List<Team> teams,
      Ids ids,
      RandomGenerator random,
      int player) {
    this.fleet = fleet;
    this.teams = teams;
    this.ids = ids;
    this.random = random;
    this.settlesByAccount = !workload.has(Profile.HOLD_ONLY);
    this.hotTotals = new long[new Accounts(workload).hotBy(workload.endNs()) + 1];
    this.nextNumber = (player + 1L) << 40;
  }

  /** What the hold with this number is for. */
  static long amountOf(long hold) {
    return 100 + (Ids.mix(hold) >>> 48);
  }

  /** The first of some consecutive numbers that no other hold, lease or account has. */
  long fresh(long count) {
    nextNumber += count;
    return nextNumber - count;
  }

  int anyTeam() {
    return teams.size() == 1 ? 0 : random.nextInt(teams.size());
  }

  String suffixOf(int team) {
    return teams.get(team).suffix();
  }

  Ids ids() {
    return ids;
  }

  long clusterTimeNs() {
    return fleet.sources().getFirst().clusterTimeNs();
  }

  /** Whether the clock is past a time by more than any two clocks' bounds could explain. */
  boolean isWellPast(long timeNs) {
    return clusterTimeNs() - timeNs > SAFE_SPACING_NS;
  }

  /** Whether an event at this time may be after a deadline, given any two clocks' bounds. */
  static boolean mayMiss(long deadlineNs, long timeNs) {
    return deadlineNs - timeNs < SAFE_SPACING_NS;
  }

  /**
   * Gives the next event a tag as text, which proves its order at any age, in place of a number.
   */
  void nextFollows(String tag) {
    nextAfter = tag;
  }

  /** Plays one event, and tells when it was by the clock of its own source. */
  EffectiveTime timed(LongSupplier event) {
    timesNext = true;
    long tag = event.getAsLong();
    return new EffectiveTime(earliestNs, tag);
  }

  /** Whether a step at this time could race with one at the other. */
  boolean couldRace(long earlierNs, long laterNs) {
    return fleet.clock != null && laterNs - earlierNs < ProducerClock.ORDERED_NS;
  }

  /** No event so far is later than this. */
  long latestNs() {
    return latestNs;
  }

  long emitted() {
    return emitted;
  }

  long dropped() {
    return dropped;
  }

  long hold(int team, long account, long hold, long amount, long afterNs) {
    LoadSource source = fleet.holding.draw(random, team);
    LoadSource event = source.event(teams.get(team).hold()).set("account", ids.account(account));
    count(account, amount);
    return emit(event.set("hold", ids.uuid(hold)).set("amount", amount), afterNs);
  }

  long capture(int team, long account, long hold, long amount, long afterNs) {
    LoadSource source = fleet.settling.draw(random, team);
    count(account, -amount);
    return emit(
        settling(source.event(teams.get(team).capture()), account, hold).set("amount", amount),
        afterNs);
  }

  long release(int team, long account, long hold, long afterNs) {
    LoadSource source = fleet.settling.draw(random, team);
    return emit(settling(source.event(teams.get(team).release()), account, hold), afterNs);
  }

  long close(int team, long account, long afterNs) {
    LoadSource source = fleet.closing.draw(random, team);
    return emit(
        source.event(teams.get(team).close()).set("account", ids.account(account)), afterNs);
  }

  long reopen(int team, long account, long afterNs) {
    LoadSource source = fleet.closing.draw(random, team);
    return emit(
        source.event(teams.get(team).reopen()).set("account", ids.account(account)), afterNs);
  }

  long review(long hold, long amount) {
    LoadSource event = fleet.settling.draw(random, 0).event(Team.REVIEW);
    return emit(event.set("hold", ids.uuid(hold)).set("amount", amount), 0);
  }

  long imported(long hold) {
    return emit(fleet.settling.draw(random, 0).event(Team.IMPORTED).set("hold", ids.uuid(hold)), 0);
  }

  void lease(long lease, long dueNs, boolean planted) {
    LoadSource source = fleet.holding.draw(random, 0);
    emit(
        source
            .event(Team.LEASE)
            .set("lease", ids.uuid(lease))
            .set("due", dueNs)
            .set("planted", planted),
        0);
  }

  /** Tells the rules what this player has added to each hot account's total. */
  void audit(int players) {
    for (int hot = 1; hot <= hotTotals.length; hot++) {
      LoadSource source = fleet.closing.draw(random, 0);
      LoadSource event = source.event(Team.AUDIT).set("account", ids.account(-hot));
      emit(event.set("amount", hotTotals[hot - 1]).set("players", players), latestNs);
    }
  }

  private LoadSource settling(LoadSource event, long account, long hold) {
    return (settlesByAccount ? event.set("account", ids.account(account)) : event)
        .set("hold", ids.uuid(hold));
  }

  private void count(long account, long amount) {
    if (account < 0) {
      hotTotals[(int) (-account - 1)] += amount;
    }
  }

  private long emit(LoadSource event, long afterNs) {
    emitted++;
    ProducerClock clock = fleet.clock;
    String afterTag = nextAfter;
    nextAfter = null;
    if (timesNext) {
      earliestNs = clock == null ? event.clusterTimeNs() : clusterTimeNs();
      timesNext = false;
    }
    boolean isKept =
        clock != null
            ? clock.emit(event)
            : afterTag != null ? event.emit(afterTag) : event.emit(afterNs);
    dropped += isKept ? 0 : 1;
    long timeNs = event.tag();
    latestNs = Math.max(latestNs, timeNs);
    return timeNs;
  }
}
