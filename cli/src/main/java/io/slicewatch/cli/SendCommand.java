package io.slicewatch.cli;

import io.slicewatch.emitter.Emitter;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.traces.Resources;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.TraceSummary;
import io.slicewatch.traces.send.Recording;
import io.slicewatch.traces.send.RecordingPlayer;
import io.slicewatch.wire.EventSchema;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Plays a trace to a cluster. */
@Command(
    name = "send",
    sortOptions = false,
    description = {
      "Play a trace to a cluster in real time, through one emitter for each source.",
      "It waits through any fault, and prints one line of JSON once every event is accepted."
    })
final class SendCommand implements Callable<Integer> {
  /** Each source maps a spool, and Linux lets a process have 65,530 mappings. */
  private static final int MAX_SOURCES = 60_000;

  @Parameters(
      paramLabel = "FILE",
      description = "JSON lines, a JSON array, CSV or TSV, perhaps gzipped. - is standard input.")
  String file = "";

  @Option(
      names = "--live",
      required = true,
      description = "Emit each event when its shifted time comes. This is the only mode.")
  boolean live;

  @Mixin ClusterOption cluster;

  @Option(
      names = "--shift-ns",
      paramLabel = "S",
      description = "Add this to every time. Default: what makes the earliest time now.")
  @Nullable Long shiftNs;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      description = "Take the events' declarations from here. Default: the cluster's rules.")
  @Nullable List<Path> ruleFiles;

  @Mixin TraceFileOptions reading;

  @Override
  public Integer call() throws IOException {
    String endpoints = String.join(",", cluster.endpoints());
    if (cluster.credentials() != null) {
      var _ = ClusterClient.readCredentials(cluster.credentials());
    }
    RecordingPlayer.Result result;
    try (Recording recording = load()) {
      checkSources(recording.summary());
      checkNothingMissed(recording.summary());
      checkShift(recording.summary());
      result =
          new RecordingPlayer(recording, System.err::println)
              .play(
                  source ->
                      Emitter.builder(source).cluster(endpoints).credentials(cluster.credentials()),
                  shiftNs == null ? OptionalLong.empty() : OptionalLong.of(shiftNs));
    } catch (RecordingPlayer.NotAllowed e) {
      throw CommandFailure.badInput(e.getMessage() + ". Sending needs an emit or admin token");
    }
    Terminal.println(
        "{\"accepted\":" + result.accepted() + ",\"shift_ns\":" + result.shiftNs() + "}");
    if (result.unaccepted() > 0) {
      throw CommandFailure.unfinished(
          "the cluster refused "
              + CheckCommand.count(result.unaccepted(), "event")
              + ", as late or as coming from a retired source, and recorded a gap"
              + (shiftNs == null ? "" : ". A larger --shift-ns puts events in the future"));
    }
    return 0;
  }

  /** The trace may be read twice, so one from a pipe is first copied to a file. */
  private Recording load() throws IOException {
    Resources resources = reading.resources();
    Path copy = null;
    try (InputStream input = TraceFileOptions.open(file)) {
      if (file.equals("-") || !Files.isRegularFile(Path.of(file))) {
        copy = Files.createTempFile(resources.tempDirectory(), "slicewatch-", ".trace");
        copy.toFile().deleteOnExit();
        try (OutputStream output = Files.newOutputStream(copy)) {
          input.transferTo(output);
        }
      }
      RuleSet rules =
          ruleFiles == null ? RuleFiles.inForce(cluster) : RuleFiles.declarations(ruleFiles);
      Path path = copy == null ? Path.of(file) : copy;
      Recording recording = Recording.read(path, rules, reading.options(), resources);
      printNotes(recording, rules);
      return recording;
    } catch (TraceException e) {
      throw TraceFileOptions.unreadable(file, e);
    } finally {
      if (copy != null) {
        Files.deleteIfExists(copy);
      }
    }
  }

  private static void checkSources(TraceSummary trace) {
    if (trace.sources() > MAX_SOURCES) {
      throw CommandFailure.badInput(
          "the trace has "
              + CheckCommand.count(trace.sources(), "source")
              + ", and one process can play "
              + CheckCommand.count(MAX_SOURCES, "source")
              + ". Split it by source, and send the parts at once with the same --shift-ns");
    }
  }

  /** Playback cannot tell the cluster of such a gap, so what is missing would be blamed. */
  private static void checkNothingMissed(TraceSummary trace) {
    if (!trace.missed().isEmpty()) {
      throw CommandFailure.badInput(
          "the trace may lack changes up to "
              + Instant.EPOCH.plusNanos(trace.missed().getFirst().untilNs())
              + ", where it has a new snapshot or a change that may be a repeat."
              + " Use `slicewatch check`, which takes that for a gap");
    }
  }

  private void checkShift(TraceSummary trace) {
    if (shiftNs != null && trace.events() > 0) {
      double firstNs = (double) trace.firstNs() + shiftNs.doubleValue();
      double lastNs = (double) trace.lastNs() + shiftNs.doubleValue();
      if (firstNs <= 0 || lastNs >= 0x1p63) {
        throw CommandFailure.badInput("--shift-ns puts events before 1970 or after 2262");
      }
    }
  }

  private static void printNotes(Recording recording, RuleSet rules) {
    TraceFileOptions.printNotes(recording.summary());
    List<EventSchema> all = recording.schemas();
    all.stream()
        .skip(rules.events().size())
        .limit(5)
        .forEach(type -> System.err.println("note: no rule file declares " + type));
    long skipped = recording.summary().ignored().events();
    if (skipped > 0) {
      System.err.println(
          "note: skipping "
              + CheckCommand.count(skipped, "event")
              + " whose type is not a free name");
    }
  }
}
