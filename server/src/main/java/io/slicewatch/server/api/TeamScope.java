package io.slicewatch.server.api;

import io.slicewatch.cluster.map.Author;
import io.slicewatch.cluster.teams.TeamSettings;
import io.slicewatch.rules.syntax.RuleFile;
import io.slicewatch.rules.syntax.TeamNames;
import io.slicewatch.server.http.Call;
import io.slicewatch.server.http.HttpFailure;
import io.slicewatch.server.security.AccessToken;

/**
 * The team that a request is about: the one in its parameter {@code team}, or else its token's.
 *
 * @param team {@link TeamNames#NONE} if there is neither
 * @param holder who holds the token, or empty on a node without credentials
 */
public record TeamScope(String team, String holder) {
  /** The scope of a request that only reads, which may be about any team. */
  public static TeamScope toRead(Call call) {
    AccessToken token = call.token();
    String named = named(call);
    return new TeamScope(
        named.isEmpty() && token != null ? token.team() : named,
        token == null ? "" : token.holder());
  }

  /** The scope of an order. Its team exists, and the token may act for it. */
  public static TeamScope toChange(Call call, ClusterAccess cluster) {
    TeamScope scope = toRead(call);
    AccessToken token = call.token();
    if (token != null && !token.team().isEmpty() && !token.team().equals(scope.team)) {
      throw new HttpFailure(403, "this token is for team " + token.team() + ", not " + scope.team);
    }
    requireTeam(scope.team, cluster);
    return scope;
  }

  static void requireTeam(String team, ClusterAccess cluster) {
    if (!team.isEmpty()
        && TeamSettings.find(cluster.map().settings(), team) == null
        && TeamSettings.find(cluster.newestMap().settings(), team) == null) {
      throw HttpFailure.badRequest(
          "the cluster has no team %s. An operator adds it with 'slicewatch teams set %s'"
              .formatted(team, team));
    }
  }

  /** The parameter {@code team} alone, or {@link TeamNames#NONE}. */
  static String named(Call call) {
    String team = call.parameter("team");
    if (team != null && !TeamNames.isTeam(team)) {
      throw HttpFailure.badRequest(TeamNames.FORM);
    }
    return team == null ? TeamNames.NONE : team;
  }

  /** Whether a rule or a destination is among those meant. With no team, all are. */
  public boolean includes(String name) {
    return team.isEmpty() || TeamNames.teamOf(name).equals(team);
  }

  /** The full name of a rule or a destination that is to be changed. */
  public String own(String name) {
    String full = TeamNames.fullName(team, name);
    return requireOwn(full, TeamNames.teamOf(full));
  }

  /** The same for a file. */
  String ownFile(String path) {
    if (RuleFile.baseName(path).isEmpty()) {
      throw HttpFailure.badRequest("'" + path + "' is not the name of a file");
    }
    String full = TeamNames.fileOf(team, path);
    return requireOwn(full, TeamNames.teamOfFile(full));
  }

  Author author() {
    return new Author(team, holder);
  }

  private String requireOwn(String name, String owner) {
    if (!team.isEmpty() && !team.equals(owner)) {
      throw new HttpFailure(403, name + " does not belong to team " + team);
    }
    return name;
  }
}
