package io.slicewatch.feeds;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.net.URI;
import java.net.URLDecoder;
import java.nio.file.Path;
import java.util.HexFormat;

/**
 * Paths as text that keeps every byte, in the percent-encoding of a URI. {@link Path#toString}
 * loses the bytes of a name that is not in the locale's encoding.
 */
public final class PathText {
  private PathText() {}

  public static String of(Path path) {
    String text = path.toUri().getRawPath();
    return text.length() > 1 && text.endsWith("/") ? text.substring(0, text.length() - 1) : text;
  }

  public static Path toPath(String text) {
    return Path.of(URI.create("file://" + text));
  }

  static byte[] bytesOf(Path path) {
    return URLDecoder.decode(of(path).replace("+", "%2B"), ISO_8859_1).getBytes(ISO_8859_1);
  }

  /** The path that some bytes name, from a folder unless they start with a slash. */
  static Path resolve(Path folder, byte[] bytes) {
    String text = HexFormat.of().withPrefix("%").formatHex(bytes).replace("%2f", "/");
    return toPath((text.startsWith("/") ? text : of(folder) + "/" + text).replaceAll("/+", "/"));
  }
}
