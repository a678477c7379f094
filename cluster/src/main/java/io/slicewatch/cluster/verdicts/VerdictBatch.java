package io.slicewatch.cluster.verdicts;

import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictCodec;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.VerdictModel;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.BitSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Walks a batch of one rule's verdicts, which is what shards publish and what the log stores.
 *
 * <p>A batch is a format byte and then records. A record is an ID (16 bytes), a time (8), a word of
 * flags and length (4), and a body. So the log removes repeats without decoding any. The body is a
 * whole verdict, which becomes the {@link VerdictModel} in one of the batch's places, or the blanks
 * to fill into the model that is in a place. Format 1 is the same with no flags.
 *
 * <p>A record with no body is a <em>claim</em> of the verdict after it. It takes an ID, so that the
 * log treats a verdict with that ID as a repeat. Every reader of this format passes over it.
 *
 * <p>{@linkplain Verdict#isEnding Endings} have batches of their own, which differ only in their
 * format byte. Such a batch seems empty, unless it is read {@link #withEndings}.
 */
public final class VerdictBatch {
  static final byte FORMAT = 3;
  static final byte FORMAT_OF_ENDINGS = 5;
  static final int PLACES = 8;
  static final int HEADER_BYTES = 28;

  /** The body is blanks. */
  static final int BLANKS = 1 << 30;

  /** The verdict was a repeat, and is here only as the model of others. */
  private static final int ONLY_MODEL = 1 << 29;

  static final int CLAIM = BLANKS | ONLY_MODEL;

  private static final byte FORMAT_WITHOUT_MODELS = 1;
  private static final int SMALL_BYTES = 4 << 10;
  private static final int PLACE_SHIFT = 26;
  private static final int WORD_OFFSET = 24;
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] bytes;
  private final int[] modelStarts = new int[PLACES];
  private final @Nullable VerdictModel[] models = new VerdictModel[PLACES];
  private int start;
  private int end;
  private int word;

  /** Where the present verdict's claim starts, or 0. */
  private int claim;

  public VerdictBatch(byte[] bytes) {
    this(bytes, false);
  }

  public static VerdictBatch withEndings(byte[] bytes) {
    return new VerdictBatch(bytes, true);
  }

  private VerdictBatch(byte[] bytes, boolean showsEndings) {
    if (!isBatch(bytes)) {
      throw new IllegalArgumentException("unknown format of a verdict batch: " + bytes[0]);
    }
    this.bytes = bytes;
    this.end = showsEndings || !hasEndings(bytes) ? 1 : bytes.length;
  }

  public static boolean hasEndings(byte[] batch) {
    return batch[0] == FORMAT_OF_ENDINGS;
  }

  /** Tells a batch from the other entries of the verdict log. */
  static boolean isBatch(byte[] entry) {
    return entry[0] == FORMAT || hasEndings(entry) || entry[0] == FORMAT_WITHOUT_MODELS;
  }

  /** Such a batch is no part of a storm. It passes those that wait, and has room apart. */
  public static boolean isSmall(byte[] batch) {
    return batch.length <= SMALL_BYTES;
  }

  /** The number of verdicts in a batch. */
  public static int count(byte[] batch) {
    int count = 0;
    for (VerdictBatch verdict = withEndings(batch); verdict.next(); ) {
      count++;
    }
    return count;
  }

  /** About the size that a batch would have if each of its verdicts were stored whole. */
  public static long wholeBytes(byte[] batch) {
    long bytes = batch.length;
    for (VerdictBatch verdict = withEndings(batch); verdict.next(); ) {
      if (!verdict.isWhole()) {
        bytes += lengthIn(verdict.wordAt(verdict.modelStarts[verdict.place()]));
      }
    }
    return bytes;
  }

  /** The name of the rule that a batch's verdicts are of. */
  public static String ruleOf(byte[] batch) {
    VerdictBatch first = withEndings(batch);
    return first.next() ? first.model().rule().name() : "";
  }

  /** Writes a line of JSON for each verdict of a batch. */
  public static void writeJson(byte[] batch, ByteWriter out) {
    for (VerdictBatch verdict = withEndings(batch); verdict.next(); ) {
      verdict.writeJson(out);
    }
  }

  /** Moves to the next verdict, or returns false if there is none. */
  public boolean next() {
    claim = 0;
    while (end < bytes.length) {
      start = end;
      word = wordAt(start);
      claim = (word & CLAIM) == CLAIM ? start : claim;
      end = start + HEADER_BYTES + lengthIn(word);
      if (isWhole()) {
        modelStarts[place()] = start;
        models[place()] = null;
      }
      if ((word & ONLY_MODEL) == 0) {
        return true;
      }
    }
    return false;
  }

  public long idHigh() {
    return (long) LONG.get(bytes, start);
  }

  public long idLow() {
    return (long) LONG.get(bytes, start + 8);
  }

  public long timeNs() {
    return (long) LONG.get(bytes, start + 16);
  }

  /** The other ID that the verdict takes, if any. */
  public @Nullable VerdictId claimed() {
    return claim == 0
        ? null
        : new VerdictId((long) LONG.get(bytes, claim), (long) LONG.get(bytes, claim + 8));
  }

  public Verdict verdict() {
    return isWhole()
        ? model()
        : decodedModel().fill(new VerdictId(idHigh(), idLow()), timeNs(), body(start));
  }

  /** A verdict of the same kind, rule and message, which in a storm costs nothing to get. */
  public Verdict model() {
    return decodedModel().verdict();
  }

  /** Returns a batch with only the verdicts that pass a test. */
  public static byte[] keeping(byte[] batch, Predicate<VerdictBatch> test) {
    BitSet others = new BitSet();
    VerdictBatch verdict = withEndings(batch);
    for (int i = 0; verdict.next(); i++) {
      others.set(i, !test.test(verdict));
    }
    return others.isEmpty() ? batch : without(batch, others);
  }

  /** Returns a batch less some of its verdicts, which are given by their numbers. */
  static byte[] without(byte[] batch, BitSet repeats) {
    ByteWriter kept = new ByteWriter(batch.length);
    kept.writeByte(hasEndings(batch) ? FORMAT_OF_ENDINGS : FORMAT);
    int[] copiedModels = new int[PLACES];
    VerdictBatch verdict = withEndings(batch);
    for (int i = 0; verdict.next(); i++) {
      if (!repeats.get(i)) {
        int model = verdict.modelStarts[verdict.place()];
        if (!verdict.isWhole() && copiedModels[verdict.place()] != model) {
          verdict.copy(model, ONLY_MODEL, kept);
        }
        copiedModels[verdict.place()] = model;
        if (verdict.claim != 0) {
          verdict.copy(verdict.claim, 0, kept);
        }
        verdict.copy(verdict.start, 0, kept);
      }
    }
    return kept.toArray();
  }

  /** Adds a record to a batch. */
  static void write(
      VerdictId id, long timeNs, int flags, int place, byte[] body, int length, ByteWriter to) {
    if (length != lengthIn(length)) {
      throw new IllegalArgumentException("a verdict takes " + length + " bytes");
    }
    int at = to.skip(HEADER_BYTES);
    LONG.set(to.array(), at, id.high());
    LONG.set(to.array(), at + 8, id.low());
    LONG.set(to.array(), at + 16, timeNs);
    INT.set(to.array(), at + WORD_OFFSET, flags | (place << PLACE_SHIFT) | length);
    to.writeRaw(body, 0, length);
  }

  private void writeJson(ByteWriter out) {
    if (isWhole()) {
      decodedModel().stencil().writeModel(out);
    } else {
      decodedModel().stencil().write(idHigh(), idLow(), timeNs(), body(start), out);
    }
  }

  private void copy(int record, int moreFlags, ByteWriter to) {
    int at = to.size();
    to.writeRaw(bytes, record, HEADER_BYTES + lengthIn(wordAt(record)));
    INT.set(to.array(), at + WORD_OFFSET, wordAt(record) | moreFlags);
  }

  private VerdictModel decodedModel() {
    VerdictModel model = models[place()];
    if (model == null) {
      model = new VerdictModel(VerdictCodec.decode(body(modelStarts[place()])));
      models[place()] = model;
    }
    return model;
  }

  private ByteReader body(int record) {
    return new ByteReader(bytes, record + HEADER_BYTES, lengthIn(wordAt(record)));
  }

  private boolean isWhole() {
    return (word & BLANKS) == 0;
  }

  private int place() {
    return (word >>> PLACE_SHIFT) & (PLACES - 1);
  }

  private int wordAt(int record) {
    return (int) INT.get(bytes, record + WORD_OFFSET);
  }

  private static int lengthIn(int word) {
    return word & ((1 << PLACE_SHIFT) - 1);
  }
}
