package io.slicewatch.cluster.map;

import io.slicewatch.rules.syntax.TeamNames;

/**
 * Who asked for a change of rules.
 *
 * @param team the team for which it was asked, or {@link TeamNames#NONE}
 * @param name the token's name and ID, or empty if the cluster has no credentials
 */
public record Author(String team, String name) {
  public static final Author OPERATOR = new Author(TeamNames.NONE, "");
}
