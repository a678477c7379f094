package io.slicewatch.rules.syntax;

import io.slicewatch.rules.syntax.Token.Kind;
import java.util.List;
import java.util.Set;

/** A parser's place in a file's tokens, and its way of reporting and recovering from errors. */
public final class Tokens {
  private static final Set<String> AFTER_A_NAME = Set.of(":", "(", "{", "=", ",", "per");

  /** Unwinds to a place where parsing can go on. The error is already recorded. */
  public static final class Abandon extends RuntimeException {
    private static final long serialVersionUID = 1;

    private Abandon() {
      super(null, null, false, false);
    }
  }

  private final List<Token> tokens;
  private final Errors errors;
  private int next;

  /** Starts at the first token of a file. */
  public Tokens(RuleFile file, Errors errors) {
    this.tokens = Lexer.tokens(file, errors);
    this.errors = errors;
  }

  public Errors errors() {
    return errors;
  }

  public Token peek() {
    return tokens.get(next);
  }

  /** The token this many places on, or the end. */
  public Token peek(int ahead) {
    return tokens.get(Math.min(next + ahead, tokens.size() - 1));
  }

  /** The token that was taken last. */
  public Token previous() {
    return tokens.get(Math.max(0, next - 1));
  }

  /** How many tokens have been taken. */
  public int position() {
    return next;
  }

  /** Goes back to an earlier {@link #position}. */
  public void rewind(int position) {
    next = position;
  }

  public boolean atEnd() {
    return peek().kind() == Kind.END;
  }

  public boolean at(String wordOrSign) {
    return peek().is(wordOrSign);
  }

  /** Whether the next token is one of these words or signs, or the end. */
  public boolean atAnyOrEnd(Set<String> wordsOrSigns) {
    return atEnd() || (peek().kind() != Kind.STRING && wordsOrSigns.contains(peek().text()));
  }

  public Token take() {
    return atEnd() ? peek() : tokens.get(next++);
  }

  /** Takes the next token if it is this word or sign. */
  public boolean accept(String wordOrSign) {
    boolean found = at(wordOrSign);
    next += found ? 1 : 0;
    return found;
  }

  /** Takes this word or sign, or abandons with an error that offers {@code fix}. */
  public Token expect(String wordOrSign, String fix) {
    if (!at(wordOrSign)) {
      throw expected("'" + wordOrSign + "'", List.of(wordOrSign), fix);
    }
    return take();
  }

  /** Takes a token of this kind, or abandons. */
  public Token expect(Kind kind, String what, String fix) {
    if (peek().kind() != kind) {
      throw expected(what, List.of(), fix);
    }
    return take();
  }

  /** Takes a name, or abandons. A reserved word in a name's place is an error, and is taken. */
  public Token name(String what) {
    Token token = peek();
    if (token.kind() == Kind.KEYWORD && AFTER_A_NAME.contains(peek(1).text())) {
      errors.add(
          token,
          token.describe() + " is a reserved word, so it cannot be " + what,
          "choose another name, such as '" + token.text() + "_'");
      return take();
    }
    return expect(Kind.NAME, what, "a name starts with a letter, and is not a reserved word");
  }

  /** Reports that the next token is wrong, and suggests one of {@code words} if it is near. */
  public Abandon expected(String what, List<String> words, String fix) {
    Token found = peek();
    if (words.size() == 1 && AFTER_A_NAME.contains(words.getFirst()) && isInsideAWord(found)) {
      String joined = previous().text() + "_" + peek(1).text();
      return abandon(
          found,
          "a name cannot have " + found.describe(),
          "write '%s'. An event or a field that its senders spell otherwise takes 'from', as in: from \"%s\""
              .formatted(joined, previous().text() + found.text() + peek(1).text()));
    }
    String likely = found.kind() == Kind.NAME ? Spelling.suggest(found.text(), words, fix) : fix;
    return abandon(found, "expected " + what + ", but found " + found.describe(), likely);
  }

  private boolean isInsideAWord(Token sign) {
    return (sign.is(".") || sign.is("-"))
        && previous().kind() == Kind.NAME
        && previous().end() == sign.start()
        && peek(1).kind() == Kind.NAME
        && peek(1).start() == sign.end();
  }

  /** Reports an error, and returns what to throw. */
  public Abandon abandon(Token at, String message, String fix) {
    errors.add(at, message, fix);
    return new Abandon();
  }

  /** Skips to the next of these words or signs, or to the end. */
  public void skipTo(Set<String> wordsOrSigns) {
    while (!atAnyOrEnd(wordsOrSigns)) {
      next++;
    }
  }
}
