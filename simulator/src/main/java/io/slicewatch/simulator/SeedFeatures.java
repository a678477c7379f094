package io.slicewatch.simulator;

import io.slicewatch.simulator.load.TenantRules.Language;

/**
 * What a seed's number decides. A new feature gets a new range of seeds, so that the others keep
 * their scenarios.
 *
 * @param hasZones whether the cluster has three zones, unless its nodes share machines
 * @param isCrowded whether each lane treats its sources as it would hundreds
 */
record SeedFeatures(Language language, boolean hasZones, boolean isCrowded) {
  private static final long RANGE = 1_000_000_000;

  static SeedFeatures of(long seed) {
    return switch (Math.clamp(seed / RANGE, 0, 6)) {
      case 0 -> new SeedFeatures(Language.CORE, false, false);
      case 2 -> new SeedFeatures(Language.WITH_LOOKUPS, false, false);
      case 1, 3 -> new SeedFeatures(Language.WITH_WINDOWS, false, false);
      case 4 -> new SeedFeatures(Language.WITH_LONGER_TIMERS, false, false);
      case 5 -> new SeedFeatures(Language.WITH_WINDOWS, true, false);
      default -> new SeedFeatures(of(seed % 3 * RANGE).language, seed % 2 == 0, seed / 3 % 3 == 0);
    };
  }
}
