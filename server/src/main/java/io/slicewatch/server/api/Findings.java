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
    for (StatusWaits.Wait wait : status.waits()) {
      String rules =
          wait.rules().isEmpty() ? "" : ", and holds up " + String.join(", ", wait.rules());
      troubles.add(Trouble.of(wait.reason() + rules, wait.command()));
    }
    status.warnings().forEach(warning -> troubles.add(Trouble.of(warning, null)));
    return new Findings(status.leader(), troubles);
  }
}
