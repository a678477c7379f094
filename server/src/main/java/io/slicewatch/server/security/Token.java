package io.slicewatch.server.security;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a valid token says. Its text is {@code sw1_<role>_<id>_<signature>}, and only the signature
 * is secret.
 *
 * @param id 16 hex digits, by which it is revoked
 */
public record Token(Role role, String id) {
  private static final Pattern TEXT =
      Pattern.compile("sw1_(emit|read|admin)_([0-9a-f]{16})_[0-9a-f]{64}");

  /** What a text claims to be, or null if it is no token. This does not check its signature. */
  public static @Nullable Token claimedBy(String text) {
    Matcher parts = TEXT.matcher(text);
    return parts.matches()
        ? new Token(Role.valueOf(parts.group(1).toUpperCase(Locale.ROOT)), parts.group(2))
        : null;
  }

  String unsignedText() {
    return "sw1_" + role.word() + "_" + id + "_";
  }
}
