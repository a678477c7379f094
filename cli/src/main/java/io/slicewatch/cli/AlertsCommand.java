package io.slicewatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.engine.ByteWriter;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the cluster's verdicts. */
@Command(
    name = "alerts",
    description = {
      "Print every stored verdict once.",
      "The list is complete, or the exit status is not 0."
    },
    subcommands = AcknowledgeCommand.class)
final class AlertsCommand implements Callable<Integer> {
  /** Java copies what it writes, and a copy of this size stays in the cache. */
  private static final int WRITE_BYTES = 64 << 10;

  @Mixin ClusterOption cluster;

  @Option(names = "--json", description = "Print each verdict as one line of JSON.")
  boolean json;

  @Option(
      names = {"-f", "--follow"},
      description = "Go on with new verdicts, and reconnect after faults.")
  boolean follow;

  @Option(
      names = "--from",
      paramLabel = "CURSOR",
      description = "Start at a cursor that --show-cursor gave, or at 'end'.")
  String from = "0";

  // Lets a script resume exactly where it stopped. It is off because it also keeps alerts in the
  // log's order, so they wait behind a storm: 5.1 s instead of 2.3 to a slow reader. Use it for an
  // export. See journal/interrupting.md.
  @Option(
      names = "--show-cursor",
      description = "Print on standard error the cursor after each group of verdicts.")
  boolean showCursor;

  @Option(names = "--rule", paramLabel = "NAME", description = "Print only this rule's verdicts.")
  @Nullable String rule;

  @Option(
      names = "--team",
      paramLabel = "TEAM",
      description = "Print only the verdicts of this team's rules.")
  @Nullable String team;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      converter = Units.Moment.class,
      description = "Print only verdicts of this time or later: RFC 3339, or an age such as 2h.")
  @Nullable Instant since;

  @Option(
      names = "--until",
      paramLabel = "TIME",
      converter = Units.Moment.class,
      description = "Print only verdicts of this time or earlier.")
  @Nullable Instant until;

  @Option(
      names = "--open",
      description = "Print only the violations that are not resolved, acknowledged or withdrawn.")
  boolean open;

  // Shows how violations end. It is off because a script that was written for an earlier release
  // knows no such lines. See journal/alerts-that-end.md.
  @Option(names = "--endings", description = "Also print resolutions and acknowledgements.")
  boolean endings;

  private final OutputStream out =
      new BufferedOutputStream(new FileOutputStream(FileDescriptor.out), WRITE_BYTES);

  private boolean hasSkipped;

  /** What is missing before this cursor was gone at the start, or has been reported. */
  private long completeFrom;

  @Override
  public Integer call() {
    if (!from.matches("end|[0-9]{1,18}")) {
      throw CommandFailure.badInput("--from takes a cursor, which is a whole number, or 'end'");
    }
    if (open && (follow || endings)) {
      throw CommandFailure.badInput(
          "--open lists what is open now. To hear of violations as they come and end, give --follow --endings instead");
    }
    long cursor = from.equals("end") ? ClusterClient.END : Long.parseLong(from);
    Map<String, String> filter = new TreeMap<>();
    Optional.ofNullable(rule).ifPresent(name -> filter.put("rule", name));
    Optional.ofNullable(team).ifPresent(name -> filter.put("team", name));
    Optional.ofNullable(since).ifPresent(time -> filter.put("since", time.toString()));
    Optional.ofNullable(until).ifPresent(time -> filter.put("until", time.toString()));
    if (open || endings) {
      filter.put(open ? "open" : "endings", "true");
    }
    VerdictFeed feed = new VerdictFeed(cluster.client(), cursor, filter, !follow || showCursor);
    if (follow) {
      Thread.startVirtualThread(this::noteUnknownRule);
      feed.follow(this::print);
    } else {
      feed.readStored(this::print);
      noteUnknownRule();
    }
    return hasSkipped ? CommandFailure.UNFINISHED : 0;
  }

  /** A removed rule's verdicts are still stored, so an unknown name is no error. */
  private void noteUnknownRule() {
    String name = rule;
    if (name != null
        && cluster.client().saysNotFound("/v1/machine?rule=" + URLEncoder.encode(name, UTF_8))) {
      System.err.println("slicewatch: no rule in force is named " + Terminal.safe(name));
    }
  }

  private void print(ClusterClient.VerdictPage page) {
    // A node of 0.3.0 ignores the filter. It has no endings, so violations alone are all open.
    if (open && !page.verdicts().hasOnlyViolations()) {
      throw CommandFailure.olderRelease();
    }
    if (page.hasSkipped() && page.completeFrom() > completeFrom) {
      hasSkipped = true;
      System.err.println(
          "slicewatch: some verdicts left the log before they could be read; see 'slicewatch retention'."
              + " They may also have been lost, if a disk was restored or given up");
    }
    completeFrom = page.completeFrom();
    page.verdicts()
        .linesByBatch()
        .map(lines -> json ? lines : toText(lines))
        .forEachOrdered(this::write);
    try {
      out.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (showCursor && (!page.verdicts().batches().isEmpty() || !follow)) {
      System.err.println("cursor " + page.next());
    }
  }

  private static ByteWriter toText(ByteWriter lines) {
    ByteWriter text = new ByteWriter(lines.size());
    new String(lines.array(), 0, lines.size(), UTF_8)
        .lines()
        .map(line -> VerdictText.render(line).getBytes(UTF_8))
        .forEach(verdict -> text.writeRaw(verdict, 0, verdict.length));
    return text;
  }

  private void write(ByteWriter lines) {
    try {
      for (int at = 0; at < lines.size(); at += WRITE_BYTES) {
        out.write(lines.array(), at, Math.min(WRITE_BYTES, lines.size() - at));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
