package io.slicewatch.engine.gaps;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictSink;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/**
 * Keeps verdicts from a sink that {@linkplain VerdictSink#isOverflowing overflows}. Rows can stop
 * between two verdicts, but the reasoning about gaps cannot, and one dropped event may concern
 * millions of bindings. Their verdicts wait here, compressed and off the heap.
 */
public final class VerdictQueue implements VerdictSink {
  private static final int PIECE_BYTES = 64 << 10;

  /** A rule's rows give at most a few after the overflow, and those need not wait. */
  private static final int MOST_PAST_OVERFLOW = 256;

  private record Waiting(Deque<Room.Area> pieces, ByteWriter last) {}

  private final VerdictSink sink;
  private final Room room = new Room();
  private final Map<String, Waiting> byRule = new HashMap<>();
  private int pastOverflow;

  public VerdictQueue(VerdictSink sink) {
    this.sink = sink;
  }

  @Override
  public void accept(Verdict verdict) {
    String rule = verdict.rule().name();
    pastOverflow = sink.isOverflowing() ? Math.min(pastOverflow + 1, MOST_PAST_OVERFLOW) : 0;
    if (pastOverflow < MOST_PAST_OVERFLOW && !byRule.containsKey(rule)) {
      sink.accept(verdict);
      return;
    }
    Waiting waiting =
        byRule.computeIfAbsent(rule, _ -> new Waiting(new ArrayDeque<>(), new ByteWriter(0)));
    waiting.last.writeBytes(verdict.toBytes());
    if (waiting.last.size() >= PIECE_BYTES) {
      byte[] piece = deflate(waiting.last.toArray());
      waiting.pieces.add(room.new Area(piece.length));
      waiting.pieces.getLast().putBytes(0, piece);
      waiting.last.clear();
    }
  }

  /** Hands on what the sink has room for, and tells whether that was all of a rule's. */
  public boolean flush(String rule) {
    Waiting waiting = byRule.get(rule);
    while (waiting != null && !sink.isOverflowing()) {
      Room.Area piece = waiting.pieces.poll();
      if (piece == null) {
        byRule.remove(rule);
        handOn(waiting.last.toArray());
        return true;
      }
      byte[] bytes = piece.getBytes(0, (int) piece.size());
      piece.free();
      handOn(inflate(bytes));
    }
    return waiting == null;
  }

  private void handOn(byte[] verdicts) {
    for (ByteReader in = new ByteReader(verdicts, 0, verdicts.length); in.hasMore(); ) {
      sink.accept(Verdict.fromBytes(in.readBytes()));
    }
  }

  private static byte[] deflate(byte[] bytes) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (OutputStream out = new DeflaterOutputStream(packed)) {
      out.write(bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return packed.toByteArray();
  }

  private static byte[] inflate(byte[] packed) {
    try (InflaterInputStream in = new InflaterInputStream(new ByteArrayInputStream(packed))) {
      return in.readAllBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns about how much memory is held. */
  public long bytes() {
    return room.usedBytes();
  }

  /** Frees what is held. */
  public void close() {
    byRule.values().forEach(waiting -> waiting.pieces.forEach(Room.Area::free));
    byRule.clear();
  }
}
