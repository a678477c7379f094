package io.slicewatch.engine.scout;

import static io.slicewatch.engine.scout.KeyedEvents.CHUNK;

/** The working arrays of {@link ScoutedRoute#look}, which the routes of a group share. */
final class LookColumns {
  /** By pick, its {@link Prospects}' signs. */
  final int[] signs = new int[CHUNK];

  final long[] hashes = new long[CHUNK];

  /** The picks that a stage works on, and for each the next cell of its list. */
  final int[] working = new int[CHUNK + 1];

  final int[] cells = new int[CHUNK + 1];
  final boolean[] marks = new boolean[CHUNK];
  private long[][] hashesByParameter = {};

  long[][] hashesByParameter(int parameters) {
    if (hashesByParameter.length < parameters) {
      hashesByParameter = new long[parameters][CHUNK];
    }
    return hashesByParameter;
  }
}
