package io.slicewatch.faultcheck.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * One line of a history. Times in {@code Ns} are the cluster's, and times in {@code Ms} are the
 * recorder's wall clock, both since 1970.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "is")
public sealed interface Entry {
  /**
   * The clients start. Every key and source of the run starts with {@code run}.
   *
   * @param shared whether earlier runs may have left timers that still fire
   */
  record Began(int version, String run, long atMs, long timeNs, boolean shared) implements Entry {
    /** Converts a stretch of the recorder's wall clock. */
    public TimeSpan inClusterTime(long fromMs, long untilMs) {
      return new TimeSpan(
              (fromMs - atMs) * Timestamps.MILLISECOND, (untilMs - atMs) * Timestamps.MILLISECOND)
          .plus(timeNs);
    }
  }

  /** The last line: the clients have finished, or have given up. */
  record Ended(long atMs) implements Entry {}

  /**
   * An event. Two kinds are too many to list: ticks, for which a probe's {@code n} says how many
   * went before it, and holds that were captured within a second with nothing lost.
   *
   * @param time its effective time
   * @param lost whether it was dropped, in a rehearsal or by a full buffer
   * @param source its emitter, or nothing where the check has no use for it
   * @param tag its causal tag, or 0. The tag that it gave its effects is the end of its time
   */
  record Sent(
      String type,
      String account,
      String key,
      long n,
      TimeSpan time,
      boolean lost,
      String source,
      long tag)
      implements Entry {
    public Sent(String type, String account, String key, long n, TimeSpan time, boolean lost) {
      this(type, account, key, n, time, lost, "", 0);
    }
  }

  /** The greatest error that the recorder's emitters gave for their clock since the last entry. */
  record ClockError(long timeNs, long errorNs) implements Entry {}

  /** The cluster's time, within its bound, at a moment on the recorder's monotonic clock. */
  record Clocked(TimeSpan own, TimeSpan cluster) implements Entry {
    /** How far the cluster's time may have been ahead of that clock. */
    public TimeSpan offset() {
      return new TimeSpan(
          cluster.earliestNs() - own.latestNs(), cluster.latestNs() - own.earliestNs());
    }
  }

  /** What an emitter had been given by {@code sentMs} was answered for by {@code atMs}. */
  record Acknowledged(String source, long sentMs, long atMs) implements Entry {}

  /** An event that was posted without a time was stamped within this span. */
  record Arrived(String type, String key, TimeSpan time) implements Entry {}

  /** A full buffer dropped events in this stretch, and kept the keys of the first few only. */
  record Overflowed(TimeSpan stretch) implements Entry {}

  /**
   * A source was lost for good, and the operator retired it.
   *
   * @param stretch from its last promise until it was no longer listed
   * @param dismissed whether the operator dismissed its gap too
   */
  record Vanished(TimeSpan stretch, boolean dismissed) implements Entry {}

  /** An item in the warehouse's log, which was scanned so long after, or for the greatest never. */
  record Boxed(String item, long waitedNs) implements Entry {}

  /** The warehouse's agent was killed, and its successor was ready so long after. */
  record AgentAway(long forMs) implements Entry {}

  /** Slack accepted a message of so many violations, which names some items. */
  record Chatted(long count, List<String> items) implements Entry {}

  /** PagerDuty accepted an event, which stands for so many verdicts, and names some items. */
  record Paged(String action, String key, long count, List<String> items) implements Entry {}

  /** An open source was listed on another lane than before. */
  record Moved(String source, int fromLane, int toLane) implements Entry {}

  /** An emitter's last figures, beside the count of its {@code emit} calls that were buffered. */
  record Closed(String source, long buffered, long accepted, long refused, String delivery)
      implements Entry {}

  /**
   * One try at posting numbered events.
   *
   * @param status 0 if there was no answer
   * @param again whether the same request had been answered with 200 before
   */
  record Posted(
      long sentMs,
      long atMs,
      int events,
      boolean again,
      int status,
      boolean retryAfter,
      String body)
      implements Entry {}

  /** The straggler sent nothing for this stretch, on purpose. */
  record Stalled(long fromNs, long untilNs, boolean pastSourceWait) implements Entry {}

  /** The rules were edited, after a bad file had got {@code badFileStatus}. */
  record RulesEdited(long effectiveNs, int badFileStatus) implements Entry {}

  /** A rule was edited without {@code --fresh}. */
  record RuleRevised(long effectiveNs) implements Entry {}

  /** A rule's message was edited for this time in a row. */
  record Reworded(int wording, TimeSpan effective) implements Entry {}

  /** A question got this answer. */
  record Asked(Question question, String answer) implements Entry {}

  /** The JSON of a verdict. Readers' entries give its number, since most get the same text. */
  record Line(int number, String json) implements Entry {}

  /** A follower got a verdict. */
  record Seen(String follower, long atMs, long timeNs, int line) implements Entry {
    /** The one follower that lets alerts pass a storm. All others keep the log's order. */
    public static final String AHEAD = "alerts --follow, ahead";
  }

  /**
   * A node said where the verdict log ends, when some follower had already reached {@code read}.
   */
  record LogEnd(String node, long atMs, long read, long end) implements Entry {}

  /** A webhook took a notification of these verdicts. */
  record Notified(List<String> ids) implements Entry {
    /** The rules of the owner that the webhook asks for. */
    public static final List<String> RULES = List.of("counts_restarts", "alarmed");
  }

  /** It took one of these suspects, under their own topic. */
  record NotifiedOfSuspects(List<String> ids) implements Entry {}

  /** A whole list of the verdicts, read after everything else. */
  record Listed(String reader, List<Integer> lines) implements Entry {}

  /** Harm was done to the cluster. With {@code alone}, at most one node ran for all that time. */
  record Fault(String what, long fromMs, long untilMs, boolean alone) implements Entry {}

  /** For this long there was just one fault, of a kind through which alerts go on. */
  record Survivable(String what, long fromMs, long untilMs) implements Entry {
    /** Alerts that wait for longer have stopped, however slow the machine. */
    public static final long PATIENCE_MS = 20_000;
  }

  /** The clients could not reach some nodes, which the cluster may have had no way to know. */
  record ClientsCutOff(long fromMs, long untilMs) implements Entry {}

  /** A node's monotonic clock stood still, so it cannot tell when the posts in it came. */
  record Suspended(long fromMs, long untilMs) implements Entry {}

  /**
   * What a status said of a rule that waits for no slow client.
   *
   * @param explained whether it also said that the cluster waits for something
   */
  record Lagged(long atMs, long lagMs, boolean explained) implements Entry {}

  /** What one node said of itself, in {@code /metrics}. */
  record Digests(String node, long atMs, long mismatches) implements Entry {}

  /** Something did not finish, or stopped, although no fault was left to explain it. */
  record Stuck(String what) implements Entry {}
}
