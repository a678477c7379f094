package io.slicewatch.cluster.node;

import io.slicewatch.engine.paths.SieveObstacles;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.List;

/**
 * Warns whoever changes rules of those that will cost more: a rule whose steps the sieve cannot
 * take, and an event that must go to every shard.
 */
final class SieveWarnings {
  private SieveWarnings() {}

  /** Returns the warnings about the versions that some rules would start. */
  static List<String> of(Program present, RuleSet next) {
    List<RuleVersion> versions = present.followedBy(next).rules();
    List<String> warnings = new ArrayList<>();
    for (RuleVersion rule : versions.subList(present.rules().size(), versions.size())) {
      String obstacle = SieveObstacles.ofRule(rule.written());
      if (obstacle != null) {
        warnings.add(
            "warning: %s: the sieve takes none of its steps, since %s"
                .formatted(rule.name(), obstacle));
      }
      int own = rule.layout().ownParameter();
      for (Route route : rule.routes()) {
        if (own >= 0 && route.kind() == Route.Kind.EVERYWHERE) {
          warnings.add(
              "warning: %s: it is placed by '%s', so event '%s' goes to every shard: fine if it is rare"
                  .formatted(
                      rule.name(), rule.written().parameters().get(own), route.type().name()));
        }
      }
    }
    return warnings;
  }
}
