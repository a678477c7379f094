package io.slicewatch.rules.syntax;

import io.slicewatch.rules.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;

/** Cuts a file into tokens. After an error it goes on with what was most likely meant. */
final class Lexer {
  static final int MAX_NAME_CHARS = 128;
  static final int MAX_STRING_CHARS = 8192;

  /** Never add to these: that would take a name away from rules that use it. */
  private static final Set<String> KEYWORDS =
      Set.of(
          "event", "rule", "per", "about", "var", "state", "on", "or", "if", "after", "set", "fail",
          "done", "not", "and", "true", "false");

  private static final String[] SIGNS = {
    "->", "==", "!=", "<=", ">=", "{", "}", "(", ")", ",", ":", "=", "<", ">", "+", "-", "*", "/",
    "."
  };
  private static final char BYTE_ORDER_MARK = 0xFEFF;
  private static final String ESCAPES = "\"\\/bfnrt";
  private static final String ESCAPED = "\"\\/\b\f\n\r\t";

  private final RuleFile file;
  private final String text;
  private final Errors errors;
  private final List<Token> tokens = new ArrayList<>();
  private int offset;
  private int line = 1;
  private int column = 1;
  private int columnOffset;

  private Lexer(RuleFile file, Errors errors) {
    this.file = file;
    this.text = file.text();
    this.errors = errors;
    this.offset = firstOffset(text);
    this.columnOffset = offset;
  }

  /** The tokens of a file, the last of which is its end. */
  static List<Token> tokens(RuleFile file, Errors errors) {
    Lexer lexer = new Lexer(file, errors);
    while (lexer.offset < lexer.text.length()) {
      lexer.scan();
    }
    lexer.tokens.add(lexer.token(Kind.END, "", lexer.offset));
    return lexer.tokens;
  }

  static int firstOffset(String text) {
    return !text.isEmpty() && text.charAt(0) == BYTE_ORDER_MARK ? 1 : 0;
  }

  static boolean endsLine(char c) {
    return c == '\n' || c == '\r';
  }

  private void scan() {
    char c = text.charAt(offset);
    if (endsLine(c)) {
      offset += text.startsWith("\r\n", offset) ? 2 : 1;
      line++;
      column = 1;
      columnOffset = offset;
    } else if (c == ' ' || c == '\t' || c == '\f' || c == BYTE_ORDER_MARK) {
      offset++;
    } else if (c == '#') {
      skipLine();
    } else if (isDigit(c)) {
      number();
    } else if (isWordPart(c)) {
      word();
    } else if (c == '"' || c == '\'') {
      string(c);
    } else {
      sign();
    }
  }

  private void skipLine() {
    while (offset < text.length() && !endsLine(text.charAt(offset))) {
      offset++;
    }
  }

  private void word() {
    int start = offset;
    boolean ascii = true;
    while (isWordPart(peek(0))) {
      ascii &= text.charAt(offset++) < 0x80;
    }
    String word = text.substring(start, offset);
    Token token = token(KEYWORDS.contains(word) ? Kind.KEYWORD : Kind.NAME, word, start);
    if (!ascii || word.charAt(0) == '_') {
      errors.add(
          token,
          token.describe() + " is not a name",
          "use ASCII letters, digits and _, and start with a letter");
    } else if (word.length() > MAX_NAME_CHARS) {
      errors.add(token, "a name has at most " + MAX_NAME_CHARS + " characters", "shorten it");
    }
    tokens.add(token);
  }

  private void number() {
    int start = offset;
    skipDigits();
    if (peek(0) == '.' && isDigit(peek(1))) {
      offset++;
      skipDigits();
    }
    Kind kind = isWordPart(peek(0)) ? Kind.DURATION : Kind.NUMBER;
    while (isWordPart(peek(0))) {
      offset++;
    }
    Token token = token(kind, text.substring(start, offset), start);
    if (offset - start > MAX_NAME_CHARS) {
      errors.add(token, "a number has at most " + MAX_NAME_CHARS + " digits", "shorten it");
      token = token.standingFor(Kind.NUMBER, "1");
    }
    tokens.add(token);
  }

  private void skipDigits() {
    while (isDigit(peek(0))) {
      offset++;
    }
  }

  private void string(char quote) {
    int start = offset++;
    StringBuilder value = new StringBuilder();
    String problem = quote == '"' ? null : "a string takes double quotes";
    String fix = "write \"...\"";
    while (offset < text.length() && peek(0) != quote && !endsLine(peek(0))) {
      char c = text.charAt(offset++);
      if (c == '\\' ? !escape(value) : c < ' ') {
        problem = c == '\\' ? "this string has an unknown escape" : "this string has a raw control";
        fix = "use JSON's escapes: \\\" \\\\ \\n \\t, or \\u and four hex digits";
      } else if (c != '\\') {
        value.append(c);
      }
    }
    if (peek(0) == quote) {
      offset++;
    } else {
      problem = "this string does not end";
      fix = "close it with \" on the same line";
    }
    if (value.length() > MAX_STRING_CHARS) {
      problem = "a string has at most " + MAX_STRING_CHARS + " characters";
      fix = "shorten it";
    } else if (hasLoneSurrogate(value)) {
      problem = "this string has half of a surrogate pair";
      fix = "write both halves, or the character itself";
    }
    Token token = token(Kind.STRING, value.toString(), start);
    if (problem != null) {
      errors.add(token, problem, fix);
    }
    tokens.add(token);
  }

  private boolean escape(StringBuilder value) {
    int simple = ESCAPES.indexOf(peek(0));
    if (simple >= 0) {
      value.append(ESCAPED.charAt(simple));
      offset++;
      return true;
    }
    for (int i = 1; i <= 4; i++) {
      if (peek(0) != 'u' || !HexFormat.isHexDigit(peek(i))) {
        return false;
      }
    }
    value.append((char) HexFormat.fromHexDigits(text, offset + 1, offset + 5));
    offset += 5;
    return true;
  }

  private static boolean hasLoneSurrogate(CharSequence value) {
    for (int i = 0; i < value.length(); ) {
      int point = Character.codePointAt(value, i);
      if (Character.getType(point) == Character.SURROGATE) {
        return true;
      }
      i += Character.charCount(point);
    }
    return false;
  }

  private void sign() {
    int start = offset;
    if (!text.startsWith("=>", start) && !text.startsWith("//", start)) {
      for (String sign : SIGNS) {
        if (text.startsWith(sign, start)) {
          offset += sign.length();
          tokens.add(token(Kind.SIGN, sign, start));
          return;
        }
      }
    }
    foreignSign(start);
  }

  /** Reports a sign from another language, and puts ours in its place. */
  private void foreignSign(int start) {
    String[][] ours = {{"&&", "and"}, {"||", "or"}, {"!", "not"}, {"=>", "->"}, {"//", "#"}};
    for (String[] pair : ours) {
      if (text.startsWith(pair[0], start)) {
        offset += pair[0].length();
        Token token = token(KEYWORDS.contains(pair[1]) ? Kind.KEYWORD : Kind.SIGN, pair[1], start);
        errors.add(token, "unexpected '" + pair[0] + "'", "write '" + pair[1] + "'");
        if (token.is("#")) {
          skipLine();
        } else {
          tokens.add(token);
        }
        return;
      }
    }
    int point = text.codePointAt(start);
    offset += Character.charCount(point);
    boolean visible = point > ' ' && point < 0x7F;
    String shown = visible ? "'" + (char) point + "'" : String.format("character U+%04X", point);
    boolean divides = point == '%';
    Token token = token(Kind.SIGN, "*", start);
    String fix =
        switch (Character.getType(point)) {
          case Character.SPACE_SEPARATOR -> "write a plain space";
          case Character.INITIAL_QUOTE_PUNCTUATION, Character.FINAL_QUOTE_PUNCTUATION ->
              "write straight quotes: \"...\"";
          default -> divides ? "there is no remainder: write a - floor(a / b) * b" : "remove it";
        };
    errors.add(token, "unexpected " + shown, fix);
    if (divides) {
      tokens.add(token);
    }
  }

  private Token token(Kind kind, String value, int start) {
    column += text.codePointCount(columnOffset, start);
    columnOffset = start;
    return new Token(kind, value, file, start, offset, line, column);
  }

  private char peek(int ahead) {
    return offset + ahead < text.length() ? text.charAt(offset + ahead) : '\n';
  }

  private static boolean isDigit(char c) {
    return c >= '0' && c <= '9';
  }

  /** Letters beyond ASCII are taken in too, so that a word with one is one error. */
  private static boolean isWordPart(char c) {
    return c == '_' || Character.isLetterOrDigit(c);
  }
}
