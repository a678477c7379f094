package io.slicewatch.feeds.logs;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.feeds.logs.FileMark.Times;
import io.slicewatch.feeds.logs.FileMark.Trait;
import io.slicewatch.feeds.logs.LogLines.Kind;
import io.slicewatch.feeds.logs.LogLines.Line;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.relay.RelayBatch.Cause;
import io.slicewatch.traces.relay.RelayBatch.Loss;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/**
 * Where an agent with no marks starts: at the ends that the files had when it first saw them. It is
 * saved before the cluster is asked, which may be down.
 *
 * <p>A gap in judged time withdraws violations, so the files' past is one only for the types and
 * times of lines that were found there. What was not looked at is a gap at the start itself, which
 * casts doubt only on what follows.
 *
 * @param settings those that it was made with, as text
 * @param fromNanos when the ends were taken, on the monotonic clock, until {@code untilNanos}
 * @param past the times of the events before the ends, by their types as they are spelt
 * @param hasMore whether there may be other events before the ends
 */
record TailOrigin(
    String settings,
    long fromNanos,
    long untilNanos,
    TailMarks marks,
    Map<String, Times> past,
    boolean hasMore) {
  /** Rules do not wait for the files until so much has been looked at. */
  private static final long MOST_SEARCHED_BYTES = 32 << 20;

  private static final int MOST_SPELLINGS = 500;
  private static final int LONGEST_SPELLING_CHARS = 200;

  static TailOrigin take(WatchedFiles watched, TailSettings settings, LongSupplier nanoTime)
      throws IOException {
    long fromNanos = nanoTime.getAsLong();
    watched.look();
    long untilNanos = nanoTime.getAsLong();
    LogSurvey survey = new LogSurvey(new Declarations(List.of(), settings.layout()));
    Search search = new Search(survey);
    search.hasMore = !watched.archives().isEmpty();
    List<FileMark> marks = new ArrayList<>();
    for (WatchedFile each :
        watched.all().stream()
            .sorted(Comparator.comparingLong(file -> -file.modifiedNs))
            .toList()) {
      LogFile file = new LogFile(each);
      try {
        file.offset = LogSurvey.endOfLines(each, each.size);
        survey.complete(file, each);
        if (!settings.isFresh()) {
          search.through(each, file.offset);
        }
      } catch (IOException unreadable) {
        file.offset = each.size;
        file.set(Trait.UNSURVEYED, true);
        search.hasMore |= each.size > 0;
      }
      file.set(Trait.FINISHED, each.hasEnded(untilNanos) && !each.isDeleted);
      if (file.is(Trait.FINISHED)) {
        each.close();
      }
      marks.add(file.mark());
    }
    return new TailOrigin(
        settings.toString(),
        fromNanos,
        untilNanos,
        new TailMarks(marks, List.of(), null, Archives.sightingsOf(watched.archives()), Map.of()),
        search.past,
        search.hasMore && !settings.isFresh());
  }

  /** The same, with events before it that nobody has looked at. */
  TailOrigin withMore() {
    return new TailOrigin(settings, fromNanos, untilNanos, marks, past, true);
  }

  /** The gaps for the past, given the cluster's times between which the ends were taken. */
  List<Loss> losses(TailSettings given, long fromNs, long untilNs) {
    long earlyNs = given.timeError().toNanos();
    long lateNs = earlyNs + (given.hasWholeSeconds() ? SECONDS.toNanos(1) : 0);
    List<Loss> losses = new ArrayList<>();
    past.forEach((spelling, times) -> {
      long lastNs = Math.clamp(times.newestNs(), 1, untilNs) + lateNs;
      long firstNs = Math.clamp(times.oldestNs(), earlyNs + 1, untilNs) - earlyNs;
      losses.add(new Loss(Cause.LATE, firstNs, lastNs, spelling));
    });
    if (hasMore) {
      losses.add(new Loss(Cause.LATE, fromNs, untilNs + earlyNs));
    }
    return losses;
  }

  private static final class Search {
    final LogSurvey survey;
    final Map<String, Times> past = new TreeMap<>();
    boolean hasMore;
    long leftBytes = MOST_SEARCHED_BYTES;

    Search(LogSurvey survey) {
      this.survey = survey;
    }

    /** Looks at a file's last lines, for as long as the budget lasts, and at its first. */
    void through(WatchedFile file, long end) throws IOException {
      long from = Math.max(0, end - Math.clamp(leftBytes / 4, LogSurvey.WINDOW_BYTES, 8 << 20));
      leftBytes -= end - from;
      note(survey.linesOf(file, from, end));
      if (from > 0) {
        hasMore = true;
        note(survey.linesOf(file, 0, Math.min(from, LogSurvey.WINDOW_BYTES)));
      }
    }

    private void note(LogLines some) {
      for (Line line : some.lines) {
        String spelling = line.kind() == Kind.EVENT ? some.spellingOf(line) : null;
        if (spelling != null
            && spelling.length() <= LONGEST_SPELLING_CHARS
            && (past.size() < MOST_SPELLINGS || past.containsKey(spelling))) {
          past.compute(spelling, (_, times) -> Times.join(times, line.timeNs()));
        } else {
          hasMore = true;
        }
      }
    }
  }
}
