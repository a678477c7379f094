package io.slicewatch.bench;

import io.slicewatch.emitter.EmitterStats;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** Writes a shape's run as files, for the ways in that read a trace. */
public final class ShapeFiles {
  private static final long START_NS = Progress.epochNs("2027-01-04T10:00:00Z");

  private final Writer events;
  private final List<String> expected = new ArrayList<>();
  private long nowNs;

  private ShapeFiles(Writer events) {
    this.events = events;
  }

  /**
   * Writes {@code bench.rules}, {@code events.jsonl}, and the violations that they must raise as
   * {@code expected.jsonl}. Returns the number of events.
   */
  public static long write(Workload workload, Path folder) throws IOException {
    Files.writeString(Files.createDirectories(folder).resolve("bench.rules"), Team.rules(workload));
    try (Writer events = Files.newBufferedWriter(folder.resolve("events.jsonl"))) {
      ShapeFiles files = new ShapeFiles(events);
      long count = files.play(workload);
      Files.write(folder.resolve("expected.jsonl"), files.expected);
      return count;
    } catch (UncheckedIOException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private long play(Workload workload) {
    List<ShapePlayer> players = new ArrayList<>();
    for (int i = 0; i < workload.players(); i++) {
      List<LoadSource> sources = ShapePlayer.start(workload, i, (name, _) -> new InFile(name));
      players.add(
          new ShapePlayer(
              workload, i, sources, workload.seed(), (what, time, _, _) -> expect(what, time)));
    }
    List<ShapePlayer> playing = new ArrayList<>(players);
    while (!playing.isEmpty()) {
      ShapePlayer next =
          playing.stream().min(Comparator.comparingLong(ShapePlayer::nextSlotNs)).orElseThrow();
      nowNs = Math.max(nowNs, START_NS + next.nextSlotNs());
      next.playSlot();
      playing.removeIf(player -> !player.hasSlots());
    }
    return players.stream().mapToLong(ShapePlayer::emitted).sum();
  }

  private void expect(Expectations.Identity identity, EffectiveTime time) {
    ObjectNode line = JsonMapper.shared().createObjectNode();
    line.put("rule", identity.rule()).put("binding", identity.binding());
    line.put("message", identity.message());
    expected.add(line.put("time", Instant.EPOCH.plusNanos(time.latestNs()).toString()).toString());
  }

  private final class InFile extends JsonSource {
    InFile(String name) {
      super(name, () -> nowNs);
    }

    @Override
    void take(String event) {
      nowNs++;
      try {
        events.write(event);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public CompletableFuture<?> connected() {
      return flushAsync();
    }

    @Override
    public CompletableFuture<?> flushAsync() {
      return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<?> closeAsync() {
      return flushAsync();
    }

    @Override
    public EmitterStats stats() {
      throw new UnsupportedOperationException("nobody answers for a file");
    }
  }
}
