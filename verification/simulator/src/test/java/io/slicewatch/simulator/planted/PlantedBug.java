package io.slicewatch.simulator.planted;

import static io.slicewatch.simulator.faults.Fault.CLUSTER_POWER_LOSS;
import static io.slicewatch.simulator.faults.Fault.DISMISSAL;
import static io.slicewatch.simulator.faults.Fault.HAND_OFFS;
import static io.slicewatch.simulator.faults.Fault.KILL;
import static io.slicewatch.simulator.faults.Fault.MOVE_SHARD;
import static io.slicewatch.simulator.faults.Fault.NEAR_DEADLINES;
import static io.slicewatch.simulator.faults.Fault.ONE_WAY_DELAY;
import static io.slicewatch.simulator.faults.Fault.PAUSE;
import static io.slicewatch.simulator.faults.Fault.POSTS;
import static io.slicewatch.simulator.faults.Fault.SOURCE_DROPS;
import static io.slicewatch.simulator.faults.Fault.SOURCE_HOST_LOSS;
import static io.slicewatch.simulator.faults.Fault.SOURCE_STRAGGLES;
import static io.slicewatch.simulator.faults.Fault.SOURCE_VANISHES;
import static io.slicewatch.simulator.faults.Fault.SPLIT_SHARD;

import io.slicewatch.cluster.lane.KeptOut;
import io.slicewatch.cluster.lane.Post;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import io.slicewatch.engine.Verdicts;
import io.slicewatch.simulator.Outcome;
import io.slicewatch.simulator.Recipe;
import io.slicewatch.simulator.Simulation;
import io.slicewatch.simulator.faults.Fault;
import io.slicewatch.wire.Tags;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Bugs that the simulator must catch. Each spoils one value at one place in the product. */
public enum PlantedBug {
  DISCARDS_KEYED_VERDICTS_AFTER_A_DROP(Place.VERDICTS, SOURCE_DROPS) {
    @Override
    Object spoiled(Object sink) {
      Set<String> rulesWithDrops = new HashSet<>();
      return filtered(
          sink,
          (verdict, out) -> {
            if (verdict.gaps().stream().anyMatch(gap -> gap.cause().equals("dropped"))) {
              rulesWithDrops.add(verdict.rule().name());
            }
            if (verdict.binding().isEmpty() || !rulesWithDrops.contains(verdict.rule().name())) {
              out.accept(verdict);
            }
          });
    }
  },

  CALLS_EVERY_FAILURE_A_SUSPECT(Place.VERDICTS) {
    @Override
    Object spoiled(Object sink) {
      return filtered(
          sink,
          (verdict, out) ->
              out.accept(
                  verdict.isViolation() ? Verdicts.suspect(verdict, "race", List.of()) : verdict));
    }
  },

  ACCUSES_WHAT_A_GAP_COULD_HAVE_SAVED(Place.VERDICTS, SOURCE_HOST_LOSS, SOURCE_DROPS) {
    @Override
    Object spoiled(Object sink) {
      return filtered(
          sink,
          (verdict, out) ->
              out.accept(
                  verdict.suspect() && !verdict.gaps().isEmpty() ? accusing(verdict) : verdict));
    }
  },

  NEVER_RELEASES_WHAT_A_GAP_HELD_BACK(Place.VERDICTS, SOURCE_VANISHES, DISMISSAL) {
    @Override
    Object spoiled(Object sink) {
      return filtered(
          sink,
          (verdict, out) -> {
            if (!verdict.isViolation() || verdict.decidedNs() == verdict.timeNs()) {
              out.accept(verdict);
            }
          });
    }
  },

  KEEPS_QUIET_ABOUT_GAPS(Place.VERDICTS, SOURCE_DROPS) {
    @Override
    Object spoiled(Object sink) {
      return filtered(
          sink,
          (verdict, out) -> {
            if (!verdict.binding().isEmpty()) {
              out.accept(verdict);
            }
          });
    }
  },

  IGNORES_RACES(Place.VERDICTS, HAND_OFFS, ONE_WAY_DELAY) {
    @Override
    Object spoiled(Object sink) {
      return filtered(
          sink, (verdict, out) -> out.accept(verdict.suspect() ? accusing(verdict) : verdict));
    }
  },

  TAKES_STAMPS_AS_EXACT(
      new Place("wire.EventCursor", "earlyNs|lateNs", null), HAND_OFFS, NEAR_DEADLINES) {
    @Override
    Object spoiled(Object errorNs) {
      return 0L;
    }
  },

  FORGETS_WHAT_TAGS_PROVE(new Place("wire.EventCursor", "tagNs", null), HAND_OFFS) {
    @Override
    Object spoiled(Object tagNs) {
      return Tags.NONE;
    }
  },

  APPLIES_A_RETRY_TWICE(new Place("cluster.lane.PostIntake", "take", "Post"), POSTS, KILL) {
    @Override
    Object spoiled(Object sent) {
      Post post = (Post) sent;
      List<Post.Part> parts =
          post.parts().stream()
              .map(part -> part.numbering() == Post.Numbering.KEY ? withNewKey(part) : part)
              .toList();
      return new Post(post.schemas(), parts, post.values(), post.arrival());
    }
  },

  STARTS_A_GAP_A_MINUTE_EARLY(
      new Place("cluster.lane.PostTrouble", "keptOut", "KeptOut"), POSTS, PAUSE) {
    @Override
    Object spoiled(Object stretch) {
      KeptOut posts = (KeptOut) stretch;
      return new KeptOut(posts.fromNs() - 60_000_000_000L, posts.untilNs(), posts.wereOnlySlow());
    }
  },

  RUNS_THE_FRONTIER_AHEAD(new Place("wire.DataFrame", "promiseNs", null), SOURCE_STRAGGLES) {
    @Override
    Object spoiled(Object promiseNs) {
      return (long) promiseNs > 0 ? (long) promiseNs + 400_000_000 : promiseNs;
    }
  },

  /** The row keeps its deadline, or the next checkpoint would be refused before the oracle saw. */
  LOSES_TIMERS_ON_RESTORE(
      new Place("engine.rows.Shelves", "place", "long"),
      MOVE_SHARD,
      SPLIT_SHARD,
      CLUSTER_POWER_LOSS) {
    @Override
    Object spoiled(Object deadlineNs) {
      boolean isRestored =
          StackWalker.getInstance()
              .walk(frames ->
                  frames.limit(7).anyMatch(f -> f.getClassName().endsWith("SnapshotReader")));
      return isRestored ? Math.max((long) deadlineNs, Long.MAX_VALUE / 2) : deadlineNs;
    }
  },

  /** N6500. */
  LEAVES_A_DEAD_CLAIM_AT_A_NEW_MAP(new Place("engine.order.Inbox", "share", "SharedRoom")) {
    @Override
    Object spoiled(Object room) throws ReflectiveOperationException {
      Field queue = room.getClass().getDeclaredField("waiting");
      queue.setAccessible(true);
      @SuppressWarnings("unchecked")
      Set<Object> claims = (Set<Object>) queue.get(room);
      if (!claims.isEmpty()) {
        claims.clear();
        claims.add(new Object());
      }
      return room;
    }
  },

  /** N6251 and N7300. */
  COPIES_LANES_UNTIL_THE_DISK_IS_FULL(
      new Place("cluster.services.DiskRoom", "takesLaneCopies|takesRepairs", null)) {
    @Override
    Object spoiled(Object hasRoom) {
      return true;
    }
  },

  /** N7010. The other rules always seem to have kept up with the clock. */
  BLAMES_A_RULE_FOR_THE_BACKLOG(new Place("cluster.shard.RuleShares", "after", "4")) {
    @Override
    Object spoiled(Object othersNs) {
      return Long.MAX_VALUE / 2 + KEYS.addAndGet(Duration.ofMinutes(1).toNanos());
    }
  };

  /**
   * Where a bug is planted.
   *
   * @param methods a pattern for their names
   * @param argument the one that is spoiled, by its type's simple name or its place from 1, or null
   *     for the result
   */
  record Place(String inProject, String methods, @Nullable String argument) {
    static final Place VERDICTS = new Place("engine.rows.Engine", "create", "VerdictSink");

    String className() {
      return "io.slicewatch." + inProject;
    }
  }

  private static final AtomicLong KEYS = new AtomicLong();
  private static final ThreadLocal<@Nullable PlantedBug> ACTIVE = new ThreadLocal<>();

  @SuppressWarnings("ImmutableEnumChecker")
  private final Place place;

  @SuppressWarnings("ImmutableEnumChecker")
  private final Set<Fault> faults;

  /**
   * @param faults those that bring it out, so that few seeds are needed
   */
  PlantedBug(Place place, Fault... faults) {
    this.place = place;
    this.faults = Set.of(faults);
  }

  Place place() {
    return place;
  }

  abstract Object spoiled(Object value) throws ReflectiveOperationException;

  /** Runs a seed with a bug's faults, and returns its report. Only a patched copy has the bug. */
  public static String run(String bugName, long seed, boolean planted) {
    PlantedBug bug = valueOf(bugName);
    ACTIVE.set(planted ? bug : null);
    Outcome outcome = new Simulation(new Recipe(seed, bug.faults, 3), _ -> {}).run();
    return outcome.report();
  }

  /** Patched code calls this with the value at a bug's place. */
  public static Object spoil(Object value, int bug) throws ReflectiveOperationException {
    PlantedBug active = ACTIVE.get();
    return active != null && active.equals(values()[bug]) ? active.spoiled(value) : value;
  }

  /** The same for a number. */
  public static long spoil(long value, int bug) throws ReflectiveOperationException {
    return (long) spoil((Object) value, bug);
  }

  /** The same for an answer. */
  public static boolean spoil(boolean value, int bug) throws ReflectiveOperationException {
    return (boolean) spoil((Object) value, bug);
  }

  /** The witness rule is spared, since the oracle would notice any harm to it far too easily. */
  private static VerdictSink filtered(Object sink, BiConsumer<Verdict, VerdictSink> filter) {
    VerdictSink out = (VerdictSink) sink;
    return verdict -> {
      if (verdict.rule().name().endsWith("_witness")) {
        out.accept(verdict);
      } else {
        filter.accept(verdict, out);
      }
    };
  }

  private static Post.Part withNewKey(Post.Part part) {
    return new Post.Part(
        part.source(),
        part.numbering(),
        KEYS.incrementAndGet(),
        part.firstSequence(),
        part.ownTimes(),
        part.lines());
  }

  private static Verdict accusing(Verdict suspect) {
    return new Verdict(
        suspect.id(),
        Verdict.Kind.VIOLATION,
        suspect.rule(),
        suspect.binding(),
        suspect.timeNs(),
        suspect.decidedNs(),
        suspect.message(),
        suspect.evidence(),
        "",
        List.of());
  }
}
