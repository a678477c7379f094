package io.slicewatch.rules.syntax;

import io.slicewatch.rules.ast.Place;

/**
 * One word, number, string or sign of a rule file.
 *
 * @param text as written, but for a string, whose quoting is undone
 * @param start the offset of its first character in the file
 * @param end the offset after its last
 */
public record Token(
    Kind kind, String text, RuleFile file, int start, int end, int line, int column) {
  /** The kinds of token. */
  public enum Kind {
    NAME,
    /** A word that the language reserves. Every other word with a meaning is a name. */
    KEYWORD,
    NUMBER,
    /** A number with letters straight after it. */
    DURATION,
    STRING,
    SIGN,
    END
  }

  /** Whether this is the given word or sign. */
  public boolean is(String wordOrSign) {
    return kind != Kind.STRING && text.equals(wordOrSign);
  }

  public Place place() {
    return new Place(file.name(), line, column);
  }

  /** A token that a shorthand stands for. Errors in it point at this one. */
  Token standingFor(Kind newKind, String newText) {
    return new Token(newKind, newText, file, start, end, line, column);
  }

  /** The token as an error message names it. */
  public String describe() {
    return switch (kind) {
      case END -> "the end of the file";
      case STRING -> "a string";
      default -> "'" + (text.length() > 40 ? text.substring(0, 40) + "..." : text) + "'";
    };
  }
}
