package io.slicewatch.cli;

import io.slicewatch.cluster.kept.KeptCatalog;
import io.slicewatch.cluster.kept.Playback;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.engine.VerdictJson;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import io.slicewatch.traces.FileSpill;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the commands that read a cluster's kept events, and the reading itself. */
final class KeptEventOptions {
  private static final long PROGRESS_EVERY_S = 2;

  /** The newest events are kept a moment after they happen, which is no reason to complain. */
  private static final long USUAL_LAG_NS = TimeUnit.SECONDS.toNanos(10);

  /**
   * What was played.
   *
   * @param untilNs every rule got this far
   * @param isWhole whether nothing is missing after its start
   */
  record Played(long fromNs, long untilNs, long events, boolean isWhole) {
    String times() {
      return "from " + VerdictJson.time(fromNs) + " to " + VerdictJson.time(untilNs);
    }
  }

  /** What is taken to have happened before the first event that is played. */
  enum Past {
    UNKNOWN,
    /** Nothing, if the start is the one that the user meant. */
    EMPTY_AS_STATED,
    IRRELEVANT
  }

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = Units.Moment.class,
      description = "Start here: RFC 3339, or an age such as 24h. Default: the oldest kept event.")
  @Nullable Instant since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = Units.Moment.class,
      description = "Stop here. Default: now.")
  @Nullable Instant until;

  @Option(
      names = "--read-rate",
      paramLabel = "SIZE",
      description = "Read at most this much a second from the nodes. Default: 100m.")
  String readRate = "100m";

  @Option(
      names = "--temp-dir",
      paramLabel = "DIR",
      description = "Where events wait for a slow source, if they do not fit in memory.")
  Path tempDir = Path.of(System.getProperty("java.io.tmpdir"));

  // This lets a run start before the declarations did. It is off because it gives false violations
  // for a type that anything else sends too. See journal/switches.md.
  @Option(
      names = "--emitted",
      paramLabel = "TYPE",
      split = ",",
      description =
          "Event types that only Java emitters send, and that are kept whole even if undeclared.")
  List<String> emitted = List.of();

  static KeptCatalog catalog(ClusterClient client) {
    return Codec.decode(
        client.bytes("/v1/kept-events", null, KeptPages.TIMEOUT_MS), KeptCatalog.class);
  }

  private long sinceNs() {
    return since == null ? 0 : nanos(since);
  }

  static long nanos(Instant time) {
    return TimeUnit.NANOSECONDS.convert(Duration.between(Instant.EPOCH, time));
  }

  /**
   * Plays the events that were kept as the rules need them. Progress, and what is missing, go to
   * standard error.
   */
  Played play(
      ClusterClient client,
      KeptCatalog catalog,
      RuleSet inForce,
      Past past,
      List<? extends Playback.Audience> audiences) {
    long untilNs = Math.min(catalog.nowNs(), until == null ? Long.MAX_VALUE : nanos(until));
    long bytesPerSecond = Units.bytesIn(readRate);
    if (bytesPerSecond == 0) {
      throw CommandFailure.badInput("--read-rate takes a size such as 20m or 1g");
    } else if (sinceNs() > untilNs) {
      throw CommandFailure.badInput("--since is later than " + (until == null ? "now" : "--until"));
    }
    long fromNs = startNs(audiences, inForce, catalog);
    catalog.silentNodes().forEach(KeptPages::noteSilent);
    try (FileSpill spill = new FileSpill(tempDir);
        ScheduledExecutorService progress = Executors.newSingleThreadScheduledExecutor()) {
      Playback playback = new Playback(catalog, new KeptPages(client, bytesPerSecond), spill);
      Runnable report =
          () ->
              System.err.println(
                  "read "
                      + CheckCommand.count(playback.events(), "event")
                      + ": "
                      + playback.percent()
                      + "%");
      var _ =
          progress.scheduleWithFixedDelay(
              report, PROGRESS_EVERY_S, PROGRESS_EVERY_S, TimeUnit.SECONDS);
      LongPredicate isFreshAt =
          startNs ->
              past == Past.IRRELEVANT
                  || (past == Past.EMPTY_AS_STATED
                      && isMeantStart(startNs, fromNs, audiences, catalog));
      List<Playback.Stretch> played = playback.play(fromNs, untilNs, isFreshAt, audiences);
      if (played.isEmpty()) {
        throw CommandFailure.unfinished(
            "the nodes that answer have not kept the events of that time; see 'slicewatch retention'");
      }
      if (past == Past.EMPTY_AS_STATED && !isFreshAt.test(played.getFirst().fromNs())) {
        TraceFileOptions.note(
            "--fresh does not hold for this later start. If nothing happened before it either, give --since "
                + Instant.EPOCH.plusNanos(played.getFirst().fromNs()));
      }
      long dueFromNs = Math.max(fromNs, catalog.dueFromNs());
      boolean lacksStart =
          catalog.dueFromNs() > 0 && played.getFirst().fromNs() > dueFromNs + USUAL_LAG_NS;
      if (lacksStart) {
        noteSkipped(dueFromNs, played.getFirst().fromNs());
      } else if (since != null && played.getFirst().fromNs() > fromNs) {
        TraceFileOptions.note(
            "events are kept only from " + VerdictJson.time(played.getFirst().fromNs()));
      }
      return new Played(
          played.getFirst().fromNs(),
          Math.max(played.getLast().fromNs(), played.getLast().allRulesUntilNs()),
          playback.events(),
          noteHoles(played, untilNs) && !lacksStart);
    }
  }

  /**
   * Without {@code --since} the user means the oldest kept event. A start that waited for a
   * declaration is later, if another of the rules' events was being kept by then.
   */
  private boolean isMeantStart(
      long startNs, long declaredNs, List<? extends Playback.Audience> runs, KeptCatalog catalog) {
    if (since != null) {
      return startNs <= sinceNs();
    }
    return startNs > declaredNs
        || runs.stream()
            .flatMap(run -> run.rules().rules().stream())
            .flatMap(rule -> rule.eventNames().stream())
            .noneMatch(
                type -> emitted.contains(type) || catalog.declared(type).sinceNs() < startNs);
  }

  /** Returns whether there are none. */
  private static boolean noteHoles(List<Playback.Stretch> played, long untilNs) {
    boolean isWhole = true;
    for (int i = 0; i < played.size(); i++) {
      Playback.Stretch stretch = played.get(i);
      boolean isLast = i + 1 == played.size();
      if (!isLast || stretch.untilNs() < untilNs - USUAL_LAG_NS) {
        isWhole = false;
        noteSkipped(stretch.untilNs(), isLast ? untilNs : played.get(i + 1).fromNs());
      }
      if (stretch.allRulesUntilNs() < stretch.untilNs() - USUAL_LAG_NS) {
        TraceFileOptions.note(
            "some rules got only as far as %s, where they wait for a source"
                .formatted(
                    VerdictJson.time(Math.max(stretch.fromNs(), stretch.allRulesUntilNs()))));
      }
    }
    return isWhole;
  }

  private static void noteSkipped(long fromNs, long untilNs) {
    TraceFileOptions.note(
        "skipped the time from %s to %s, since no node that answers has all its events"
            .formatted(VerdictJson.time(fromNs), VerdictJson.time(untilNs)));
  }

  /**
   * Nodes keep only what is declared of an event that comes as JSON. A rule that waited for an
   * event that was thrown away would fail falsely, so no rule starts before its declarations did.
   */
  private long startNs(
      List<? extends Playback.Audience> runs, RuleSet inForce, KeptCatalog catalog) {
    Map<String, Long> declaredNs = new TreeMap<>();
    for (Playback.Audience run : runs) {
      for (String type :
          run.rules().rules().stream()
              .flatMap(rule -> rule.eventNames().stream())
              .filter(name -> !emitted.contains(name))
              .toList()) {
        EventDeclaration stored = inForce.declarations().get(type);
        if (stored == null || !run.rules().declaration(type).canReadWhatWasStoredFor(stored)) {
          throw CommandFailure.badInput(
              ("the cluster does not declare %1$s in this way, so it has not kept what was sent of it as JSON."
                      + " If only Java emitters send it, add --emitted %1$s. Otherwise apply its declaration now, and backtest later")
                  .formatted(type));
        }
        List<String> used =
            run.rules().rules().stream().flatMap(rule -> rule.fieldsUsed(type).stream()).toList();
        declaredNs.merge(type, catalog.declared(type).sinceNs(used), Math::max);
      }
    }
    long startNs = declaredNs.values().stream().reduce(sinceNs(), Math::max);
    declaredNs.values().removeIf(timeNs -> timeNs < startNs);
    if (!declaredNs.isEmpty()
        && catalog.files().stream().anyMatch(file -> file.startNs() < startNs)) {
      TraceFileOptions.note(
          "nothing before %s is tried, when the cluster got its declaration of %s"
              .formatted(VerdictJson.time(startNs), String.join(", ", declaredNs.keySet())));
    }
    return startNs;
  }
}
