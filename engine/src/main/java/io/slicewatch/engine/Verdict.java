package io.slicewatch.engine;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What the engine concluded about one binding of one rule.
 *
 * @param binding parameter names and key values in the rule's order; empty for a whole rule
 * @param timeNs the effective time of the failing event, or the deadline
 * @param decidedNs the event time up to which it allows for all input. This is later than {@code
 *     timeNs} if a gap held it back, and earlier if a scout reported it
 * @param reason why an inconclusive verdict is so; for a violation, empty or {@link
 *     Verdicts#PERHAPS_EARLIER}
 * @param gaps the gaps that an inconclusive verdict hangs on
 * @param suspect whether the slice would have failed with {@code message}, but for a gap or a race
 * @param withdraws the violation that this verdict takes back, if any
 * @param lostEvents the size of the mass loss that this verdict stands for, or 0
 * @param acknowledgement null unless that is its kind
 * @param sequence for a violation or a resolution that an event causes in a rule which resolves,
 *     that event's place among those of its source's name. Otherwise null
 * @param lateNs for a violation, how long after {@code timeNs} it may truly have happened, or
 *     {@link #NO_BOUND} if that is not known. Only withdrawals read it
 */
public record Verdict(
    VerdictId id,
    Kind kind,
    Rule rule,
    Map<String, String> binding,
    long timeNs,
    long decidedNs,
    String message,
    List<Evidence> evidence,
    String reason,
    List<Gap> gaps,
    boolean suspect,
    @Nullable VerdictId withdraws,
    long lostEvents,
    @Nullable Acknowledgement acknowledgement,
    @Nullable Sequence sequence,
    long lateNs) {
  public static final long NO_BOUND = -1;

  /** Makes one that is no acknowledgement. */
  public Verdict(
      VerdictId id,
      Kind kind,
      Rule rule,
      Map<String, String> binding,
      long timeNs,
      long decidedNs,
      String message,
      List<Evidence> evidence,
      String reason,
      List<Gap> gaps,
      boolean suspect,
      @Nullable VerdictId withdraws,
      long lostEvents) {
    this(
        id,
        kind,
        rule,
        binding,
        timeNs,
        decidedNs,
        message,
        evidence,
        reason,
        gaps,
        suspect,
        withdraws,
        lostEvents,
        null,
        null,
        NO_BOUND);
  }

  /** Makes a verdict that is no suspect, withdrawal or report of mass loss. */
  public Verdict(
      VerdictId id,
      Kind kind,
      Rule rule,
      Map<String, String> binding,
      long timeNs,
      long decidedNs,
      String message,
      List<Evidence> evidence,
      String reason,
      List<Gap> gaps) {
    this(
        id, kind, rule, binding, timeNs, decidedNs, message, evidence, reason, gaps, false, null,
        0);
  }

  /**
   * Whether the rule is known to be broken. The last two are <em>endings</em>. They judge nothing,
   * and reach only the readers that ask for them.
   */
  public enum Kind {
    VIOLATION,
    INCONCLUSIVE,
    /** A line has said {@code resolve}. That ends its binding's violations at earlier steps. */
    RESOLUTION,
    /** It has its violation's time. */
    ACKNOWLEDGEMENT;

    private final String word = name().toLowerCase(Locale.ROOT);

    public String word() {
      return word;
    }
  }

  /** An event's source among those of one name, and its number there. */
  public record Sequence(long incarnation, long number) {
    /** As the trace has events of one time and name. */
    boolean isBefore(Sequence other) {
      return incarnation != other.incarnation
          ? incarnation < other.incarnation
          : number < other.number;
    }
  }

  /** A person's word that a violation needs no more attention. {@code by} may be empty. */
  public record Acknowledgement(VerdictId violation, long atNs, String by, String note) {}

  /**
   * The version of the rule that judged. Texts that the rule does not give are empty.
   *
   * @param shadow whether its verdicts are stored but page nobody
   * @param oldText whether an edit had replaced this version by the time of the verdict
   */
  public record Rule(
      String name,
      long version,
      String owner,
      String severity,
      String runbook,
      boolean shadow,
      boolean oldText) {
    /** Describes a version that is in force. */
    public Rule(
        String name, long version, String owner, String severity, String runbook, boolean shadow) {
      this(name, version, owner, severity, runbook, shadow, false);
    }
  }

  /**
   * A stretch in which events may be missing.
   *
   * @param id the name by which an operator dismisses it
   * @param untilNs its end, or {@link #OPEN}
   * @param cause why events are missing
   */
  public record Gap(String id, String source, long fromNs, long untilNs, String cause) {
    /** The end of a gap that has none yet. */
    public static final long OPEN = Long.MAX_VALUE;
  }

  public boolean isEnding() {
    return kind == Kind.RESOLUTION || kind == Kind.ACKNOWLEDGEMENT;
  }

  /** Whether this is an ending of a violation. */
  public boolean ends(Verdict violation) {
    return acknowledgement != null
        ? acknowledgement.violation.equals(violation.id)
        : kind == Kind.RESOLUTION
            && rule.name.equals(violation.rule.name)
            && binding.equals(violation.binding)
            && StepOrder.of(violation).isBefore(StepOrder.of(this));
  }

  public Verdict withoutEvidence() {
    return new Verdict(
        id,
        kind,
        rule,
        binding,
        timeNs,
        decidedNs,
        message,
        List.of(),
        reason,
        gaps,
        suspect,
        withdraws,
        lostEvents,
        acknowledgement,
        sequence,
        lateNs);
  }

  public Verdict withSequence(@Nullable Sequence number) {
    return with(number, lateNs);
  }

  /** Widens the bound, if this has one, so that it reaches a time. */
  public Verdict perhapsAsLateAs(long latestNs) {
    return happenedBefore(latestNs) ? with(sequence, latestNs - timeNs) : this;
  }

  /** Whether its bound proves that it truly happened before a time. */
  public boolean happenedBefore(long otherNs) {
    return lateNs != NO_BOUND && Times.plus(timeNs, lateNs) < otherNs;
  }

  private Verdict with(@Nullable Sequence number, long boundNs) {
    return Objects.equals(number, sequence) && boundNs == lateNs
        ? this
        : new Verdict(
            id,
            kind,
            rule,
            binding,
            timeNs,
            decidedNs,
            message,
            evidence,
            reason,
            gaps,
            suspect,
            withdraws,
            lostEvents,
            acknowledgement,
            number,
            boundNs);
  }

  public boolean isViolation() {
    return kind == Kind.VIOLATION;
  }

  /**
   * Whether it tells of a gap, and not of a step. A rule {@code per all} has the empty binding in
   * both.
   */
  public boolean isAboutWholeRule() {
    return binding.isEmpty()
        && !isViolation()
        && !suspect
        && withdraws == null
        && !reason.startsWith(Verdicts.OVERFLOW + ":");
  }

  public Verdict decidedAt(long otherNs) {
    return new Verdict(
        id,
        kind,
        rule,
        binding,
        timeNs,
        otherNs,
        message,
        evidence,
        reason,
        gaps,
        suspect,
        withdraws,
        lostEvents,
        acknowledgement,
        sequence,
        lateNs);
  }

  /** The same violation, told in other words. */
  public Verdict reworded(String newMessage, List<Evidence> steps, String why) {
    return new Verdict(id, kind, rule, binding, timeNs, decidedNs, newMessage, steps, why, gaps)
        .with(sequence, lateNs);
  }

  /** An inconclusive verdict about the same step. */
  public Verdict doubted(VerdictId newId, String why, List<Gap> blamed, boolean isSuspect) {
    return new Verdict(
        newId,
        Kind.INCONCLUSIVE,
        rule,
        binding,
        timeNs,
        decidedNs,
        message,
        evidence,
        why,
        blamed,
        isSuspect,
        null,
        0);
  }

  /** Returns the verdict as one line of JSON, without a line break. */
  public String toJson() {
    return VerdictJson.toJson(this);
  }

  /** Returns the compact form that is stored and sent. See {@link VerdictCodec}. */
  public byte[] toBytes() {
    return VerdictCodec.encode(this);
  }

  /** Reads what {@link #toBytes} wrote. */
  public static Verdict fromBytes(byte[] bytes) {
    return VerdictCodec.decode(new ByteReader(bytes, 0, bytes.length));
  }
}
