package io.slicewatch.server.api;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The troubles that {@code status} reports, in the form in which destinations are told of them.
 *
 * @param leader the controller's, if this node can reach one
 */
public record Findings(@Nullable Integer leader, List<Trouble> troubles) {
  public static Findings of(ClusterAccess cluster) {
    StatusReport status = cluster.status();
    List<Trouble> troubles = new ArrayList<>();
    status.waits().forEach(wait -> troubles.add(troubleOf(wait)));
    status.warnings().forEach(warning -> troubles.add(Trouble.of(warning, null)));
    return new Findings(status.leader(), troubles);
  }

  /**
   * Its ID leaves out what may change at every look: the rules, a source's state, and an outlook.
   */
  static Trouble troubleOf(StatusWaits.Wait wait) {
    String subject =
        wait.source() != null
            ? "source " + wait.source() + " " + wait.command()
            : wait.reason().replaceFirst("(?<= behind), and .*", "");
    String rules =
        wait.rules().isEmpty() ? "" : ", and holds up " + String.join(", ", wait.rules());
    return Trouble.about(subject, wait.reason() + rules, wait.command());
  }
}
