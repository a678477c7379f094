package io.slicewatch.engine.races;

import io.slicewatch.engine.EngineCore;
import io.slicewatch.engine.races.SliceReplay.Stretch;

/**
 * The replays of one rule's stretch, which may take many turns. Meanwhile the rule stays at its
 * cut, and the others go on without it.
 */
final class ReplayJob {
  final RuleRaces races;
  final Slices slices;

  /** The worst {@link io.slicewatch.engine.ErrorGrade} of the events that were shown. */
  final int grade;

  private final EngineCore engine;
  private Stretch stretch;
  private Replays replays;

  ReplayJob(EngineCore engine, RuleRaces races, Slices slices, Stretch stretch, int grade) {
    this.engine = engine;
    this.races = races;
    this.slices = slices;
    this.grade = grade;
    this.stretch = stretch;
    this.replays = new Replays(engine, races, slices, stretch);
  }

  Stretch stretch() {
    return stretch;
  }

  /** Whether not even the first step after the cut can be judged without seeing further. */
  boolean isStuck() {
    return stretch.untilNs() <= stretch.cutNs();
  }

  /** Starts again, if the stretch goes past a time. */
  void endBy(long untilNs) {
    if (untilNs < stretch.untilNs()) {
      stretch = new Stretch(stretch.cutNs(), untilNs, stretch.horizonNs());
      replays = new Replays(engine, races, slices, stretch);
    }
  }

  /**
   * Replays, and shortens the stretch until every failure in it can be judged. Returns false if
   * {@link ScenarioSteps#work} reaches a limit first.
   */
  boolean play(long mostWork) {
    while (!isStuck()) {
      long before = races.steps().work;
      boolean isDone = replays.play(mostWork);
      engine.charge(races.rule().index(), (int) (races.steps().work - before));
      if (!isDone) {
        return false;
      } else if (replays.undecidedNs() == Long.MAX_VALUE) {
        break;
      }
      endBy(replays.undecidedNs() - 1);
    }
    return true;
  }

  /** See {@link Replays#keep}. */
  void keep() {
    replays.keep();
  }
}
