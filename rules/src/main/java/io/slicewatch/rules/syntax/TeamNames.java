package io.slicewatch.rules.syntax;

import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a name says whose it is. Team {@code cards} has the file {@code @cards/main.rules}, and rules
 * and destinations such as {@code cards.in_time}. All other names belong to {@link #NONE}.
 */
public final class TeamNames {
  /** The team of whatever has none, and so is the operators'. */
  public static final String NONE = "";

  /** What {@link #isTeam} demands, in words. */
  public static final String FORM =
      "a team's name is up to 32 lower-case ASCII letters, digits and _, and starts with a letter";

  private static final Pattern TEAM = Pattern.compile("[a-z][a-z0-9_]{0,31}");
  private static final Pattern FILE = Pattern.compile("@(" + TEAM + ")/[^/]+");

  private TeamNames() {}

  public static boolean isTeam(String name) {
    return TEAM.matcher(name).matches();
  }

  /** The team of a rule or a destination. */
  public static String teamOf(String name) {
    return name.substring(0, Math.max(0, name.indexOf('.')));
  }

  /** The name of a rule or a destination within its team. */
  public static String shortName(String name) {
    return name.substring(name.indexOf('.') + 1);
  }

  /** The full name of a team's rule or destination. One that has a team already keeps that. */
  public static String fullName(String team, String name) {
    return team.isEmpty() || name.contains(".") ? name : team + "." + name;
  }

  public static String teamOfFile(String name) {
    Matcher file = FILE.matcher(name);
    return file.matches() ? file.group(1) : NONE;
  }

  /** The name that a cluster stores a file under: the base name of a path that names no team. */
  public static String storedName(String path) {
    return teamOfFile(path).isEmpty() ? RuleFile.baseName(path) : path;
  }

  /** The name of a team's file. A path that names a team already keeps that. */
  public static String fileOf(String team, String path) {
    return team.isEmpty() || !teamOfFile(path).isEmpty()
        ? path
        : "@" + team + "/" + RuleFile.baseName(path);
  }

  /** Those of some texts, by file name, that are a team's. */
  public static Map<String, String> filesOf(String team, Map<String, String> files) {
    Map<String, String> own = new TreeMap<>(files);
    own.keySet().removeIf(name -> !teamOfFile(name).equals(team));
    return own;
  }

  /** A team as a message names it. */
  public static String describe(String team) {
    return team.isEmpty() ? "the operators" : "team " + team;
  }
}
