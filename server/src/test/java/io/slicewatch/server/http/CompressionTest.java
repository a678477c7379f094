package io.slicewatch.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;

class CompressionTest {
  private static final byte[] EVENT = "{\"event\":\"paid\"}\n".getBytes(UTF_8);

  private final ByteArrayOutputStream body = new ByteArrayOutputStream();

  @Test
  void oneDeflatedStreamIsRead() throws IOException {
    deflate(false);

    assertThat(undo()).isEqualTo(EVENT);
  }

  @Test
  void aSecondIsNotPassedOver() throws IOException {
    deflate(false);
    deflate(false);

    assertThatThrownBy(this::undo).hasMessageContaining("one zlib stream");
  }

  @Test
  void norIsOneThatNeedsADictionary() throws IOException {
    deflate(true);

    assertThatThrownBy(this::undo).hasMessageContaining("no dictionary");
  }

  private void deflate(boolean withDictionary) throws IOException {
    try (Deflater deflater = new Deflater();
        OutputStream out = new DeflaterOutputStream(body, deflater)) {
      if (withDictionary) {
        deflater.setDictionary(EVENT);
      }
      out.write(EVENT);
    }
  }

  private byte[] undo() {
    return Compression.undo(
        body.toByteArray(), new DefaultHttpHeaders().set("Content-Encoding", "deflate"), 1000);
  }
}
