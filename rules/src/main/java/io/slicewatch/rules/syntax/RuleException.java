package io.slicewatch.rules.syntax;

import java.util.List;
import java.util.stream.Collectors;

/** Rule files that do not compile. The message holds every error, ready to print. */
public final class RuleException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient List<Diagnostic> diagnostics;

  /** Takes the errors in the order to show them. */
  public RuleException(List<Diagnostic> diagnostics) {
    super(diagnostics.stream().map(Diagnostic::render).collect(Collectors.joining("\n")));
    this.diagnostics = List.copyOf(diagnostics);
  }

  /** The errors, in file order. */
  public List<Diagnostic> diagnostics() {
    return diagnostics;
  }
}
