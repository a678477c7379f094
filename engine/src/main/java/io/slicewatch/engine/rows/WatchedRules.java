package io.slicewatch.engine.rows;

import io.slicewatch.engine.GapHooks;
import io.slicewatch.engine.Interest;
import io.slicewatch.engine.gaps.Doubts;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Remembers which rules the gap hooks want to see, so that the others pay one array read. */
final class WatchedRules {
  final Doubts hooks;
  private @Nullable Interest[] interests = {};

  WatchedRules(Doubts hooks) {
    this.hooks = hooks;
  }

  /** Forgets every answer. */
  void reset(int rules) {
    interests = new Interest[rules];
  }

  /** See {@link GapHooks#interest}. */
  Interest interest(int rule) {
    Interest interest = interests[rule];
    return interest != null ? interest : ask(rule);
  }

  /** Makes a call about a rule, after which the hooks may want something else. */
  void tell(int rule, Consumer<Doubts> call) {
    call.accept(hooks);
    ask(rule);
  }

  /** Call this after any other call about a rule. */
  Interest ask(int rule) {
    Interest interest = hooks.interest(rule);
    interests[rule] = interest;
    return interest;
  }
}
