package io.slicewatch.engine.races;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EngineDriver;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.InboxFeed;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.gaps.LateNews;
import io.slicewatch.engine.gaps.Withdrawer;
import io.slicewatch.engine.lookups.Lookups;
import io.slicewatch.engine.memory.MemoryBudget;
import io.slicewatch.engine.order.BusyRoom;
import io.slicewatch.engine.rows.Engine;
import io.slicewatch.engine.rows.EngineSink;
import io.slicewatch.engine.sieve.Sieve;
import io.slicewatch.rules.program.Program;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs stamped events through a lane's log, inboxes and engines, as shards do. */
final class RacingShards {
  /** Events with their sequence numbers, and a time after which all later ones truly happened. */
  private record Entry(List<Integer> events, long frontierNs) {}

  final List<Verdict> verdicts = new ArrayList<>();
  final Set<String> resolutions = new HashSet<>();
  private final List<LateNews> lateNews = new ArrayList<>();

  /** How many bindings the engines still kept something about at the end. */
  long keptBindings;

  /** How many steps their sieves had taken by then. */
  long sievedSteps;

  /** By rule, how many of their instances had passed and failed. */
  final Map<Integer, List<Long>> ends = new TreeMap<>();

  private int dropFlags = EventBlock.LOST;
  private final Program program;
  private final List<Stamped> events;
  private final List<Entry> log = new ArrayList<>();
  private final List<String> sources;
  private final Map<Stamped, Long> loggedAfterNs;
  private Map<Stamped, Long> refusedNs = Map.of();
  private List<GapNotice> notices = List.of();
  private boolean hasSieve = true;
  private boolean mayPostpone = true;
  private IntPredicate waits = _ -> false;
  private @Nullable RandomGenerator backlog;
  private boolean isInterrupted;
  private boolean resumesInTurns;
  private int stepsPerTurn = 1;
  private long stopPeriodNs;
  private @Nullable MemoryBudget budget;
  private Consumer<Engine> afterTurn = _ -> {};

  /** Logs events, in each source's order, as entries of up to {@code entryEvents}. */
  RacingShards(Program program, List<Stamped> events, long endNs, int entryEvents) {
    this(program, events, endNs, entryEvents, Map.of());
  }

  /** Does the same, with frontiers that pass into some events' bounds, as far as these times. */
  RacingShards(
      Program program,
      List<Stamped> events,
      long endNs,
      int entryEvents,
      Map<Stamped, Long> loggedAfterNs) {
    this.loggedAfterNs = loggedAfterNs;
    this.program = program;
    this.events = events;
    this.sources = events.stream().map(each -> each.event().source()).distinct().toList();
    List<Integer> order =
        IntStream.range(0, events.size())
            .boxed()
            .sorted(Comparator.comparingLong(this::earliestNs))
            .toList();
    for (int from = 0; from < order.size(); from += entryEvents) {
      int to = Math.min(order.size(), from + entryEvents);
      long frontierNs = to == order.size() ? endNs : earliestNs(order.get(to)) - 1;
      log.add(new Entry(order.subList(from, to), frontierNs));
    }
  }

  /**
   * Adds news of gaps, and has some events refused.
   *
   * @param refusedNs when each of those happened: a late one before its place, a dropped one at it
   */
  RacingShards withGaps(Map<Stamped, Long> refusedNs, List<GapNotice> notices) {
    this.refusedNs = refusedNs;
    this.notices = notices;
    return this;
  }

  /** Has the dropped events refused instead, as those of a wrong post are. */
  RacingShards refusingDrops() {
    dropFlags = EventBlock.REFUSED_IN_TIME;
    return this;
  }

  /** Has the engines share some memory, and send the rest to disk. */
  RacingShards within(MemoryBudget memory) {
    budget = memory;
    return this;
  }

  /** Interrupts a rule after so many steps, and shows the engine to a watcher after each turn. */
  RacingShards inTurns(int steps, Consumer<Engine> watcher) {
    isInterrupted = true;
    stepsPerTurn = steps;
    afterTurn = watcher;
    return this;
  }

  /** Does the same, and also resumes an interrupted rule for only so many steps at a time. */
  RacingShards inBoundedTurns(int steps, Consumer<Engine> watcher) {
    resumesInTurns = true;
    return inTurns(steps, watcher);
  }

  /** Gives each engine a sieve, or none. */
  RacingShards sieving(boolean isOn) {
    hasSieve = isOn;
    return this;
  }

  /** Has no replay put off. */
  RacingShards replayingAtOnce() {
    mayPostpone = false;
    return this;
  }

  /** Has each rule wait at random, as for an overdue source, until the last entry. */
  RacingShards lagging(RandomGenerator random) {
    waits = _ -> random.nextInt(3) == 0;
    return this;
  }

  private long earliestNs(int event) {
    Stamped stamped = events.get(event);
    return loggedAfterNs.getOrDefault(stamped, stamped.timeNs() - stamped.earlyNs());
  }

  /** Runs one engine on everything. */
  RacingShards whole() {
    Shard shard = new Shard(PositionRange.ALL, 0);
    shard.runTo(log.size(), Long.MAX_VALUE);
    finish(shard);
    return this;
  }

  /**
   * Does the same with many entries at once, in passes that are shorter than the bounds, and at
   * times with too little memory.
   */
  RacingShards inBacklog(RandomGenerator random, long stepNs) {
    backlog = random;
    Shard shard = new Shard(PositionRange.ALL, 0);
    shard.runTo(log.size(), stepNs);
    finish(shard);
    return this;
  }

  /** Does the same, and interrupts each rule as often as it can. */
  RacingShards interrupted() {
    isInterrupted = true;
    return whole();
  }

  /** Runs engines that restart from their snapshots, and split, at random. */
  RacingShards shaken(RandomGenerator random, long stepNs) {
    List<Shard> shards = List.of(new Shard(PositionRange.ALL, 0));
    for (int entries = 1; entries <= log.size(); entries++) {
      List<Shard> next = new ArrayList<>();
      for (Shard shard : shards) {
        shard.runTo(entries, stepNs);
        long middle = shard.range.first() + ((shard.range.last() - shard.range.first()) >>> 1);
        switch (random.nextInt(shards.size() < 4 ? 24 : 12)) {
          case 0, 1 -> next.add(shard.restarted(shard.range));
          case 12 -> {
            next.add(shard.restarted(shard.range.below(middle)));
            next.add(shard.restarted(shard.range.from(middle)));
          }
          default -> next.add(shard);
        }
        if (!next.contains(shard)) {
          shard.engine.close();
        }
      }
      shards = next;
    }
    for (Shard shard : shards) {
      shard.runTo(log.size(), Long.MAX_VALUE);
      finish(shard);
    }
    return this;
  }

  /**
   * Runs one engine that restarts after some entries, as a twin may. Returns its digests at each
   * multiple of a period, by rule and time.
   */
  Map<List<Long>, Long> digests(long periodNs, IntPredicate restartsAfter) {
    Map<List<Long>, Long> digests = new HashMap<>();
    stopPeriodNs = periodNs;
    afterTurn =
        engine ->
            IntStream.range(0, program.rules().size())
                .filter(rule -> engine.cutNs(rule) > 0 && engine.cutNs(rule) % periodNs == 0)
                .forEach(rule ->
                    digests.put(List.of((long) rule, engine.cutNs(rule)), engine.digest(rule)));
    Shard shard = new Shard(PositionRange.ALL, 0);
    for (int entries = 1; entries < log.size(); entries++) {
      shard.runTo(entries, Long.MAX_VALUE);
      if (restartsAfter.test(entries)) {
        Shard old = shard;
        shard = old.restarted(old.range);
        old.engine.close();
      }
    }
    shard.runTo(log.size(), Long.MAX_VALUE);
    finish(shard);
    return digests;
  }

  /** Runs one engine, and returns the digests of its first rule's steps, by their periods' ends. */
  Map<Long, Long> stepDigests(long periodNs) {
    Map<Long, Long> digests = new HashMap<>();
    stopPeriodNs = periodNs;
    afterTurn =
        engine -> {
          long cutNs = engine.cutNs(0);
          if (cutNs > 0 && cutNs % periodNs == 0) {
            engine
                .stepDigests()
                .since(program.rule(0), cutNs - periodNs)
                .ifPresent(digest -> digests.put(cutNs, digest));
            engine.stepDigests().start(program.rule(0), cutNs);
          }
        };
    whole();
    return digests;
  }

  /** Runs two engines that are cut at a position, and merges them before the last entry. */
  RacingShards mergedAt(long position) {
    List<Shard> halves =
        List.of(
            new Shard(PositionRange.ALL.below(position), 0),
            new Shard(PositionRange.ALL.from(position), 0));
    Shard whole = new Shard(PositionRange.ALL, log.size() - 1);
    List<byte[]> chunks = new ArrayList<>();
    for (Shard half : halves) {
      half.runTo(log.size() - 1, Long.MAX_VALUE);
      chunks.addAll(half.driver.snapshot());
      half.engine.close();
    }
    whole.driver.restore(chunks);
    whole.runTo(log.size(), Long.MAX_VALUE);
    finish(whole);
    return this;
  }

  /** Runs two engines that are cut in the middle of a rule's binding. */
  RacingShards cutInside(int rule, Binding binding) {
    PositionRange key = binding.range(program, program.rule(rule));
    long middle = key.first() + ((key.last() - key.first()) >>> 1);
    for (PositionRange half :
        List.of(PositionRange.ALL.below(middle), PositionRange.ALL.from(middle))) {
      Shard shard = new Shard(half, 0);
      shard.runTo(log.size(), Long.MAX_VALUE);
      finish(shard);
    }
    return this;
  }

  /** The violations that the late news takes back. */
  List<Verdict> withdrawn() {
    Withdrawer withdrawer = withdrawer();
    return verdicts.stream()
        .filter(verdict -> withdrawer.wantsLike(verdict) && !withdrawer.review(verdict).isEmpty())
        .toList();
  }

  /** What those withdrawals say. */
  List<String> reasonsOfWithdrawals() {
    return withdrawn().stream().map(each -> withdrawer().review(each).getLast().reason()).toList();
  }

  private Withdrawer withdrawer() {
    return new Withdrawer(program, PositionRange.ALL, lateNews, Lookups::couldSpare);
  }

  private void finish(Shard shard) {
    keptBindings += shard.engine.races().bindings();
    shard.engine.stats().stream()
        .filter(stats -> stats.opened() > 0)
        .filter(stats -> shard.engine.cutNs(stats.rule()) < program.rule(stats.rule()).untilNs())
        .forEach(stats -> ends.put(stats.rule(), List.of(stats.passed(), stats.failed())));
    Sieve sieve = shard.engine.sieve();
    for (int rule = 0; sieve != null && rule < program.rules().size(); rule++) {
      sievedSteps += sieve.taken(rule);
    }
    shard.engine.close();
  }

  private final class Shard {
    final PositionRange range;
    final Engine engine;
    private final EngineDriver driver;
    private final InboxFeed feed;
    private final @Nullable BusyRoom room;
    private int next;

    Shard(PositionRange range, int firstEntry) {
      this.range = range;
      this.driver =
          new EngineDriver(
              program,
              range,
              EngineDriver.sinkOf(verdicts::add, each -> resolutions.add(each.toJson())));
      this.engine = driver.engine;
      engine.gaps().onLateNews(lateNews::add);
      if (budget != null) {
        driver.limitMemory(budget);
      }
      engine.races().mayPostpone = mayPostpone;
      if (hasSieve) {
        engine.useSieve().limitPasses(isInterrupted ? 1 : Integer.MAX_VALUE);
      }
      this.feed = new InboxFeed(driver);
      this.room =
          backlog != null && hasSieve && backlog.nextBoolean()
              ? new BusyRoom(feed.inbox, backlog)
              : null;
      sources.forEach(name -> feed.addSource(name, Stamped.incarnationOf(name)));
      feed.inbox.onNotice(notice -> engine.apply(notice, new BitSet()));
      this.next = firstEntry;
    }

    void runTo(int entries, long stepNs) {
      while (next < entries) {
        log.get(next).events.forEach(this::route);
        long passedNs = next == 0 ? Long.MIN_VALUE : log.get(next - 1).frontierNs;
        notices.stream()
            .filter(news -> news.atNs() > passedNs && news.atNs() <= log.get(next).frontierNs)
            .forEach(feed.router::route);
        feed.deliver(next);
        long frontierNs = log.get(next++).frontierNs;
        if (backlog != null && next < entries && backlog.nextInt(8) > 0) {
          continue;
        }
        BitSet waiting = new BitSet();
        for (int rule = 0; next < log.size() && rule < program.rules().size(); rule++) {
          waiting.set(rule, waits.test(rule));
        }
        for (List<Long> cutsNs = List.of(); !cutsNs.equals(cutsNs()) || isBusy(waiting); ) {
          cutsNs = cutsNs();
          Optional.ofNullable(room).ifPresent(BusyRoom::change);
          engine.startTurn(stepsPerTurn, _ -> isInterrupted);
          feed.inbox.advance(
              new EngineSink(engine),
              rule -> waiting.get(rule) ? Engine.BEGINNING : stopNs(rule, frontierNs, stepNs),
              _ -> frontierNs);
          while (resumesInTurns && !engine.interrupted().isEmpty()) {
            engine.startTurn(stepsPerTurn, _ -> true);
            engine.interrupted().stream().forEach(engine::resume);
            afterTurn.accept(engine);
          }
          engine.startTurn(Integer.MAX_VALUE, _ -> false);
          engine.interrupted().stream().forEach(engine::resume);
          feed.inbox.release(engine::cutNs, Long.MAX_VALUE);
          afterTurn.accept(engine);
        }
      }
    }

    private boolean isBusy(BitSet waiting) {
      return feed.inbox.awaitsRoom()
          || IntStream.range(0, program.rules().size())
              .anyMatch(rule -> !waiting.get(rule) && engine.isBusy(rule));
    }

    private long stopNs(int rule, long frontierNs, long stepNs) {
      long cutNs = engine.cutNs(rule);
      if (stopPeriodNs > 0) {
        long periods = Math.max(cutNs, RandomCase.START_NS) / stopPeriodNs;
        return Math.min(frontierNs, (periods + 1) * stopPeriodNs);
      }
      if (backlog != null && cutNs < 0) {
        return Math.min(frontierNs, events.stream().mapToLong(Stamped::timeNs).min().orElseThrow());
      }
      return cutNs < 0 || frontierNs - cutNs < stepNs ? frontierNs : cutNs + stepNs;
    }

    private List<Long> cutsNs() {
      return IntStream.range(0, program.rules().size()).mapToObj(engine::cutNs).toList();
    }

    private void route(int sequence) {
      Stamped stamped = events.get(sequence);
      feed.router.setTiming(stamped.earlyNs(), stamped.lateNs(), stamped.tagNs());
      feed.router.setTagGiver(stamped.after().giver());
      long ownNs = refusedNs.getOrDefault(stamped, 0L);
      int flags = ownNs == 0 ? 0 : ownNs == stamped.timeNs() ? dropFlags : EventBlock.LATE;
      int number = stamped.event().source().startsWith(Stamped.AGAIN) ? sequence - 1 : sequence;
      feed.route(stamped.event(), number, flags, stamped.timeNs(), ownNs);
    }

    Shard restarted(PositionRange part) {
      Shard copy = new Shard(part, (int) Math.min(next, feed.inbox.lowestOffset(0)));
      copy.driver.restore(driver.snapshot(part));
      return copy;
    }
  }
}
