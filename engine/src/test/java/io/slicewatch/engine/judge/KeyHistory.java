package io.slicewatch.engine.judge;

import static io.slicewatch.engine.judge.Machine.DEADLINE;

import io.slicewatch.engine.Times;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * One judge of races, drops and gaps: a function of a rule, what is remembered of one binding, and
 * the gaps. It is asked only when a step fails.
 *
 * <p>What is remembered is a {@link Summary} of the older steps, and the newer steps themselves.
 * Adding a step is an append. {@link #fold} moves steps into the summary, and no verdict depends on
 * when it is called. A failure is a violation if every history has one that no earlier violation
 * stands for: by this step or one that races with it, or earlier if an event is missing.
 *
 * <p>The engine does not use it. journal/one-judge.md has its figures, and what a switch would
 * take.
 */
public final class KeyHistory {
  /** A violation, and the time by which every history has had a failure for it. */
  private record Reported(FailedStep step, long failedByNs) {}

  private final Machine machine;
  private final List<WindowEntries> windows;
  private final Summary summary;

  /** The events from number {@link #dropped} on, in the trace's order. */
  private final List<Fact> events = new ArrayList<>();

  private long dropped;

  /** The violations that the summary has yet to reach, in order. */
  private final List<Reported> reported = new ArrayList<>();

  private long mostEarlyNs;
  private long judgingMoves;

  /** Starts from what a binding may be, with empty windows. */
  public KeyHistory(Outlook start) {
    this.machine = start.machine;
    this.windows =
        machine.rule.windows().stream().map(each -> new WindowEntries(machine, each)).toList();
    this.summary = new Summary(machine, windows, start.possibilities);
  }

  /** Adds the next event of the trace. */
  public void add(Fact event) {
    for (WindowEntries window : windows) {
      window.add(dropped + events.size(), event);
    }
    events.add(event);
    mostEarlyNs = Math.max(mostEarlyNs, event.stampNs() - event.time().low());
  }

  /**
   * Moves steps into the summary. Every event, gap and failed step that may have come before a time
   * must have been given.
   */
  public void fold(List<Unknown> gaps, long beforeNs) {
    reported.subList(0, advance(summary, 0, gaps, beforeNs)).clear();
    events.subList(0, summary.hasGivenUp ? events.size() : (int) (summary.first - dropped)).clear();
    dropped = summary.first;
    long nowNs =
        possibilities().stream().mapToLong(Possibility::nowNs).min().orElse(Long.MIN_VALUE);
    windows.forEach(window -> window.forgetBefore(nowNs));
  }

  /** Returns how many of the violations it has reached, given how many it had. */
  private int advance(Summary moved, int reached, List<Unknown> gaps, long beforeNs) {
    int now = reached;
    do {
      now = report(moved, now, moved.eventsTaken());
    } while (!moved.hasGivenUp && moved.advance(eventsOf(moved), mostEarlyNs, gaps, beforeNs));
    return now;
  }

  private int report(Summary moved, int reached, long eventsTaken) {
    int now = reached;
    for (; now < reported.size() && reported.get(now).step.events() <= eventsTaken; now++) {
      moved.report(reported.get(now).step, reported.get(now).failedByNs);
    }
    return now;
  }

  private List<Fact> eventsOf(Summary moved) {
    return events.subList((int) (moved.first - dropped), events.size());
  }

  /**
   * Tells whether the next failed step is a violation, and remembers that. Every event that races
   * with it, or with one of those, must have been given.
   */
  public boolean judge(FailedStep step, List<Unknown> gaps) {
    Summary search = summary.copy();
    int reached = advance(search, 0, gaps, step.time().low());
    boolean isViolation = false;
    if (!search.hasGivenUp) {
      Trial trial = new Trial(step, search, reached, gaps);
      isViolation = trial.failsInEveryHistory();
      if (isViolation) {
        reported.add(new Reported(step, trial.lastNs));
      }
    }
    judgingMoves += search.moves;
    return isViolation;
  }

  /** Follows each history until it has had a failed step and all that race with it. */
  private final class Trial {
    private final FailedStep step;
    private final Summary search;
    private final List<Unknown> gaps;
    private final long from;

    /** By number less {@link #from}, the events that are not known to follow the step. */
    private final BitSet needed = new BitSet();

    /** Each of those, and each timer that races with the step, has come by this time. */
    private final long lastNs;

    private int reached;

    Trial(FailedStep step, Summary search, int reached, List<Unknown> gaps) {
      this.step = step;
      this.search = search;
      this.reached = reached;
      this.gaps = gaps;
      this.from = search.first;
      long highNs = step.time().high();
      long byNs = Times.plus(highNs, highNs - step.time().low());
      for (long number = from; number < dropped + events.size(); number++) {
        Fact event = event(number);
        if (number >= step.events() && event.stampNs() - mostEarlyNs > highNs) {
          break;
        } else if (number < step.events()
            || (step.isDeadline()
                ? event.time().low() <= highNs
                : !event(step.events() - 1).precedes(event))) {
          needed.set((int) (number - from));
          byNs = Math.max(byNs, event.time().high());
        }
      }
      this.lastNs = byNs;
    }

    private Fact event(long number) {
      return events.get((int) (number - dropped));
    }

    boolean failsInEveryHistory() {
      while (!search.hasGivenUp) {
        reached = report(search, reached, search.eventsTaken());
        Map<Long, List<Possibility>> unfinished = new TreeMap<>();
        for (Map.Entry<Long, List<Possibility>> group : search.byTaken.entrySet()) {
          if (!hasAllNeeded(group.getKey())) {
            unfinished.put(group.getKey(), group.getValue());
          } else if (!allFail(group.getKey(), group.getValue())) {
            return false;
          }
        }
        if (unfinished.isEmpty()) {
          return true;
        }
        search.byTaken = unfinished;
        int offset = (int) (search.first - from);
        if (!search.tryNext(eventsOf(search), mostEarlyNs, gaps, i -> needed.get(offset + i))) {
          return failsInCrowd();
        }
      }
      return false;
    }

    private boolean hasAllNeeded(long taken) {
      int offset = (int) (search.first - from);
      for (int i = needed.nextSetBit(offset); i >= 0; i = needed.nextSetBit(i + 1)) {
        if (i - offset >= Long.SIZE || (taken >>> (i - offset) & 1) == 0) {
          return false;
        }
      }
      return true;
    }

    private boolean failsInCrowd() {
      long own = step.isDeadline() ? -1 : step.events() - 1;
      long number = search.first;
      for (;
          number < dropped + events.size() && event(number).stampNs() - mostEarlyNs <= lastNs;
          number++) {
        if (number != own && event(number).time().low() <= lastNs) {
          search.crowd(number, event(number));
        }
      }
      search.takeLast(own, own < 0 ? null : event(own), gaps);
      search.first = number;
      return !search.hasGivenUp && allFail(0, search.byTaken.getOrDefault(0L, List.of()));
    }

    private boolean allFail(long taken, List<Possibility> some) {
      long nextNs = Long.MAX_VALUE;
      List<Fact> rest = eventsOf(search);
      for (int i = 0;
          i < rest.size() && rest.get(i).stampNs() - mostEarlyNs <= Math.min(lastNs, nextNs);
          i++) {
        boolean isTaken = i < Long.SIZE && (taken >>> i & 1) != 0;
        nextNs = isTaken ? nextNs : Math.min(nextNs, rest.get(i).time().low());
      }
      long waitsUntilNs = nextNs;
      int owed = reported.size() - reached;
      Moves moves = search.moves(taken, gaps);
      List<Possibility> ends =
          moves.until(some, new Range(Math.min(nextNs, step.time().high()), Times.plus(lastNs, 1)));
      search.moves += moves.count;
      return !moves.hasGivenUp()
          && ends.stream()
              .allMatch(
                  each -> each.creditAt(step.time().low()) > owed || mustFire(each, waitsUntilNs));
    }

    /**
     * Whether a timer that does not follow the step fires before any other known event can come.
     */
    private boolean mustFire(Possibility each, long nextNs) {
      for (int at = DEADLINE; at < each.words().length; at += machine.instanceWords) {
        Range due = Range.at(each.words(), at);
        if (due.low() <= step.time().high() && due.high() <= lastNs && due.high() < nextNs) {
          return true;
        }
      }
      return false;
    }
  }

  /** What the binding may be at a time by which all its events so far had come. */
  public Outlook at(List<Unknown> gaps, long timeNs) {
    Summary moved = summary.copy();
    advance(moved, 0, gaps, Long.MAX_VALUE);
    Moves moves = moved.moves(0, gaps);
    List<Possibility> reached =
        moves.until(moved.byTaken.getOrDefault(0L, List.of()), Range.of(timeNs));
    if (moved.hasGivenUp || moves.hasGivenUp()) {
      throw new IllegalStateException("the binding may be anything");
    }
    return Outlook.of(machine, reached, timeNs);
  }

  /** About how many bytes a store would take for the summary. */
  public int summaryBytes() {
    return possibilities().stream().mapToInt(each -> each.bytes(machine)).sum();
  }

  private List<Possibility> possibilities() {
    return summary.byTaken.values().stream().flatMap(List::stream).toList();
  }

  /** How many moves folding and judging have made. */
  public long moves() {
    return summary.moves + judgingMoves;
  }

  public boolean hasGivenUp() {
    return summary.hasGivenUp;
  }
}
