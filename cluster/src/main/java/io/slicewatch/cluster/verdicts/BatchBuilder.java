package io.slicewatch.cluster.verdicts;

import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.Verdict;
import io.slicewatch.engine.VerdictId;
import io.slicewatch.engine.VerdictModel;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Collects one rule's verdicts, or else its endings, into a {@link VerdictBatch}. */
public final class BatchBuilder {
  /** A larger verdict is no model. This bounds how much a page grows when it is read. */
  private static final int MAX_MODEL_BYTES = 1024;

  private final ByteWriter batch = new ByteWriter(512);
  private final ByteWriter blanks = new ByteWriter(128);
  private final @Nullable VerdictModel[] models = new VerdictModel[VerdictBatch.PLACES];
  private final int[] modelBytes = new int[VerdictBatch.PLACES];
  private long savedBytes;
  private int lastUsed;
  private int nextFree;

  public void add(Verdict verdict) {
    add(verdict, null);
  }

  /** Adds a verdict, which may claim another ID besides its own. */
  void add(Verdict verdict, @Nullable VerdictId claimed) {
    if (isEmpty()) {
      batch.writeByte(verdict.isEnding() ? VerdictBatch.FORMAT_OF_ENDINGS : VerdictBatch.FORMAT);
    }
    VerdictId id = verdict.id();
    long timeNs = verdict.timeNs();
    if (claimed != null) {
      VerdictBatch.write(claimed, timeNs, VerdictBatch.CLAIM, 0, blanks.array(), 0, batch);
    }
    for (int tried = 0; tried < models.length; tried++) {
      int place = (lastUsed + tried) % VerdictBatch.PLACES;
      VerdictModel model = models[place];
      blanks.clear();
      if (model != null && model.writeBlanks(verdict, blanks)) {
        VerdictBatch.write(
            id, timeNs, VerdictBatch.BLANKS, place, blanks.array(), blanks.size(), batch);
        savedBytes += modelBytes[place];
        lastUsed = place;
        return;
      }
    }
    byte[] whole = verdict.toBytes();
    VerdictBatch.write(id, timeNs, 0, nextFree, whole, whole.length, batch);
    models[nextFree] = whole.length <= MAX_MODEL_BYTES ? new VerdictModel(verdict) : null;
    modelBytes[nextFree] = whole.length;
    lastUsed = nextFree;
    nextFree = (nextFree + 1) % VerdictBatch.PLACES;
  }

  boolean isEmpty() {
    return batch.size() == 0;
  }

  int sizeBytes() {
    return batch.size();
  }

  /** See {@link VerdictBatch#wholeBytes}. */
  public long wholeBytes() {
    return batch.size() + savedBytes;
  }

  /** Returns the batch, and starts an empty one. */
  public byte[] take() {
    byte[] bytes = batch.toArray();
    batch.clear();
    savedBytes = 0;
    Arrays.fill(models, null);
    return bytes;
  }
}
