package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackInputStream;
import java.io.Reader;
import java.util.Arrays;
import java.util.zip.ZipException;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.jspecify.annotations.Nullable;

/** A trace's bytes as UTF-8, with any gzip and byte-order mark taken off. */
public final class TraceInput {
  private static final byte[] GZIP = {0x1F, (byte) 0x8B};
  private static final byte[] ZIP = {'P', 'K', 3, 4};
  private static final byte[] UTF8_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final byte[] UTF16_LITTLE_MARK = {(byte) 0xFF, (byte) 0xFE};
  private static final byte[] UTF16_BIG_MARK = {(byte) 0xFE, (byte) 0xFF};
  private static final int USUAL_GZIP_RATIO = 5;
  private static final int BUFFER_BYTES = 1 << 16;

  private final InputStream stored;
  private final long storedBytes;
  private boolean zipped;
  private volatile long storedBytesRead;

  /**
   * Wraps a file or standard input, which the caller closes.
   *
   * @param storedBytes the file's size, or 0 if that is not known
   */
  public TraceInput(InputStream stored, long storedBytes) {
    this.stored = stored;
    this.storedBytes = storedBytes;
  }

  /** Wraps an input of unknown size. */
  public TraceInput(InputStream stored) {
    this(stored, 0);
  }

  /** How far reading has got, from 0 to 100, or -1 if the size is not known. For any thread. */
  public int percentRead() {
    return storedBytes == 0 ? -1 : (int) (100 * storedBytesRead / storedBytes);
  }

  /** About how much text an input that has been opened holds, or 0 if that is not known. */
  public long expectedBytes() {
    return zipped ? storedBytes * USUAL_GZIP_RATIO : storedBytes;
  }

  InputStream open() throws IOException {
    PushbackInputStream input = new PushbackInputStream(new Counted(), ZIP.length);
    zipped = startsWith(input, GZIP);
    if (zipped) {
      input = new PushbackInputStream(new Unzipped(input), ZIP.length);
    }
    if (startsWith(input, ZIP)) {
      throw new TraceException("this is a zip archive or a workbook: unpack it, or save it as CSV");
    }
    if (startsWith(input, UTF8_MARK)) {
      input.skipNBytes(UTF8_MARK.length);
    } else if (startsWith(input, UTF16_LITTLE_MARK) || startsWith(input, UTF16_BIG_MARK)) {
      return new Transcoded(new InputStreamReader(input, UTF_16.newDecoder()));
    }
    return input;
  }

  /** The length of the UTF-8 byte-order mark that some bytes start with, or 0. */
  static int markLength(byte[] bytes) {
    int length = Math.min(bytes.length, UTF8_MARK.length);
    return Arrays.equals(bytes, 0, length, UTF8_MARK, 0, UTF8_MARK.length) ? length : 0;
  }

  private static boolean startsWith(PushbackInputStream input, byte[] mark) throws IOException {
    byte[] first = input.readNBytes(mark.length);
    input.unread(first);
    return Arrays.equals(first, mark);
  }

  private final class Counted extends FilterInputStream {
    private long count;

    Counted() {
      super(stored);
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      int read = in.read(target, offset, length);
      count += Math.max(0, read);
      storedBytesRead = count;
      return read;
    }
  }

  /** The JDK's reader stops without a word at anything after a member that is not another one. */
  private static final class Unzipped extends InputStream {
    private final InputStream zipped;
    private @Nullable InputStream members;

    Unzipped(InputStream zipped) {
      this.zipped = new BufferedInputStream(zipped, BUFFER_BYTES);
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      try {
        members = members != null ? members : new GzipCompressorInputStream(zipped, true);
        return members.read(target, offset, length);
      } catch (IOException e) {
        throw new ZipException(e.getMessage());
      }
    }
  }

  private static final class Transcoded extends ChunkedInput {
    private final Reader reader;
    private final char[] chars = new char[BUFFER_BYTES];

    Transcoded(Reader reader) {
      this.reader = reader;
    }

    @Override
    byte @Nullable [] nextChunk() throws IOException {
      int count = reader.read(chars, 0, chars.length - 1);
      if (count <= 0) {
        return null;
      }
      if (Character.isHighSurrogate(chars[count - 1]) && reader.read(chars, count++, 1) < 0) {
        throw new EOFException("half of a surrogate pair");
      }
      return new String(chars, 0, count).getBytes(UTF_8);
    }
  }
}
