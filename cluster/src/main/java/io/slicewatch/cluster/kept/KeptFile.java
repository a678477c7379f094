package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.log.RecordFormat;
import io.slicewatch.cluster.runtime.Disk;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One node's file of a lane's consecutive entries. Its first record is the lane's head before them,
 * so it can be read with no other file. Records are in the log's {@link RecordFormat}.
 *
 * <p>A <em>tail file</em>, which {@link TailKeeper} writes, has no head, and its last entries may
 * never have been committed. Only its records' checksums tell it from the others.
 *
 * @param startNs no earlier entry holds an event later than this
 * @param tag random, so that a restarted node never writes to a file of its predecessor
 */
public record KeptFile(int node, int lane, long firstOffset, long startNs, int tag) {
  static final String FOLDER = "kept";

  /** These files belong to no segment, and no segment has this epoch. */
  static final RecordFormat FORMAT = new RecordFormat(-1);

  /** That of tail files. Releases that do not know them pass them over as damaged. */
  static final RecordFormat TAIL_FORMAT = new RecordFormat(-2);

  static final int TAGS = 1_000_000_000;

  private static final Pattern NAME =
      Pattern.compile("(\\d{1,9})-(\\d{1,18})-([1-8]?\\d{1,18})-(\\d{1,9})");

  static List<KeptFile> on(Disk disk, int node) {
    return disk.list(FOLDER).stream()
        .map(NAME::matcher)
        .filter(Matcher::matches)
        .map(name ->
            new KeptFile(
                node,
                Integer.parseInt(name.group(1)),
                Long.parseLong(name.group(2)),
                Long.parseLong(name.group(3)),
                Integer.parseInt(name.group(4))))
        .toList();
  }

  /** Its copy on another node. */
  KeptFile copyOn(int other) {
    return new KeptFile(other, lane, firstOffset, startNs, tag);
  }

  String path() {
    return FOLDER + "/" + lane + "-" + firstOffset + "-" + startNs + "-" + tag;
  }
}
