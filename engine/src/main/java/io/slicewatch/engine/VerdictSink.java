package io.slicewatch.engine;

/** Takes verdicts as an engine reaches them, on its thread. It must not call the engine back. */
@FunctionalInterface
public interface VerdictSink {
  void accept(Verdict verdict);
}
