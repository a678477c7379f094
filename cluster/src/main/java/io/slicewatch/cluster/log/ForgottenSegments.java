package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.LogCommand;
import io.slicewatch.cluster.map.Segment;
import java.util.ArrayList;
import java.util.List;

/**
 * Has the controller accept again the segments that this node served, but that the map lacks. That
 * happens when an override starts from a map that is older than a failover.
 */
final class ForgottenSegments {
  private final LogSite site;
  private final List<Opening> served = new ArrayList<>();

  ForgottenSegments(LogSite site) {
    this.site = site;
  }

  /** Reads what an earlier process left. */
  void find() {
    for (SegmentFiles files : site.folder().segmentsAfter(site.generation())) {
      files.readOpening(opening ->
          files.recoverTail(
              opening.preparedEnd(),
              tail -> {
                if (tail.end() > opening.preparedEnd()) {
                  served.add(opening);
                  remind();
                }
              }));
    }
  }

  /** Call this now and then. */
  void remind() {
    LogChain chain = site.chain();
    served.removeIf(opening -> Segment.generation(opening.segment().epoch()) <= site.generation());
    for (Opening opening : served) {
      if (opening.follows() == chain.open().epoch()) {
        site.request(
            new LogCommand.Seal(
                chain.id(), opening.follows(), chain.releases(), opening.segment()));
      }
    }
  }
}
