package io.slicewatch.engine.gaps;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The binary form of a notice: a version, a kind, its place in time, then its own fields. */
final class GapCodec {
  private static final int VERSION = 1;
  private static final int OPENED = 0;
  private static final int STRETCH = 1;
  private static final int ENDED = 2;
  private static final int DISMISSED = 3;

  private GapCodec() {}

  static int kind(GapNotice notice) {
    return switch (notice) {
      case Opened _ -> OPENED;
      case Stretch _ -> STRETCH;
      case Ended _ -> ENDED;
      case Dismissed _ -> DISMISSED;
    };
  }

  static byte[] encode(GapNotice notice) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (DataOutputStream out = new DataOutputStream(bytes)) {
      out.writeByte(VERSION);
      out.writeByte(kind(notice));
      out.writeLong(notice.atNs());
      switch (notice) {
        case Opened opened -> writeGap(out, opened.gap());
        case Stretch stretch -> {
          writeGap(out, stretch.gap());
          out.writeLong(stretch.untilNs());
        }
        case Ended ended -> {
          out.writeLong(ended.gapId());
          out.writeLong(ended.untilNs());
          out.writeBoolean(ended.known());
        }
        case Dismissed dismissed -> out.writeLong(dismissed.gapId());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static GapNotice decode(byte[] bytes, int offset, int length) {
    try (DataInputStream in =
        new DataInputStream(new ByteArrayInputStream(bytes, offset, length))) {
      int version = in.readUnsignedByte();
      if (version != VERSION) {
        throw new IllegalArgumentException("a gap notice has the unknown version " + version);
      }
      int kind = in.readUnsignedByte();
      long atNs = in.readLong();
      return switch (kind) {
        case OPENED -> new Opened(atNs, readGap(in));
        case STRETCH -> new Stretch(atNs, readGap(in), in.readLong());
        case ENDED -> new Ended(atNs, in.readLong(), in.readLong(), in.readBoolean());
        case DISMISSED -> new Dismissed(atNs, in.readLong());
        default -> throw new IllegalArgumentException("a gap notice has the unknown kind " + kind);
      };
    } catch (IOException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("a gap notice is damaged", e);
    }
  }

  private static void writeGap(DataOutputStream out, Gap gap) throws IOException {
    out.writeLong(gap.id());
    writeText(out, gap.source());
    out.writeInt(gap.types().size());
    for (String type : gap.types()) {
      writeText(out, type);
    }
    out.writeLong(gap.fromNs());
    out.writeByte(gap.reason().ordinal());
  }

  private static Gap readGap(DataInputStream in) throws IOException {
    long id = in.readLong();
    String source = readText(in);
    List<String> types = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      types.add(readText(in));
    }
    return new Gap(id, source, types, in.readLong(), Gap.Reason.values()[in.readUnsignedByte()]);
  }

  private static void writeText(DataOutputStream out, String text) throws IOException {
    byte[] utf8 = text.getBytes(UTF_8);
    out.writeInt(utf8.length);
    out.write(utf8);
  }

  private static String readText(DataInputStream in) throws IOException {
    int length = in.readInt();
    if (length < 0 || length > in.available()) {
      throw new IOException("text runs past the end");
    }
    return new String(in.readNBytes(length), UTF_8);
  }
}
