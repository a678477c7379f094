package io.slicewatch.server.security;

import java.util.Locale;

/** What a token allows. */
public enum Role {
  /** Sending events, and nothing else. */
  EMIT,
  /** Reading verdicts, rules, instances, status and metrics. */
  READ,
  /** Everything. */
  ADMIN;

  public boolean includes(Role needed) {
    return this == ADMIN || this == needed;
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
