package io.slicewatch.engine.paths;

/**
 * The engine's hashes of some matches' keys, as columns that start at index 0. A column is good
 * until another is asked for. See {@link MatchColumns} for what each means.
 */
public interface KeyHashes {
  int count();

  /** Returns those of the family's own keys. */
  int[] own();

  int[] wide();

  /** Returns those for one of {@link RuleFamily#parentMasks}, by its index. */
  int[] parent(int index);
}
