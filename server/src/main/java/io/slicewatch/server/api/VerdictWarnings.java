package io.slicewatch.server.api;

import io.slicewatch.cluster.verdicts.VerdictMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What {@code status} says about verdicts that do not reach those who should have them. */
final class VerdictWarnings {
  private static final long DISK_WARNING_NS = Duration.ofHours(1).toNanos();

  private VerdictWarnings() {}

  static List<String> of(Survey survey) {
    VerdictMessage.Summary log = survey.verdicts();
    if (log == null) {
      return survey.map().logs().isEmpty()
          ? List.of()
          : List.of("the verdict log is not answering");
    }
    List<String> warnings = new ArrayList<>();
    if (log.cutByDiskNs() != 0 && survey.nowNs() - log.cutByDiskNs() < DISK_WARNING_NS) {
      warnings.add(
          "the oldest verdicts were dropped early, for want of disk; see 'slicewatch retention'");
    }
    log.values()
        .forEach((key, value) -> {
          if (key.startsWith(DeliveryProgress.KEY_PREFIX)
              && survey.map().settings().values().containsKey(key)) {
            String name = key.substring(DeliveryProgress.KEY_PREFIX.length());
            warnings.addAll(DeliveryProgress.fromBytes(value).warnings(name));
          }
        });
    return warnings;
  }
}
