package io.slicewatch.traces;

import java.util.Locale;

/** What an operator may state about a feed, since none of its records shows it. */
public enum Assumption {
  /** The log has a prepared transaction's changes, even if it is then rolled back. */
  NO_XA("no XA transaction changes these tables"),

  /** InnoDB does not log what a foreign key changes. */
  NO_CASCADES("no foreign key deletes or updates their rows"),

  /** Some logs date a change by the start of its statement, though it counts from its commit. */
  QUICK_COMMITS(
      "each change is committed as soon as its statement starts, with no wait for a lock"),

  /** One time cannot show this, since a precise one too may fall on a whole second. */
  EXACT_TIMES("the times have fractions of a second, or the rules leave 1 s of slack"),

  /** A database pads a {@code char(n)} with spaces, and ignores them when it compares. */
  NO_PADDING("no column is a char(n)"),

  /** Debezium sends MySQL's 0000-00-00 as null, or as 1970-01-01 if the column has no NULL. */
  NO_ZERO_DATES("no date has a zero for its year, month or day"),

  /**
   * A column that is generated or excluded is not sent, and so looks like one that is not there.
   */
  ALL_COLUMNS("each column that an event declares is sent, if its table has it"),

  /** Otherwise Postgres logs only an old row's key, and Debezium makes up the other columns. */
  FULL_IDENTITY(
      "each table has replica identity full, or events read only the primary key of its old rows"),

  /** Without its column's type, the string 7.0 may or may not mean the same as 7. */
  NO_NUMERIC_TEXT("no event reads a numeric column as a key or as text"),

  /** Equal rows of one {@code COPY} look like repeats, and a file does not show keys. */
  PRIMARY_KEYS("each table has a primary key"),

  /** Unless its producer chooses, Kafka may put a record with no key in any partition. */
  SAME_PARTITION("a record that is written again goes to the same partition"),

  /** A record with no time of its own gets a new one when it is written again. */
  RECENT_REPEATS("a record with no time is written again only within --id-window or --max-delay");

  private final String meaning;

  Assumption(String meaning) {
    this.meaning = meaning;
  }

  public String meaning() {
    return meaning;
  }

  /** As {@code --assume} spells it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
