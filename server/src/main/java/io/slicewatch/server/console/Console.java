package io.slicewatch.server.console;

import io.slicewatch.server.http.Answer;
import io.slicewatch.server.http.HttpRoute;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Serves the console's files. They hold no data, so they need no token: the pages call the same
 * interface as any other client.
 */
public final class Console {
  /** Only the node's own files may load or run, and no script may turn text into markup. */
  private static final String POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private static final List<String> FILES =
      List.of(
          "console.css",
          "icon.svg",
          "main.js",
          "api.js",
          "dom.js",
          "feed.js",
          "alert.js",
          "diagram.js",
          "mutes.js",
          "partial.js",
          "passers.js",
          "settled.js",
          "gaps.js",
          "timeline.js",
          "rules.js",
          "trends.js",
          "places.js",
          "lookup.js",
          "instances.js",
          "health.js");
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html", "css", "text/css", "js", "text/javascript", "svg", "image/svg+xml");

  private Console() {}

  public static List<HttpRoute> routes() {
    return Stream.concat(
            Stream.of(HttpRoute.open("/", _ -> file("index.html"))),
            FILES.stream().map(name -> HttpRoute.open("/console/" + name, _ -> file(name))))
        .toList();
  }

  private static Answer file(String name) {
    String type = TYPES.get(name.substring(name.lastIndexOf('.') + 1)) + "; charset=utf-8";
    try (InputStream in = Objects.requireNonNull(Console.class.getResourceAsStream(name), name)) {
      return Answer.ok(type, in.readAllBytes())
          .with("Content-Security-Policy", POLICY)
          .with("Referrer-Policy", "no-referrer");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
