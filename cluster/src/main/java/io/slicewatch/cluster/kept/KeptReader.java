package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.log.RecordFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the records of one {@link KeptFile}, up to the first that is missing or damaged. */
final class KeptReader {
  private final Playback.Pages pages;
  private final KeptFile file;
  private RecordFormat format = KeptFile.FORMAT;
  private byte[] buffer = new byte[0];
  private int at;
  private long position;
  private boolean isAtEnd;

  KeptReader(Playback.Pages pages, KeptFile file) {
    this.pages = pages;
    this.file = file;
  }

  /** Tells whether it is a tail file, and so has no head. Call it before the first record. */
  boolean startsTail() {
    fill(RecordFormat.HEADER_BYTES);
    boolean isTail = KeptFile.TAIL_FORMAT.headerAt(buffer, at) != null;
    format = isTail ? KeptFile.TAIL_FORMAT : KeptFile.FORMAT;
    return isTail;
  }

  byte @Nullable [] next() {
    fill(RecordFormat.HEADER_BYTES);
    RecordFormat.Header header = format.headerAt(buffer, at);
    if (header == null) {
      return null;
    }
    int length = RecordFormat.HEADER_BYTES + header.length();
    fill(length);
    byte[] record = header.movedTo(at).entryIn(buffer);
    at += record == null ? 0 : length;
    return record;
  }

  private void fill(int bytes) {
    while (buffer.length - at < bytes && !isAtEnd) {
      byte[] page = pages.read(file, position);
      position += page.length;
      isAtEnd = page.length < EventKeeper.PAGE_BYTES;
      buffer = Arrays.copyOfRange(buffer, at, buffer.length + page.length);
      System.arraycopy(page, 0, buffer, buffer.length - page.length, page.length);
      at = 0;
    }
  }
}
