package io.slicewatch.cluster.log;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.cluster.log.LogMessage.Fetch;
import io.slicewatch.cluster.log.LogMessage.Fetched;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.runtime.Context;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** Reads committed entries from this node's files, and failing that from any other holder. */
final class LogReader {
  private static final long FETCH_TIMEOUT_NS = SECONDS.toNanos(1);

  /** Hears of an entry that this node should hold and cannot read. */
  interface DamageListener {
    void unreadable(long epoch, long offset);
  }

  private final LogSite site;
  private final Map<Long, Consumer<List<byte[]>>> fetches = new HashMap<>();

  /** The nodes that did not answer when they were last asked. */
  private final Set<Integer> silent = new HashSet<>();

  private DamageListener damage = (_, _) -> {};
  private int lastHelpful = LogChain.NOBODY;

  LogReader(LogSite site) {
    this.site = site;
  }

  void onDamage(DamageListener listener) {
    damage = listener;
  }

  /** Gives entries from an offset on and below a committed end, never within this call. */
  void read(long offset, long committedEnd, int maxBytes, Consumer<List<byte[]>> done) {
    Consumer<List<byte[]>> later =
        entries -> site.context().schedule(0, () -> done.accept(entries));
    LogChain chain = site.chain();
    int index = chain.indexOf(offset);
    if (index < 0 || offset >= committedEnd || chain.lossAt(offset) != null) {
      later.accept(List.of());
      return;
    }
    Segment segment = chain.segments().get(index);
    long end = Math.min(committedEnd, chain.endOf(index));
    readHere(
        segment.epoch(),
        offset,
        end,
        maxBytes,
        entries -> {
          if (entries.isEmpty()) {
            fetch(segment, offset, end, maxBytes, later);
          } else {
            later.accept(entries);
          }
        });
  }

  /** Asks the segment's other holders in turn. */
  void fetch(Segment segment, long offset, long end, int maxBytes, Consumer<List<byte[]>> done) {
    Iterator<Integer> holders =
        Stream.concat(segment.holders().stream(), segment.joining().stream())
            .filter(node -> node != site.node())
            .sorted(
                Comparator.comparing((Integer node) -> node != lastHelpful)
                    .thenComparing(node -> !site.isUp(node)))
            .iterator();
    fetchFromNext(
        holders, request -> new Fetch(request, segment.epoch(), offset, end, maxBytes), done);
  }

  /**
   * Whether a fetch that gave nothing was answered by every other holder, but some that are down.
   */
  boolean heardAllOf(Segment segment, List<Integer> excused) {
    return silent.stream()
        .filter(segment::involves)
        .allMatch(node -> excused.contains(node) && !site.isUp(node));
  }

  void serve(int node, Fetch fetch) {
    readHere(
        fetch.epoch(),
        fetch.offset(),
        fetch.end(),
        fetch.maxBytes(),
        entries -> site.send(node, new Fetched(fetch.request(), entries)));
  }

  void receive(int node, Fetched fetched) {
    silent.remove(node);
    finish(fetched);
  }

  private void finish(Fetched fetched) {
    Consumer<List<byte[]>> waiting = fetches.remove(fetched.request());
    if (waiting != null) {
      waiting.accept(fetched.entries());
    }
  }

  private void readHere(
      long epoch, long offset, long end, int maxBytes, Consumer<List<byte[]>> done) {
    site.folder()
        .segment(epoch)
        .read(
            offset,
            end,
            maxBytes,
            entries -> {
              if (entries.isEmpty()) {
                damage.unreadable(epoch, offset);
              }
              done.accept(entries);
            });
  }

  /** The last holder gets longer, since there is nobody else to ask. */
  private void fetchFromNext(
      Iterator<Integer> holders, LongFunction<Fetch> fetch, Consumer<List<byte[]>> done) {
    if (!holders.hasNext()) {
      done.accept(List.of());
      return;
    }
    int holder = holders.next();
    long request = site.context().random().nextLong();
    long timeoutNs = holders.hasNext() ? FETCH_TIMEOUT_NS : 3 * FETCH_TIMEOUT_NS;
    Context.Timer timeout =
        site.context()
            .schedule(
                timeoutNs,
                () -> {
                  silent.add(holder);
                  finish(new Fetched(request, List.of()));
                });
    fetches.put(
        request,
        entries -> {
          timeout.cancel();
          lastHelpful = entries.isEmpty() ? LogChain.NOBODY : holder;
          if (entries.isEmpty()) {
            fetchFromNext(holders, fetch, done);
          } else {
            done.accept(entries);
          }
        });
    site.send(holder, fetch.apply(request));
  }
}
