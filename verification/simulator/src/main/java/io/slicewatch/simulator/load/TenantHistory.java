package io.slicewatch.simulator.load;

import io.slicewatch.wire.Protocol;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one tenant's clients did, and what was done to them. It holds nothing that a node said. */
public final class TenantHistory {
  private static final long MOST_CLOCK_ERROR_NS = 100_000_000;

  /**
   * A fault that may make a gap whose keys are unknown.
   *
   * @param after an event of that client that was answered for before the fault, if there is one
   * @param bornNs the true time at which the client started
   * @param reachNs how far the gap may reach back, since a clock's error counts both ways
   */
  public record PossibleGap(
      Set<String> types, @Nullable Emission after, long bornNs, Cause cause, long reachNs) {}

  /** Why there may be a gap. */
  public enum Cause {
    /** The source returns, so violations are held back for a while only. */
    SILENCE,
    /** The source dies with nothing unsent, and an operator dismisses the gap. */
    EMPTY_DEATH,
    /** What the gap held stays unknown. */
    LOSS
  }

  private final List<Emission> emissions = new ArrayList<>();
  private final List<PossibleGap> gaps = new ArrayList<>();
  private final BitSet mayBeLost = new BitSet();
  private long wrongNodeClocksNs = Long.MAX_VALUE;
  private long guessedAtNs;
  private long guessNs;
  private long regainedAtNs;
  private final Map<Long, Long> aheadNsByStep = new HashMap<>();
  private final BitSet waited = new BitSet();
  private final BitSet givenUp = new BitSet();
  private final Map<Integer, Long> answersNs = new HashMap<>();
  private final Map<String, Long> firstContactsNs = new HashMap<>();

  /** Every event, at the index of its serial. */
  public List<Emission> emissions() {
    return emissions;
  }

  public List<PossibleGap> possibleGaps() {
    return gaps;
  }

  /** Whether a fault of its client excuses the cluster for never accepting an event. */
  public boolean mayBeLost(Emission emission) {
    return mayBeLost.get(emission.serial()) || isTooFarAhead(emission);
  }

  /** Whether its time or tag is over a second ahead of a time that was guessed too early. */
  private boolean isTooFarAhead(Emission emission) {
    long clusterNs = guessNs + Math.max(0, emission.happenedNs() - guessedAtNs);
    return guessNs != 0
        && emission.happenedNs() <= regainedAtNs
        && Math.max(emission.readingNs(), emission.tag().timeNs()) - clusterNs
            > Protocol.MAX_AHEAD_NS;
  }

  /**
   * When an event happened by a guess that is behind, or null unless it was dated so. A newcomer
   * counts back from the guess, and an own time that is too far ahead of it counts as its arrival.
   */
  public @Nullable Long timeByGuessNs(Emission emission) {
    long contactNs = firstContactNs(emission.client());
    boolean isDatedSo =
        emission.happenedNs() < guessedAtNs
            ? guessedAtNs <= contactNs && contactNs <= regainedAtNs
            : emission.timing() == Emission.Timing.OWN && isTooFarAhead(emission);
    return isDatedSo ? guessNs + emission.happenedNs() - guessedAtNs : null;
  }

  /** At this true time, the cluster has guessed a time that is over a second behind. */
  public void noteTimeLost(long trueNs, long clusterNs) {
    guessedAtNs = trueNs;
    guessNs = clusterNs;
    regainedAtNs = Long.MAX_VALUE;
    aheadNsByStep.put(trueNs, clusterNs - trueNs);
  }

  /** How far the leader's time was ahead of the truth at each such guess, and at its correction. */
  public Map<Long, Long> aheadNsByStep() {
    return aheadNsByStep;
  }

  /** A leader gives this time. Once that has gained on the guess, the guess excuses no more. */
  public void noteTime(long trueNs, long clusterNs) {
    if (clusterNs - guessNs - (trueNs - guessedAtNs) > MOST_CLOCK_ERROR_NS
        && trueNs < regainedAtNs) {
      regainedAtNs = trueNs;
      aheadNsByStep.put(trueNs, clusterNs - trueNs);
    }
  }

  /** The true time at which a newcomer first heard from the cluster, and otherwise 0. */
  public long firstContactNs(String client) {
    return firstContactsNs.getOrDefault(client, 0L);
  }

  /** The true time at which the client of a posted event last waited for it, and otherwise 0. */
  public long answerNs(Emission emission) {
    return answersNs.getOrDefault(emission.serial(), 0L);
  }

  /** Whether its client never learned what became of it, and did not retry. */
  public boolean wasGivenUp(Emission emission) {
    return givenUp.get(emission.serial());
  }

  /** Whether its client has said that it kept it back, which may make it partly late. */
  public boolean hasWaited(Emission emission) {
    return waited.get(emission.serial());
  }

  void noteWait(Emission emission) {
    waited.set(emission.serial());
  }

  void noteAnswer(Emission emission, long trueNs) {
    answersNs.put(emission.serial(), trueNs);
  }

  void noteGivenUp(Emission emission) {
    givenUp.set(emission.serial());
  }

  /** The true time at which a node's clock first went wrong, or the greatest long. */
  public long wrongNodeClocksNs() {
    return wrongNodeClocksNs;
  }

  void noteWrongNodeClocks(long trueNs) {
    wrongNodeClocksNs = Math.min(wrongNodeClocksNs, trueNs);
  }

  void add(Emission emission) {
    emissions.add(emission);
  }

  void allowGap(PossibleGap gap) {
    gaps.add(gap);
  }

  void allowLoss(Emission emission) {
    mayBeLost.set(emission.serial());
  }

  void noteFirstContact(String client, long trueNs) {
    firstContactsNs.put(client, trueNs);
  }
}
