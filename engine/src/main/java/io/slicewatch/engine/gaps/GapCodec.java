package io.slicewatch.engine.gaps;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.slicewatch.engine.gaps.GapNotice.Dismissed;
import io.slicewatch.engine.gaps.GapNotice.Ended;
import io.slicewatch.engine.gaps.GapNotice.Opened;
import io.slicewatch.engine.gaps.GapNotice.Stretch;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The binary form of a notice: a version, a kind, its place in time, then its own fields. */
final class GapCodec {
  private static final int VERSION = 2;

  /** Its stretches have no number of lost events. */
  private static final int FIRST_VERSION = 1;

  private static final int OPENED = 0;
  private static final int STRETCH = 1;
  private static final int ENDED = 2;
  private static final int DISMISSED = 3;

  /** A dismissal that says how far the logs were complete. It sorts as any other. */
  private static final int DISMISSED_AS_LOGGED = 4;

  /** Only old logs have it. It gave the keys of delayed gaps, and is read as the end of no gap. */
  private static final int NARROWED = 5;

  /** A stretch that names its sources' open gap. It sorts as any other. */
  private static final int STRETCH_DURING = 6;

  /** The same, and then how many events it adds to a mass loss. */
  private static final int STRETCH_ADDING = 7;

  private static final int MAX_FIXED_BYTES = 64;
  private static final int MAX_UTF8_BYTES = 3;
  private static final List<Gap.Reason> REASONS = List.of(Gap.Reason.values());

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
    Gap gap =
        switch (notice) {
          case Opened opened -> opened.gap();
          case Stretch stretch -> stretch.gap();
          case Ended _, Dismissed _ -> null;
        };
    if (notice instanceof Dismissed word && word.loggedNs() != Long.MAX_VALUE) {
      return encodeAsLogged(word);
    }
    ByteBuffer out = ByteBuffer.allocate(MAX_FIXED_BYTES + (gap == null ? 0 : maxTextBytes(gap)));
    if (notice instanceof Stretch piece && piece.addedEvents() != 0) {
      out.put((byte) VERSION).put((byte) STRETCH_ADDING).putLong(notice.atNs());
      out.putLong(piece.openGapId()).putLong(piece.addedEvents());
    } else if (notice instanceof Stretch stretch && stretch.openGapId() != 0) {
      out.put((byte) VERSION).put((byte) STRETCH_DURING).putLong(notice.atNs());
      out.putLong(stretch.openGapId());
    } else {
      out.put((byte) VERSION).put((byte) kind(notice)).putLong(notice.atNs());
    }
    switch (notice) {
      case Opened opened -> writeGap(out, opened.gap());
      case Stretch stretch ->
          writeGap(out, stretch.gap()).putLong(stretch.untilNs()).putLong(stretch.lostEvents());
      case Ended ended ->
          out.putLong(ended.gapId()).putLong(ended.untilNs()).put((byte) (ended.known() ? 1 : 0));
      case Dismissed dismissed -> out.putLong(dismissed.gapId());
    }
    return Arrays.copyOf(out.array(), out.position());
  }

  private static byte[] encodeAsLogged(Dismissed word) {
    int typeBytes =
        word.lagging().keySet().stream()
            .mapToInt(type -> Integer.BYTES + MAX_UTF8_BYTES * type.length() + Long.BYTES)
            .sum();
    ByteBuffer out = ByteBuffer.allocate(MAX_FIXED_BYTES + typeBytes);
    out.put((byte) VERSION).put((byte) DISMISSED_AS_LOGGED).putLong(word.atNs());
    out.putLong(word.gapId()).putLong(word.loggedNs()).putInt(word.lagging().size());
    new TreeMap<>(word.lagging())
        .forEach((type, timeNs) -> {
          writeText(out, type);
          out.putLong(timeNs);
        });
    return Arrays.copyOf(out.array(), out.position());
  }

  private static Map<String, Long> readLagging(ByteBuffer in) {
    Map<String, Long> lagging = new TreeMap<>();
    for (int left = in.getInt(); left > 0; left--) {
      lagging.put(readText(in), in.getLong());
    }
    return lagging;
  }

  static GapNotice decode(byte[] bytes, int offset, int length) {
    try {
      ByteBuffer in = ByteBuffer.wrap(bytes, offset, length);
      int version = Byte.toUnsignedInt(in.get());
      if (version != VERSION && version != FIRST_VERSION) {
        throw new IllegalArgumentException("a gap notice has the unknown version " + version);
      }
      int kind = Byte.toUnsignedInt(in.get());
      long atNs = in.getLong();
      return switch (kind) {
        case OPENED -> new Opened(atNs, readGap(in));
        case STRETCH ->
            new Stretch(
                atNs, readGap(in), in.getLong(), version == FIRST_VERSION ? 0 : in.getLong());
        case STRETCH_DURING, STRETCH_ADDING -> {
          long openGapId = in.getLong();
          long addedEvents = kind == STRETCH_ADDING ? in.getLong() : 0;
          yield new Stretch(atNs, readGap(in), in.getLong(), in.getLong())
              .during(openGapId)
              .adding(addedEvents);
        }
        case ENDED -> new Ended(atNs, in.getLong(), in.getLong(), in.get() != 0);
        case NARROWED -> new Ended(atNs, Gap.ALL, atNs, false);
        case DISMISSED -> new Dismissed(atNs, in.getLong());
        case DISMISSED_AS_LOGGED ->
            new Dismissed(atNs, in.getLong(), in.getLong(), readLagging(in));
        default -> throw new IllegalArgumentException("a gap notice has the unknown kind " + kind);
      };
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("a gap notice is damaged", e);
    }
  }

  private static int maxTextBytes(Gap gap) {
    int bytes = Integer.BYTES + MAX_UTF8_BYTES * gap.source().length();
    for (String type : gap.types()) {
      bytes += Integer.BYTES + MAX_UTF8_BYTES * type.length();
    }
    return bytes;
  }

  private static ByteBuffer writeGap(ByteBuffer out, Gap gap) {
    writeText(out.putLong(gap.id()), gap.source());
    out.putInt(gap.types().size());
    gap.types().forEach(type -> writeText(out, type));
    return out.putLong(gap.fromNs()).put((byte) gap.reason().ordinal());
  }

  private static Gap readGap(ByteBuffer in) {
    long id = in.getLong();
    String source = readText(in);
    List<String> types = new ArrayList<>();
    for (int left = in.getInt(); left > 0; left--) {
      types.add(readText(in));
    }
    return new Gap(id, source, types, in.getLong(), REASONS.get(in.get()));
  }

  private static void writeText(ByteBuffer out, String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    out.putInt(utf8.length).put(utf8);
  }

  private static String readText(ByteBuffer in) {
    return new String(readBytes(in), UTF_8);
  }

  private static byte[] readBytes(ByteBuffer in) {
    int length = in.getInt();
    byte[] bytes = new byte[Objects.checkIndex(length, in.remaining() + 1)];
    in.get(bytes);
    return bytes;
  }
}
