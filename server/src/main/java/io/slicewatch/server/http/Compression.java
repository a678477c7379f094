package io.slicewatch.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.zip.Inflater;
import java.util.zip.InflaterInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Undoes the compression of a request's body. */
final class Compression {
  private Compression() {}

  /**
   * Gives a body that is in gzip or deflate as it was, and removes its {@code Content-Encoding}.
   * Any other body is given as it is, since clients put all sorts of things in that header.
   */
  static byte[] undo(byte[] body, HttpHeaders headers, int maxBytes) {
    boolean isGzip = GzipCompressorInputStream.matches(body, body.length);
    if (!isGzip
        && (body.length == 0
            || !headers.contains(HttpHeaderNames.CONTENT_ENCODING, "deflate", true))) {
      return body;
    }
    InputStream packed = new ByteArrayInputStream(body);
    // The JDK's gzip stops without a word at anything after a member that is not another one.
    try (Inflater zlib = new Inflater();
        InputStream in =
            isGzip
                ? new GzipCompressorInputStream(packed, true)
                : new InflaterInputStream(packed, zlib)) {
      byte[] plain = in.readNBytes(maxBytes + 1);
      if (plain.length > maxBytes) {
        throw new HttpFailure(
            413,
            "the body may be at most " + maxBytes + " bytes once it is decompressed",
            Map.of("max_bytes", maxBytes));
      }
      if (!isGzip && (!zlib.finished() || zlib.getBytesRead() < body.length)) {
        throw HttpFailure.badRequest(
            "a deflated body must be one zlib stream, with no dictionary and nothing after it");
      }
      headers.remove(HttpHeaderNames.CONTENT_ENCODING);
      return plain;
    } catch (IOException damaged) {
      throw HttpFailure.badRequest("the compressed body is damaged or cut short");
    }
  }
}
