package io.slicewatch.rules.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.rules.ast.Place;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;

/** The text of one rule file, and the name that errors call it by. */
public record RuleFile(String name, String text) {
  /** The most text that one compilation takes, in all its files together. */
  public static final int MAX_BYTES = 16 << 20;

  /**
   * Decodes a file's bytes. A caller need read no more than one byte past {@link #MAX_BYTES}.
   *
   * @throws RuleException if they are too many, or are not UTF-8
   */
  public static RuleFile decode(String name, byte[] bytes) {
    if (bytes.length > MAX_BYTES) {
      throw tooLarge(name);
    }
    CharBuffer text = CharBuffer.allocate(bytes.length);
    boolean broken = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes), text, true).isError();
    String good = text.flip().toString();
    if (broken) {
      String line = good.substring(good.lastIndexOf('\n') + 1);
      int number = 1 + (int) good.chars().filter(c -> c == '\n').count();
      Place place = new Place(name, number, 1 + line.codePointCount(0, line.length()));
      throw error(place, line, "this is not UTF-8", "save the file as UTF-8");
    }
    return new RuleFile(name, good);
  }

  /** A path without its folders: the name by which a cluster knows the file. */
  public static String baseName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  /** The refusal of a file that takes the text past {@link #MAX_BYTES}. */
  public static RuleException tooLarge(String name) {
    String message = "the rule files are over the limit of " + (MAX_BYTES >> 20) + " MiB";
    return error(new Place(name, 1, 1), "", message, "check that this is a rule file");
  }

  private static RuleException error(Place place, String line, String message, String fix) {
    return new RuleException(List.of(new Diagnostic(place, 1, line, message, fix)));
  }
}
