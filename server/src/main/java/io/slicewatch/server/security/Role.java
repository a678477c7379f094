package io.slicewatch.server.security;

import java.util.List;
import java.util.Locale;

/** What a token allows. */
public enum Role {
  /** Sending events, and nothing else. */
  EMIT,
  /** Reading verdicts, rules, instances, status and metrics. */
  READ,
  /** Reading, and changing the rules, mutes and destinations of one team. */
  TEAM,
  /** Everything. */
  ADMIN;

  /** The roles that need no team, of which a new cluster gets one token each. */
  public static List<Role> ofNewCluster() {
    return List.of(EMIT, READ, ADMIN);
  }

  /** Whether a request that needs this role changes the cluster. */
  public boolean givesOrders() {
    return this == TEAM || this == ADMIN;
  }

  public boolean includes(Role needed) {
    return this == ADMIN || this == needed || (this == TEAM && needed == READ);
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
