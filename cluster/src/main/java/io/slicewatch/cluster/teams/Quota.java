package io.slicewatch.cluster.teams;

import java.util.Locale;

/** Something of which a team may have only so much. */
public enum Quota {
  RULES(500),
  /** The characters in its rule files. */
  TEXT(1_000_000),
  DESTINATIONS(10),
  // These two keep a team from taking the cluster's memory or CPU. They are off because they
  // suspend rules, and no default fits every cluster. Set them once a team's usual load is known.
  // See journal/teams.md.
  INSTANCES(Quota.UNLIMITED),
  /** Its rules' work, in steps a second. */
  STEPS(Quota.UNLIMITED);

  public static final long UNLIMITED = 0;

  final long byDefault;

  Quota(long byDefault) {
    this.byDefault = byDefault;
  }

  public String word() {
    return name().toLowerCase(Locale.ROOT);
  }
}
