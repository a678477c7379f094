package io.slicewatch.rules.syntax;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the errors of one compilation, so that they are all shown at once. */
public final class Errors {
  private static final int MAX_ERRORS = 200;

  private final Map<String, Diagnostic> found = new LinkedHashMap<>();
  private int reported;

  /** Records an error, unless it has been. Past the limit, throws all that it has. */
  public void add(Token at, String message, String fix) {
    reported++;
    Diagnostic error = diagnostic(at, message, fix);
    found.putIfAbsent(error.place() + message, error);
    if (found.size() >= MAX_ERRORS) {
      List<Diagnostic> all = sorted();
      all.add(diagnostic(at, "stopping after " + MAX_ERRORS + " errors", ""));
      throw new RuleException(all);
    }
  }

  /** A number that grows with each error. */
  int count() {
    return reported;
  }

  /** Throws a {@link RuleException} if there has been an error. */
  public void throwIfAny() {
    if (!found.isEmpty()) {
      throw new RuleException(sorted());
    }
  }

  private List<Diagnostic> sorted() {
    List<Diagnostic> all = new ArrayList<>(found.values());
    all.sort(
        Comparator.comparing((Diagnostic error) -> error.place().file())
            .thenComparingInt(error -> error.place().line())
            .thenComparingInt(error -> error.place().column()));
    return all;
  }

  private static Diagnostic diagnostic(Token at, String message, String fix) {
    String text = at.file().text();
    int from = at.start();
    while (from > 0 && !Lexer.endsLine(text.charAt(from - 1))) {
      from--;
    }
    from = Math.min(at.start(), Math.max(from, Lexer.firstOffset(text)));
    int to = at.start();
    while (to < text.length() && !Lexer.endsLine(text.charAt(to))) {
      to++;
    }
    int width = text.codePointCount(at.start(), Math.min(at.end(), to));
    return new Diagnostic(at.place(), width, text.substring(from, to), message, fix);
  }
}
