package io.slicewatch.simulator;

import io.slicewatch.cluster.map.Release;
import io.slicewatch.simulator.faults.Fault;
import io.slicewatch.simulator.load.TenantRules.Language;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a seed's number decides. A new feature gets a new range of seeds, so that the others keep
 * their scenarios.
 *
 * @param hasZones whether the cluster has three zones, unless its nodes share machines
 * @param isCrowded whether each lane treats its sources as it would hundreds
 * @param keepsEvents whether events are kept, and the run ends with a backtest
 * @param isUpgraded whether the cluster starts at a lower level, and is raised amid the faults
 * @param hasPast whether applications may have run before the cluster, as the product assumes
 * @param keepsLittle whether verdicts and kept events expire within the run
 */
record SeedFeatures(
    Language language,
    boolean hasZones,
    boolean isCrowded,
    boolean keepsEvents,
    boolean isUpgraded,
    boolean hasPast,
    boolean keepsLittle,
    Set<Fault> neverDrawn) {
  private static final long RANGE = 1_000_000_000;
  private static final Set<Fault> FROM_RANGE_10 =
      Set.of(Fault.RULE_RENAME, Fault.FILE_RENAME, Fault.RESTORE);
  private static final Set<Fault> FROM_RANGE_8 =
      Stream.concat(FROM_RANGE_10.stream(), Stream.of(Fault.RULE_SUSPENSION, Fault.RULE_ROLLBACK))
          .collect(Collectors.toUnmodifiableSet());

  private SeedFeatures(Language language, boolean hasZones, boolean isCrowded) {
    this(language, hasZones, isCrowded, false, false, false, false, FROM_RANGE_8);
  }

  static SeedFeatures of(long seed) {
    return switch (Math.clamp(seed / RANGE, 0, 8)) {
      case 0 -> new SeedFeatures(Language.CORE, false, false);
      case 2 -> new SeedFeatures(Language.WITH_LOOKUPS, false, false);
      case 1, 3 -> new SeedFeatures(Language.WITH_WINDOWS, false, false);
      case 4 -> new SeedFeatures(Language.WITH_LONGER_TIMERS, false, false);
      case 5 -> new SeedFeatures(Language.WITH_WINDOWS, true, false);
      case 6, 7 ->
          new SeedFeatures(of(seed % 3 * RANGE).language, seed % 2 == 0, seed / 3 % 3 == 0);
      default -> mixed(new SplittableRandom(~seed), seed / RANGE >= 10);
    };
  }

  private static SeedFeatures mixed(RandomGenerator random, boolean drawsAll) {
    return new SeedFeatures(
        Language.MIXED,
        random.nextBoolean(),
        random.nextInt(3) == 0,
        random.nextBoolean(),
        random.nextInt(4) == 0,
        drawsAll && random.nextBoolean(),
        drawsAll && random.nextInt(3) == 0,
        drawsAll ? Set.of() : FROM_RANGE_10);
  }

  /** The level at which the cluster is founded. */
  int firstLevel(long seed) {
    if (!isUpgraded) {
      return Release.highestLevel();
    }
    if (seed / RANGE >= 13) {
      return Release.THIRD_LEVEL;
    }
    return seed / RANGE >= 12 ? Release.SECOND_LEVEL : Release.lowestLevel();
  }

  /** Whether tenants may have rules that say {@code prompt}, which needs the highest level. */
  boolean hasPromptRules(long seed) {
    return seed / RANGE >= 11 && !isUpgraded;
  }

  /** Whether the operator says when lost hosts died, which needs the highest level. */
  boolean givesTimesOfDeath(long seed) {
    return seed / RANGE >= 12 && !isUpgraded;
  }

  /** Whether some clients keep their posts back and say so, which needs the highest level. */
  boolean statesWaits(long seed) {
    return seed / RANGE >= 14 && !isUpgraded;
  }

  /** Whether the faults strike a cluster whose shards are behind. */
  static boolean fallsBehind(long seed) {
    return seed / RANGE >= 15;
  }

  /** Whether that backlog is a {@link io.slicewatch.simulator.faults.Strain}. */
  static boolean isStrained(long seed) {
    return seed / RANGE == 16;
  }

  /** Whether some lines of its rules say {@code resolve}, which needs the highest level. */
  boolean resolves() {
    return language == Language.MIXED && !isUpgraded && hasZones;
  }

  /** Those of some faults that this seed may draw. */
  Set<Fault> among(Set<Fault> faults) {
    return faults.stream()
        .filter(fault -> !neverDrawn.contains(fault))
        .collect(Collectors.toUnmodifiableSet());
  }
}
