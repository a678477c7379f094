package io.slicewatch.cluster.map;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/**
 * This build, and the levels that it supports.
 *
 * <p>A cluster has one level, which fixes what its nodes send and store and what its rules mean. A
 * release that changes any of those adds a level, and does the new thing only at that level. So it
 * can run beside the release before it, and give way to it again, until an operator raises the
 * level. The steps for such a change are in {@code docs/upgrading.md}.
 */
public final class Release {
  /** The level of a cluster whose map names none. */
  static final int FIRST_LEVEL = 1;

  /** The level that release 0.3.0 added. Its changelog lists what waits for it. */
  public static final int SECOND_LEVEL = 2;

  /** The level that release 0.4.0 added. Its changelog lists what waits for it. */
  public static final int THIRD_LEVEL = 3;

  /** Ends the refusal of something that waits for it. */
  public static final String NEEDS_THIRD_LEVEL =
      "needs level 3. Once every node runs this release, run 'slicewatch upgrade finalize'";

  /** The level that release 0.5.0 added. Its changelog lists what waits for it. */
  public static final int FOURTH_LEVEL = 4;

  /** Ends the refusal of something that waits for it. */
  public static final String NEEDS_FOURTH_LEVEL =
      "needs level 4. Once every node runs this release, run 'slicewatch upgrade finalize'";

  private static final int LOWEST_LEVEL = FIRST_LEVEL;
  private static final int HIGHEST_LEVEL = FOURTH_LEVEL;

  private static final String NAME = readName();

  /** This release must not take part in a cluster, and starting it again will not help. */
  public static final class UnsupportedLevelException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    UnsupportedLevelException(String why) {
      super(why);
    }
  }

  private Release() {}

  /** The version, and the commit if the build knew it. */
  public static String name() {
    return NAME;
  }

  public static int lowestLevel() {
    return LOWEST_LEVEL;
  }

  public static int highestLevel() {
    return HIGHEST_LEVEL;
  }

  /** Why a release with these levels cannot run a map, or null if it can. */
  public static @Nullable String whyUnsupported(ClusterMap map, int lowest, int highest) {
    int coming = map.changes().getLast().level();
    if (coming > highest) {
      return "the cluster has been upgraded to level %d, and this node's release supports only level %d. Run the newer release"
          .formatted(coming, highest);
    }
    return map.level() < lowest
        ? "the cluster is at level %d, and this node's release needs level %d. First upgrade to the release between, and finalize that"
            .formatted(map.level(), lowest)
        : null;
  }

  /**
   * Call this before a map is stored, voted for or acted on: this release may have read only part
   * of it.
   */
  public static void requireSupportFor(ClusterMap map) {
    String why = whyUnsupported(map, LOWEST_LEVEL, HIGHEST_LEVEL);
    if (why != null) {
      throw new UnsupportedLevelException(why);
    }
  }

  /**
   * Why this release must run nothing by a map, or null if it may. It opens the folders of release
   * 0.2.0, but sends and stores what a node of that release cannot read.
   */
  public static @Nullable String whyNotBeside(ClusterMap map) {
    return map.members().stream()
        .filter(member -> member.up() && member.abilities().level() == FIRST_LEVEL)
        .map(member ->
            "this node does no work while node %d runs release 0.2.0. Restart every node on this release, or go back and upgrade through 0.3.0"
                .formatted(member.id()))
        .findFirst()
        .orElse(null);
  }

  private static String readName() {
    Properties build = new Properties();
    try (InputStream in = requireNonNull(Release.class.getResourceAsStream("release.properties"))) {
      build.load(in);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String commit = build.getProperty("commit", "");
    return build.getProperty("version")
        + (commit.matches("[0-9a-f]+(-dirty)?") ? "+" + commit : "");
  }
}
