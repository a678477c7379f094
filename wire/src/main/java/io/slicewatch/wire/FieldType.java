package io.slicewatch.wire;

import java.util.Locale;

/** The type of an event's field. {@link Values} describes each encoding. The order is stored. */
public enum FieldType {
  KEY,
  TEXT,
  INT,
  DECIMAL,
  BOOL;

  /** Returns the word for this type in a rule file. */
  public String keyword() {
    return name().toLowerCase(Locale.ROOT);
  }
}
