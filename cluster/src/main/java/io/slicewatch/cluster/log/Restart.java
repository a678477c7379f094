package io.slicewatch.cluster.log;

import io.slicewatch.cluster.log.LogMessage.AskHead;
import io.slicewatch.cluster.log.LogMessage.Fenced;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Voucher;
import org.jspecify.annotations.Nullable;

/**
 * A copy of the open segment that an earlier process wrote.
 *
 * <p>Its disk may be an old one, and nothing on that disk can tell. So it never takes another entry
 * in this segment, and it seals the segment only if the other copy is no longer, or if that is
 * silent and an operator has vouched for this very process.
 */
final class Restart {
  private static final int ABSENT_TICKS = 10;

  private final LogSite site;
  private final long epoch;
  private final boolean isRestored;
  private @Nullable FencedContents contents;
  private boolean isPeerRestored;
  private boolean isPeerHeadless;
  private long peerEnd = Long.MAX_VALUE;
  private int silentTicks;

  Restart(LogSite site, boolean isRestored, Runnable recovered) {
    this.isRestored = isRestored;
    this.site = site;
    this.epoch = site.chain().open().epoch();
    long firstOffset = site.chain().open().firstOffset();
    SegmentFiles files = site.folder().segment(epoch);
    files.readHead(head ->
        files.recoverTail(
            head == null ? firstOffset : head.offset(),
            tail -> {
              contents = new FencedContents(head, tail);
              recovered.run();
            }));
  }

  @Nullable FencedContents contents() {
    return contents;
  }

  /** A longer copy that has fallen silent again is as absent as one that never answered. */
  boolean missesPeer() {
    return silentTicks >= ABSENT_TICKS;
  }

  /** Takes the other copy's head in place of its own, if it can be replayed from. */
  void heard(Head other) {
    if (contents != null && contents.head() == null && other.offset() <= contents.tail().end()) {
      contents.tail().commitTo(other.offset());
      contents = new FencedContents(other, contents.tail());
    }
  }

  void heard(Fenced peer) {
    peerEnd = peer.end();
    isPeerRestored = peer.restored();
    isPeerHeadless = peer.headless();
    silentTicks = 0;
  }

  /** Tells the other copy, which fails over at once if it has not restarted. */
  void tick() {
    silentTicks = Math.min(silentTicks + 1, ABSENT_TICKS);
    if (contents != null) {
      boolean isHeadless = contents.head() == null;
      site.send(
          site.peer(), new Fenced(epoch, contents.tail().end(), true, isRestored, isHeadless));
      if (awaitsHead()) {
        site.send(site.peer(), new AskHead(epoch));
      }
    }
  }

  /** Without a head, the longer of two restored copies would give up all of a lane's entries. */
  private boolean awaitsHead() {
    return contents != null
        && contents.head() == null
        && isRestored
        && isPeerRestored
        && !isPeerHeadless
        && contents.tail().end() > peerEnd
        && site.chain().id() != LogChain.VERDICTS;
  }

  /** What to seal the segment with, or null while this copy may lack a committed entry. */
  @Nullable FencedContents trusted() {
    if (contents == null) {
      return null;
    }
    // An empty disk shows nothing of how long the segment was. The restored copy seals it.
    // Of two restored copies, one without its head would give up all of a lane's entries.
    boolean yields = contents.head() == null && isPeerRestored && !(isRestored && isPeerHeadless);
    boolean isLongest = yields ? contents.tail().end() > peerEnd : contents.tail().end() >= peerEnd;
    if (isLongest && !awaitsHead()) {
      boolean losesEntries = isRestored && (isPeerRestored || isPeerHeadless);
      return new FencedContents(contents.head(), contents.tail(), losesEntries);
    }
    Voucher voucher = site.voucher();
    if (voucher == null || !voucher.missing().contains(site.peer()) || !missesPeer()) {
      return null;
    }
    return new FencedContents(contents.head(), contents.tail(), isRestored || voucher.restored());
  }
}
