package io.slicewatch.cli;

import io.slicewatch.traces.Resources;
import io.slicewatch.traces.TraceException;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.TraceSummary;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that read a trace. */
final class TraceFileOptions {
  @Mixin LayoutOptions.WithSources columns = new LayoutOptions.WithSources();

  // Takes keys that look mangled by a spreadsheet. It is off because such keys usually are, and
  // would split one slice in two. Use it when they are meant as they stand. See
  // journal/saved-files.md.
  @Option(
      names = "--exact-keys",
      description = "Take a table's keys as they are, even NULL, 1E+11, or both 17 and 17.0.")
  boolean exactKeys;

  // Keeps the lines of one instant in the file's order. It is off because a list that is newest
  // first has those backwards too. Use it if yours has not. See journal/bugs/W18-misread-feeds.md.
  @Option(
      names = "--keep-order",
      description = "Read a file first line first, even if it has no sources and is newest first.")
  boolean keepOrder;

  @Mixin WrappingOptions wrapping = new WrappingOptions();

  @Option(
      names = "--temp-dir",
      paramLabel = "DIR",
      description = "Where a trace too large for memory is sorted. Default: $TMPDIR, or /tmp.")
  @Nullable Path tempDirectory;

  TraceOptions options() {
    return new TraceOptions(
        columns.eventColumn,
        columns.timeColumn,
        columns.sourceColumn,
        columns.afterColumn,
        columns.lostColumn,
        columns.timeUnit,
        columns.zone,
        exactKeys,
        keepOrder,
        wrapping.eventsIn,
        wrapping.isDebezium,
        wrapping.assumed);
  }

  Resources resources() {
    if (tempDirectory != null && !Files.isDirectory(tempDirectory)) {
      throw CommandFailure.badInput("--temp-dir: " + tempDirectory + " is not a folder");
    }
    String usual = System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir"));
    return Resources.available(tempDirectory != null ? tempDirectory : Path.of(usual));
  }

  /** Opens a trace, or standard input for {@code -}. */
  static InputStream open(String file) throws IOException {
    if (file.equals("-")) {
      return new FileInputStream(FileDescriptor.in);
    }
    if (Files.isDirectory(Path.of(file))) {
      throw CommandFailure.badInput(file + " is a folder, and a trace is one file");
    }
    return Files.newInputStream(Path.of(file));
  }

  /** Says what was made of a trace, where that may not be what its author meant. */
  static void printNotes(TraceSummary trace) {
    trace.notes().forEach(TraceFileOptions::note);
    if (trace.backwards() > 0) {
      note(
          "moved "
              + CheckCommand.count(trace.backwards(), "event")
              + " up to the time of the same source's line before, first at line "
              + trace.firstBackwardsLine()
              + ". A source's lines must be in the order of emission");
    }
  }

  static void note(String text) {
    System.err.println("note: " + Terminal.safe(text));
  }

  static CommandFailure unreadable(String file, TraceException cause) {
    String name = file.equals("-") ? "standard input" : file;
    return CommandFailure.badInput(name + ": " + Terminal.safe(String.valueOf(cause.getMessage())));
  }
}
