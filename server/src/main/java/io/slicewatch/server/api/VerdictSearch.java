package io.slicewatch.server.api;

import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.engine.Verdict;
import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.util.RawValue;

/**
 * One call's share of a search through the stored verdicts, newest first. The caller goes on from
 * where it stopped, so every verdict can be found, and no call takes long.
 *
 * <p>The log can only be read forwards, and an entry may hold no verdict or thousands. So the
 * search steps back by a window of entries, which it widens and narrows to fit its memory.
 */
final class VerdictSearch {
  private static final Duration PATIENCE = Duration.ofMillis(300);
  private static final List<String> KINDS =
      List.of("violation", "inconclusive", "suspect", "withdrawal");

  /** These are found only if they are asked for. */
  private static final List<String> OTHER_KINDS = List.of("open", "resolution", "acknowledgement");

  private static final int MAX_LIMIT = 500;

  /** Fewer would be found in IDs by chance. */
  private static final int LEAST_ID_CHARS = 8;

  private static final int PAGE_BYTES = 512 << 10;
  private static final int WINDOW_BYTES = 1 << 20;
  private static final int MAX_FOUND_CHARS = 256 << 10;
  private static final int MEMORY_BYTES = 3 << 20;

  /**
   * @param cursor one from which {@code GET /v1/verdicts} gives it in its first page
   */
  record Found(long cursor, RawValue verdict) {}

  /**
   * @param before what to ask for to go on, or null if nothing is left to search
   * @param end what to give as {@code after}, to search only what has been stored since
   */
  record Result(List<Found> found, @Nullable String before, long end) {}

  private record Match(int number, Verdict verdict) {}

  private final VerdictLog log;
  private final OpenViolations open;
  private final Call call;
  private final VerdictFilter filter;
  private final List<String> kinds;
  private final String text;
  private final String squeezedText;

  /** The same text as {@code name=value} pairs, which a binding must have exactly. */
  private final List<String> keys;

  private final @Nullable Long laterThanNs;
  private final int limit;
  private final List<Found> found = new ArrayList<>();
  private long foundChars;
  private long after;

  // What is left is the entries below this offset, and of the last only so many verdicts.
  private long before = Long.MAX_VALUE;
  private int verdictsOfLast = Integer.MAX_VALUE;

  VerdictSearch(VerdictLog log, OpenViolations open, Call call) {
    this.open = open;
    this.log = log;
    this.call = call;
    this.filter = VerdictFilter.of(call);
    String kind = call.parameter("verdict");
    this.kinds = kind == null ? KINDS : List.of(kind.split(",", -1));
    String given = Objects.requireNonNullElse(call.parameter("text"), "").strip();
    this.text = lower(given);
    this.squeezedText = squeezed(given);
    this.keys = given.contains("=") ? List.of(given.split(",? +(?=\\w+=)", -1)) : List.of();
    this.laterThanNs = AnswerText.timeOf(call, "later_than");
    this.limit = (int) Math.max(1, call.number("limit", 100, MAX_LIMIT));
    this.after = call.number("after", 0, Long.MAX_VALUE);
    if (!kinds.stream().allMatch(each -> KINDS.contains(each) || OTHER_KINDS.contains(each))) {
      throw HttpFailure.badRequest(
          "verdict must be violation, inconclusive, suspect, withdrawal, open, resolution or acknowledgement");
    }
    String position = call.parameter("before");
    if (position != null) {
      if (!position.matches("[0-9]{1,18}(\\.[0-9]{1,9})?")) {
        throw HttpFailure.badRequest("before must be a cursor, or what the last answer gave");
      }
      String[] parts = position.split("\\.", -1);
      before = Long.parseLong(parts[0]);
      verdictsOfLast = parts.length > 1 ? Integer.parseInt(parts[1]) : Integer.MAX_VALUE;
    }
  }

  Answer run() {
    long end = log.read(Read.peek(Long.MAX_VALUE, 0)).end();
    if (kinds.contains("open")) {
      open.catchUp();
    }
    before = Math.min(before, end);
    after = laterThanNs == null ? after : Math.max(after, log.firstSince(laterThanNs + 1));
    after = Math.max(after, filter.firstCursor(log));
    call.reserve(before > after ? MEMORY_BYTES : 0);
    long untilNanos = System.nanoTime() + PATIENCE.toNanos();
    long startedAt = before;
    long window = 4;
    while (before > after
        && !isFull()
        && (before == startedAt || System.nanoTime() - untilNanos < 0)) {
      long start = Math.max(after, before - window);
      NavigableMap<Long, byte[]> batches = new TreeMap<>();
      long reached = readWindow(start, batches);
      if (reached < before) {
        window = Math.max(1, Math.min(window / 2, reached - start));
      } else {
        searchBackTo(start, batches);
        window *=
            batches.values().stream().mapToLong(one -> one.length).sum() < WINDOW_BYTES / 4 ? 2 : 1;
      }
    }
    String position = before + (verdictsOfLast == Integer.MAX_VALUE ? "" : "." + verdictsOfLast);
    return Answer.json(new Result(found, before > after ? position : null, end));
  }

  /** Reads from an offset towards {@link #before} while there is room, and tells how far it got. */
  private long readWindow(long start, Map<Long, byte[]> batches) {
    long cursor = start;
    for (long bytes = 0; cursor < before && bytes < WINDOW_BYTES; ) {
      Page page = log.read(Read.inOrder(cursor, PAGE_BYTES, 0));
      if (page.next() <= cursor) {
        throw HttpFailure.unavailable("the verdict log is moving to another node");
      }
      after = page.from() > cursor ? Math.max(after, page.from()) : after;
      for (int i = 0; i < page.batches().size() && page.offsets().get(i) < before; i++) {
        batches.put(page.offsets().get(i), page.batches().get(i));
        bytes += page.batches().get(i).length;
      }
      cursor = page.next();
    }
    return cursor;
  }

  private void searchBackTo(long start, NavigableMap<Long, byte[]> batches) {
    for (Map.Entry<Long, byte[]> batch : batches.descendingMap().entrySet()) {
      long offset = batch.getKey();
      int verdicts = offset == before - 1 ? verdictsOfLast : Integer.MAX_VALUE;
      for (Match match : lastMatches(batch.getValue(), verdicts).reversed()) {
        String json = match.verdict.toJson();
        found.add(new Found(offset, new RawValue(json)));
        foundChars += json.length();
        if (isFull()) {
          before = offset + 1;
          verdictsOfLast = match.number;
          return;
        }
      }
    }
    before = start;
    verdictsOfLast = Integer.MAX_VALUE;
  }

  private ArrayDeque<Match> lastMatches(byte[] bytes, int verdicts) {
    ArrayDeque<Match> matches = new ArrayDeque<>();
    VerdictBatch batch = VerdictBatch.withEndings(bytes);
    for (int number = 0; number < verdicts && batch.next(); number++) {
      if ((laterThanNs == null || batch.timeNs() > laterThanNs)
          && filter.takesTime(batch.timeNs())
          && isWanted(batch)) {
        Verdict verdict = batch.verdict();
        if (text.isEmpty() || hasKeys(verdict) || showsKeys(verdict) || hasText(verdict)) {
          matches.add(new Match(number, verdict));
        }
        if (matches.size() > limit) {
          matches.remove();
        }
      }
    }
    return matches;
  }

  private boolean isWanted(VerdictBatch batch) {
    Verdict verdict = batch.model();
    return filter.takesRule(verdict.rule().name())
        && (kinds.contains(verdict.kind().word())
            || (kinds.contains("open") && open.test(batch))
            || (verdict.suspect() && kinds.contains("suspect"))
            || (verdict.withdraws() != null && kinds.contains("withdrawal")));
  }

  private boolean hasKeys(Verdict verdict) {
    return !keys.isEmpty()
        && verdict.binding().entrySet().stream()
            .map(key -> key.getKey() + "=" + key.getValue())
            .toList()
            .containsAll(keys);
  }

  /** The console shows a key as its name and then its value, and a copy has no blank between. */
  private boolean showsKeys(Verdict verdict) {
    List<String> shown =
        verdict.binding().entrySet().stream()
            .map(key -> squeezed(key.getKey() + key.getValue()))
            .toList();
    return shown.contains(squeezedText) || String.join("", shown).equals(squeezedText);
  }

  private static String squeezed(String words) {
    return lower(words).replace(" ", "");
  }

  private boolean hasText(Verdict verdict) {
    Verdict.Rule broken = verdict.rule();
    Verdict.Acknowledgement given = verdict.acknowledgement();
    if (text.length() >= LEAST_ID_CHARS
        && Stream.of(verdict.id(), verdict.withdraws(), given != null ? given.violation() : null)
            .anyMatch(id -> id != null && id.toString().contains(text))) {
      return true;
    }
    return Stream.concat(
            verdict.binding().values().stream(),
            Stream.of(
                given != null ? given.by() + " " + given.note() : "",
                verdict.message(),
                verdict.reason(),
                broken.name(),
                broken.owner(),
                broken.severity()))
        .anyMatch(words -> lower(words).contains(text));
  }

  private boolean isFull() {
    return found.size() >= limit || foundChars >= MAX_FOUND_CHARS;
  }

  private static String lower(String words) {
    return words.toLowerCase(Locale.ROOT);
  }
}
