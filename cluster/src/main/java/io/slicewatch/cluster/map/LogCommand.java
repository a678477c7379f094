package io.slicewatch.cluster.map;

import java.util.ArrayList;
import java.util.List;

/** A request to change one log's chain. One that no longer fits the chain changes nothing. */
public interface LogCommand extends Command {
  /** The log's ID. */
  int log();

  LogChain applyTo(LogChain chain);

  /**
   * Ends the open segment and opens the next, whose pair has already synced its start.
   *
   * @param epoch the segment that is expected to be open
   * @param releases expected too: a node that was released meanwhile may have deleted that start
   */
  record Seal(int log, long epoch, long releases, Segment next) implements LogCommand {
    @Override
    public LogChain applyTo(LogChain chain) {
      boolean expected = chain.open().epoch() == epoch && chain.releases() == releases;
      return expected ? chain.continuedBy(next) : chain;
    }
  }

  /** A node that was asked for a copy of a sealed segment has synced one. */
  record Copied(int log, long epoch, long releases, int node) implements LogCommand {
    @Override
    public LogChain applyTo(LogChain chain) {
      if (chain.releases() != releases) {
        return chain;
      }
      List<Segment> segments = chain.segments().stream().map(this::promote).toList();
      return chain.with(chain.trimOffset(), segments, chain.candidates(), chain.voucher());
    }

    private Segment promote(Segment segment) {
      if (segment.epoch() != epoch || !segment.joining().contains(node)) {
        return segment;
      }
      List<Integer> holders = new ArrayList<>(segment.holders());
      holders.add(node);
      return segment.heldBy(holders, segment.joining().stream().filter(id -> id != node).toList());
    }
  }

  /** An operator lets a restarted node seal a segment with what its disk holds. */
  record Vouch(int log, long epoch, Voucher voucher) implements LogCommand {
    @Override
    public LogChain applyTo(LogChain chain) {
      List<Segment> covered = voucher.restored() ? chain.segments() : List.of(chain.open());
      return chain.open().epoch() == epoch
              && covered.stream().anyMatch(segment -> segment.holders().contains(voucher.node()))
          ? chain.with(chain.trimOffset(), chain.segments(), chain.candidates(), voucher)
          : chain;
    }
  }

  /**
   * A restored node lacks the rest of a sealed segment, and no running node has it. A lane is
   * trimmed past it, since a shard that read on could miss the start of a gap that is still open.
   */
  record GiveUp(int log, long epoch, long offset, long atNs) implements LogCommand {
    @Override
    public LogChain applyTo(LogChain chain) {
      int index = chain.indexOf(offset);
      if (index < 0
          || chain.segments().get(index).epoch() != epoch
          || chain.open().epoch() == epoch) {
        return chain;
      } else if (log != LogChain.VERDICTS) {
        return chain.trimmedTo(chain.endOf(index));
      }
      List<Segment> segments = new ArrayList<>(chain.segments());
      segments.add(index + 1, Segment.of(new Loss(offset, chain.endOf(index), atNs)));
      return chain.with(chain.trimOffset(), segments, chain.candidates(), chain.voucher());
    }
  }

  /** The log's owner no longer needs the entries below an offset. */
  record Trim(int log, long offset) implements LogCommand {
    @Override
    public LogChain applyTo(LogChain chain) {
      return chain.trimmedTo(offset);
    }
  }
}
