package io.slicewatch.server.api;

import java.nio.charset.StandardCharsets;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Something wrong with the cluster itself.
 *
 * @param id stays the same while the trouble lasts
 * @param command what an operator can run to end it
 */
public record Trouble(String id, String summary, @Nullable String command) {
  /** A trouble whose identity is its text, less the times and counts that change. */
  public static Trouble of(String summary, @Nullable String command) {
    return about(summary, summary, command);
  }

  /** The same, for a trouble that only a part of its text identifies. */
  static Trouble about(String subject, String summary, @Nullable String command) {
    String steady = subject.replaceAll("^[0-9]+ |[0-9]+ m?s\\b", "");
    return new Trouble(
        UUID.nameUUIDFromBytes(steady.getBytes(StandardCharsets.UTF_8)).toString(),
        summary,
        command);
  }
}
