package io.slicewatch.cluster.kept;

import io.slicewatch.cluster.log.RecordFormat;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the records of one {@link KeptFile}, up to the first that is missing or damaged. */
final class KeptReader {
  private final Playback.Pages pages;
  private final KeptFile file;
  private byte[] buffer = new byte[0];
  private int at;
  private long position;
  private boolean isAtEnd;

  KeptReader(Playback.Pages pages, KeptFile file) {
    this.pages = pages;
    this.file = file;
  }

  byte @Nullable [] next() {
    fill(RecordFormat.HEADER_BYTES);
    RecordFormat.Header header = KeptFile.FORMAT.headerAt(buffer, at);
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
