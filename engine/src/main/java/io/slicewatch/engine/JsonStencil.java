package io.slicewatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * A template for the JSON of the verdicts that are like one {@link VerdictModel}. Writing one
 * copies the model's line and fills in what differs, with no verdict decoded and no generator run.
 */
public final class JsonStencil {
  private static final int ID_OFFSET = "{\"id\":\"".length();
  private static final byte[] HEX = "0123456789abcdef".getBytes(UTF_8);

  private enum Kind {
    TEXT,
    OWN_TIME,
    EVIDENCE_TIME,
    INCARNATION,
    SEQUENCE
  }

  /** The characters between a string's quotes. */
  private record Blank(Kind kind, int start, int end, long timeNs) {}

  private final long modelNs;
  private final long modelsIncarnation;
  private final byte[] line;
  private final Blank[] blanks;

  JsonStencil(Verdict model) {
    Cutter cutter = new Cutter();
    try (JsonGenerator json = VerdictJson.newGenerator(cutter.out)) {
      VerdictJson.write(json, model, cutter);
      json.writeRaw('\n');
    }
    modelNs = model.timeNs();
    modelsIncarnation = VerdictModel.incarnationOf(model);
    line = cutter.out.toByteArray();
    blanks = cutter.blanks.toArray(Blank[]::new);
  }

  /** Writes the model's own line. */
  public void writeModel(ByteWriter out) {
    out.writeRaw(line, 0, line.length);
  }

  /** Writes the line of the verdict that {@link VerdictModel#fill} would return. */
  public void write(long idHigh, long idLow, long timeNs, ByteReader in, ByteWriter out) {
    int lineStart = out.size();
    long shiftNs = timeNs - modelNs;
    int copied = 0;
    for (Blank blank : blanks) {
      if (blank.kind == Kind.TEXT) {
        int length = in.readCount() - 1;
        if (length >= 0) {
          out.writeRaw(line, copied, blank.start - copied);
          writeEscaped(in.array(), in.skip(length), length, out);
          copied = blank.end;
        }
      } else if (blank.kind == Kind.INCARNATION || blank.kind == Kind.SEQUENCE) {
        byte[] digits = readNumber(blank.kind, in).getBytes(UTF_8);
        out.writeRaw(line, copied, blank.start - copied);
        out.writeRaw(digits, 0, digits.length);
        copied = blank.end;
      } else {
        long movedNs = shiftNs + (blank.kind == Kind.OWN_TIME ? 0 : in.readSigned());
        if (movedNs != 0) {
          out.writeRaw(line, copied, blank.start - copied);
          TimeText.write(blank.timeNs + movedNs, out);
          copied = blank.end;
        }
      }
    }
    out.writeRaw(line, copied, line.length - copied);
    writeHex(idHigh, out.array(), lineStart + ID_OFFSET);
    writeHex(idLow, out.array(), lineStart + ID_OFFSET + 16);
  }

  private String readNumber(Kind kind, ByteReader in) {
    if (kind == Kind.SEQUENCE) {
      return Long.toString(in.readVarint());
    }
    // It follows the time of decision, which JSON does not show.
    in.readSigned();
    return HexFormat.of().toHexDigits(modelsIncarnation + in.readSigned());
  }

  private static void writeEscaped(byte[] utf8, int start, int length, ByteWriter out) {
    for (int at = start; at < start + length; at++) {
      int unit = utf8[at] & 0xFF;
      if (unit < ' ' || unit == '"' || unit == '\\') {
        byte[] escaped =
            JsonStringEncoder.getInstance().quoteAsUTF8(new String(utf8, start, length, UTF_8));
        out.writeRaw(escaped, 0, escaped.length);
        return;
      }
    }
    out.writeRaw(utf8, start, length);
  }

  private static void writeHex(long value, byte[] target, int start) {
    for (int at = start + 15; at >= start; at--, value >>>= 4) {
      target[at] = HEX[(int) value & 15];
    }
  }

  /** Notes where each blank falls as the model is written. */
  private static final class Cutter implements VerdictJson.Blanks {
    private static final int COLON_AND_QUOTE = 2;

    final ByteArrayOutputStream out = new ByteArrayOutputStream(0);
    final List<Blank> blanks = new ArrayList<>();

    @Override
    public void text(JsonGenerator json, String name, String value) {
      cut(json, name, value, Kind.TEXT, 0);
    }

    @Override
    public void time(JsonGenerator json, long timeNs, boolean isOwn) {
      cut(
          json,
          "time",
          VerdictJson.time(timeNs),
          isOwn ? Kind.OWN_TIME : Kind.EVIDENCE_TIME,
          timeNs);
    }

    @Override
    public void sequence(JsonGenerator json, Verdict.Sequence sequence) {
      String incarnation = HexFormat.of().toHexDigits(sequence.incarnation());
      cut(json, "incarnation", incarnation, Kind.INCARNATION, 0);
      cut(json, "sequence", Long.toString(sequence.number()), Kind.SEQUENCE, 0);
    }

    private void cut(JsonGenerator json, String name, String value, Kind kind, long timeNs) {
      json.writeName(name);
      int start = position(json) + COLON_AND_QUOTE;
      json.writeString(value);
      blanks.add(new Blank(kind, start, position(json) - 1, timeNs));
    }

    private int position(JsonGenerator json) {
      return out.size() + json.streamWriteOutputBuffered();
    }
  }
}
