package io.slicewatch.engine;

/** Takes verdicts as an engine reaches them, on its thread. It must not call the engine back. */
@FunctionalInterface
public interface VerdictSink {
  void accept(Verdict verdict);

  /** Takes a {@link Verdict.Kind#RESOLUTION}, which no gap or race holds back. */
  default void resolved(Verdict resolution) {}

  /**
   * Whether it holds so much that a rule must stop after its present verdict. The rule is then
   * interrupted until the next turn, whatever the turn allows, and even across a change of program.
   */
  default boolean isOverflowing() {
    return false;
  }
}
