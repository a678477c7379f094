package io.slicewatch.cluster.log;

import io.slicewatch.cluster.log.LogMessage.Fenced;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the open segment that an earlier process wrote.
 *
 * <p>Its disk may be an old one, and nothing on that disk can tell. So it never takes another entry
 * in this segment, and it seals the segment only if the other copy is no longer, or if an operator
 * vouches for it.
 */
final class Restart {
  private final LogSite site;
  private final long epoch;
  private @Nullable Remains remains;
  private long peerEnd = Long.MAX_VALUE;

  Restart(LogSite site, Runnable recovered) {
    this.site = site;
    this.epoch = site.chain().open().epoch();
    long firstOffset = site.chain().open().firstOffset();
    SegmentFiles files = site.folder().segment(epoch);
    files.readHead(head ->
        files.recoverTail(
            head == null ? firstOffset : head.offset(),
            tail -> {
              remains = new Remains(head, tail);
              recovered.run();
            }));
  }

  @Nullable Remains remains() {
    return remains;
  }

  boolean hasHeardPeer() {
    return peerEnd != Long.MAX_VALUE;
  }

  void peerEndsAt(long end) {
    peerEnd = end;
  }

  /** Tells the other copy, which fails over at once if it has not restarted. */
  void announce() {
    if (remains != null) {
      site.send(site.peer(), new Fenced(epoch, remains.tail().end(), true));
    }
  }

  /** What to seal the segment with, or null while this copy may lack a committed entry. */
  @Nullable Remains trusted() {
    boolean longest = remains != null && remains.tail().end() >= peerEnd;
    return longest || site.chain().vouched() == site.node() ? remains : null;
  }
}
