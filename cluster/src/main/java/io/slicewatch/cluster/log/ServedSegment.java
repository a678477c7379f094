package io.slicewatch.cluster.log;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.map.Segment;
import io.slicewatch.cluster.runtime.Disk;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A segment that a node has served, but that its map lacks. Nothing waits for a map to be stored,
 * so only lost voters may have known of it. An override therefore asks every node for such
 * segments, and puts them into the map that it starts from, before any log can move on without
 * them.
 */
public record ServedSegment(int log, Opening opening) {
  private record Unmapped(int log, SegmentFiles files) {}

  /** Reads from a disk those that are newer than a map. */
  public static void find(Disk disk, @Nullable ClusterMap map, Consumer<List<ServedSegment>> done) {
    List<Unmapped> unmapped = new ArrayList<>();
    for (String name : disk.list("log").stream().filter(n -> n.matches("-?\\d{1,9}")).toList()) {
      int log = Integer.parseInt(name);
      LogChain chain = map == null ? null : map.findLog(log);
      int mapped = chain == null ? 0 : Segment.generation(chain.open().epoch());
      for (String segment : disk.list("log/" + log)) {
        long epoch =
            segment.matches(LogFolder.SEGMENT_NAME)
                ? HexFormat.fromHexDigitsToLong(segment)
                : Segment.FOUNDING;
        if (Segment.generation(epoch) > mapped) {
          unmapped.add(new Unmapped(log, LogFolder.filesOf(disk, log, epoch)));
        }
      }
    }
    keepServed(unmapped.iterator(), new ArrayList<>(), done);
  }

  private static void keepServed(
      Iterator<Unmapped> rest, List<ServedSegment> served, Consumer<List<ServedSegment>> done) {
    if (!rest.hasNext()) {
      done.accept(served);
      return;
    }
    Unmapped next = rest.next();
    next.files.readOpeningIfServed(opening -> {
      next.files.close();
      if (opening != null) {
        served.add(new ServedSegment(next.log, opening));
      }
      keepServed(rest, served, done);
    });
  }

  /** The committed map that was stored with the segment, if one was. */
  public @Nullable ClusterMap storedMap() {
    Opening.SegmentOrigin origin = opening.origin();
    return origin == null || origin.map() == null ? null : origin.map().unpack();
  }

  /** Makes each log of a map end with the newest of these segments, if that is newer. */
  public static ClusterMap restore(ClusterMap before, List<ServedSegment> served) {
    ClusterMap map = before;
    Comparator<ServedSegment> byAge =
        Comparator.comparingLong(each -> each.opening.segment().epoch());
    for (ServedSegment each : served.stream().sorted(byAge).toList()) {
      map = each.restoreInto(map);
    }
    return map;
  }

  private ClusterMap restoreInto(ClusterMap before) {
    LogChain mapped = before.findLog(log);
    Segment segment = opening.segment();
    if (mapped == null
        || Segment.generation(segment.epoch()) <= Segment.generation(mapped.open().epoch())) {
      return before;
    }
    Opening.SegmentOrigin origin = opening.origin();
    LogChain chain;
    if (mapped.open().epoch() == opening.follows()) {
      chain = mapped.continuedBy(segment);
    } else if (origin != null && origin.branch() == before.control().lineage().branch()) {
      chain = origin.chain().trimmedTo(mapped.trimOffset()).continuedBy(segment);
    } else {
      return before;
    }
    ClusterMap map = before.with(chain);
    for (Member member : origin == null ? List.<Member>of() : origin.members()) {
      if (map.member(member.id()) == null && chain.nodes().contains(member.id())) {
        map = map.with(member.withState(false, member.draining()));
      }
    }
    return chain.nodes().stream().map(map::member).anyMatch(member -> member == null)
        ? before
        : map;
  }
}
