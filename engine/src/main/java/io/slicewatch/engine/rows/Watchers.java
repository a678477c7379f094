package io.slicewatch.engine.rows;

import io.slicewatch.engine.GapHooks;
import java.util.Arrays;
import java.util.function.Consumer;

/** Remembers which rules the gap hooks want to see, so that the others pay one array read. */
final class Watchers {
  private static final byte NOT_ASKED = -1;

  final GapHooks hooks;
  private byte[] interests = {};

  Watchers(GapHooks hooks) {
    this.hooks = hooks;
  }

  /** Forgets every answer. */
  void reset(int rules) {
    interests = new byte[rules];
    Arrays.fill(interests, NOT_ASKED);
  }

  /** See {@link GapHooks#interest}. */
  int interest(int rule) {
    if (interests[rule] == NOT_ASKED) {
      interests[rule] = (byte) hooks.interest(rule);
    }
    return interests[rule];
  }

  /** Makes a call about a rule, after which the hooks may want something else. */
  void tell(int rule, Consumer<GapHooks> call) {
    call.accept(hooks);
    interests[rule] = NOT_ASKED;
  }
}
