package io.slicewatch.rules.ast;

/** A place in a rule file. Lines and columns count from 1, and a column is one code point. */
public record Place(String file, int line, int column) {
  @Override
  public String toString() {
    return file + ":" + line + ":" + column;
  }
}
