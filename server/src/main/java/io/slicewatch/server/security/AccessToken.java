package io.slicewatch.server.security;

import io.slicewatch.rules.program.Renames;
import io.slicewatch.rules.syntax.TeamNames;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a valid token says. Its text is {@code sw1_<role>_<id>_<signature>}, or if it says more,
 * {@code sw2_<role>_<id>_<team>~<name>~<types>_<signature>}. Only the signature is secret.
 *
 * @param id 16 hex digits, by which it is revoked
 * @param team empty unless its role is {@link Role#TEAM}
 * @param name who holds it, for the history of changes, or empty
 * @param types the event types that it may emit, or none for any
 */
public record AccessToken(Role role, String id, String team, String name, List<String> types) {
  /** The longest text that a node takes. */
  public static final int MAX_BYTES = 4096;

  /** Stands for the cluster's key. It is signed for one command, and no file ever has it. */
  public static final String KEYS_ID = "0000000000000000";

  private static final int MAX_TYPES_CHARS = MAX_BYTES - 256;
  private static final Pattern NAME = Pattern.compile("[\\w.-]{0,64}");
  private static final Pattern TYPE = Pattern.compile("[A-Za-z]\\w*");
  private static final Pattern TEXT =
      Pattern.compile(
          "sw[12]_(emit|read|team|admin)_([0-9a-f]{16})_(?:(\\w*)~([\\w.-]*)~([\\w.]*)_)?[0-9a-f]{64}");

  /** Refuses, in words for the user, what no token can say. */
  public AccessToken {
    require((role == Role.TEAM) != team.isEmpty(), "a team token, and no other, names a team");
    require(team.isEmpty() || TeamNames.isTeam(team), TeamNames.FORM);
    require(
        NAME.matcher(name).matches(),
        "a token's name is up to 64 ASCII letters, digits, ., - and _");
    require(role == Role.EMIT || types.isEmpty(), "only an emit token can be limited to types");
    for (String type : types) {
      require(
          TYPE.matcher(type).matches(), "'" + type + "' is not a name that an event type can have");
    }
    require(
        String.join(".", types).length() <= MAX_TYPES_CHARS,
        "a token's types may have " + MAX_TYPES_CHARS + " characters in all");
  }

  /** What a text claims to be, or null if it is no token. This does not check its signature. */
  public static @Nullable AccessToken claimedBy(String text) {
    Matcher parts = TEXT.matcher(text);
    if (!parts.matches()) {
      return null;
    }
    String types = Objects.requireNonNullElse(parts.group(5), "");
    try {
      return new AccessToken(
          Role.valueOf(parts.group(1).toUpperCase(Locale.ROOT)),
          parts.group(2),
          Objects.requireNonNullElse(parts.group(3), ""),
          Objects.requireNonNullElse(parts.group(4), ""),
          types.isEmpty() ? List.of() : List.of(types.split("\\.", -1)));
    } catch (IllegalArgumentException impossible) {
      return null;
    }
  }

  public boolean mayEmit(String type, Renames renames) {
    return types.isEmpty() || renames.covers(types, type);
  }

  /**
   * Why a source may not use this token, or null if it may. Rules wait for a source on all that it
   * declares.
   *
   * @param declared its types, or null if it stands for any
   */
  public @Nullable String objectionTo(@Nullable Collection<String> declared, Renames renames) {
    if (types.isEmpty()
        || (declared != null && declared.stream().allMatch(type -> mayEmit(type, renames)))) {
      return null;
    }
    String limit = "this token may emit only " + String.join(", ", types);
    return declared == null
        ? limit + ", so the source must name its types"
        : limit
            + ", and not "
            + declared.stream().filter(type -> !mayEmit(type, renames)).findFirst().orElseThrow();
  }

  /** How a record of who did something names it. */
  public String holder() {
    return (name.isEmpty() ? role.word() : name) + " (" + id + ")";
  }

  String unsignedText() {
    String start = role.word() + "_" + id + "_";
    return team.isEmpty() && name.isEmpty() && types.isEmpty()
        ? "sw1_" + start
        : "sw2_" + start + team + "~" + name + "~" + String.join(".", types) + "_";
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
