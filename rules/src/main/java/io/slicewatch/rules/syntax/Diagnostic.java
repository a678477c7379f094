package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.Place;

/**
 * One error in a rule file.
 *
 * @param width how many columns the offending text covers
 * @param sourceLine the whole line that holds it
 * @param fix the likely fix, or empty
 */
public record Diagnostic(Place place, int width, String sourceLine, String message, String fix) {
  private static final int CONTEXT_COLUMNS = 60;

  /** The error as a compiler prints it: place and message, the line with a marker, the fix. */
  public String render() {
    int[] points = sourceLine.codePoints().map(c -> Character.isISOControl(c) ? ' ' : c).toArray();
    int column = Math.min(place.column() - 1, points.length);
    int from = Math.max(0, column - CONTEXT_COLUMNS);
    int to = Math.min(points.length, column + 2 * CONTEXT_COLUMNS);
    String number = Integer.toString(place.line());
    StringBuilder out = new StringBuilder();
    out.append(place).append(": error: ").append(message).append('\n');
    out.append("  ").append(number).append(" | ");
    out.append(new String(points, from, to - from)).append('\n');
    out.append("  ").repeat(' ', number.length()).append(" | ").repeat(' ', column - from);
    out.repeat('^', Math.max(1, Math.min(width, to - column)));
    if (!fix.isEmpty()) {
      out.append("\n  fix: ").append(fix);
    }
    return out.toString();
  }
}
