package io.slicewatch.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The binary form of a verdict. It starts with a version. Whatever carries it adds the checksum and
 * the length. A {@link Verdict#lateNs} and a {@link Verdict#sequence} come last, where releases
 * before 0.5.0 do not read.
 */
public final class VerdictCodec {
  private static final int VERSION = 2;

  /** Version 1 has no flag but {@link #INCONCLUSIVE}, and is otherwise the same. */
  private static final int OLDEST_VERSION = 1;

  private static final int INCONCLUSIVE = 1;
  private static final int SUSPECT = 2;
  private static final int OLD_TEXT = 4;
  private static final int WITHDRAWS = 8;
  private static final int MASS_LOSS = 16;

  // These occur only in batches of endings, which no release before 0.4.0 reads.
  private static final int RESOLUTION = 32;
  private static final int ACKNOWLEDGEMENT = 64;

  /** Releases before 0.5.0 ignore it. */
  private static final int HAS_BOUND = 128;

  private static final int EVENT = 0;
  private static final int DEADLINE = 1;
  private static final int HAS_VARIABLES = 2;

  private VerdictCodec() {}

  public static byte[] encode(Verdict verdict) {
    ByteWriter out = new ByteWriter(256);
    out.writeByte(VERSION);
    out.writeLong(verdict.id().high());
    out.writeLong(verdict.id().low());
    out.writeLong(verdict.decidedNs());
    out.writeSigned(verdict.decidedNs() - verdict.timeNs());
    Verdict.Rule rule = verdict.rule();
    VerdictId withdraws = verdict.withdraws();
    out.writeByte(
        flagOf(verdict.kind())
            | (verdict.suspect() ? SUSPECT : 0)
            | (rule.oldText() ? OLD_TEXT : 0)
            | (withdraws != null ? WITHDRAWS : 0)
            | (verdict.lostEvents() > 0 ? MASS_LOSS : 0)
            | (verdict.lateNs() != Verdict.NO_BOUND ? HAS_BOUND : 0));
    out.writeString(rule.name());
    out.writeLong(rule.version());
    out.writeString(rule.owner());
    out.writeString(rule.severity());
    out.writeString(rule.runbook());
    out.writeByte(rule.shadow() ? 1 : 0);
    writeMap(out, verdict.binding());
    out.writeString(verdict.message());
    out.writeVarint(verdict.evidence().size());
    verdict.evidence().forEach(entry -> writeEvidence(out, entry, verdict.timeNs()));
    out.writeString(verdict.reason());
    out.writeVarint(verdict.gaps().size());
    for (Verdict.Gap gap : verdict.gaps()) {
      out.writeString(gap.id());
      out.writeString(gap.source());
      out.writeLong(gap.fromNs());
      out.writeLong(gap.untilNs());
      out.writeString(gap.cause());
    }
    if (withdraws != null) {
      out.writeLong(withdraws.high());
      out.writeLong(withdraws.low());
    }
    if (verdict.lostEvents() > 0) {
      out.writeVarint(verdict.lostEvents());
    }
    Verdict.Acknowledgement given = verdict.acknowledgement();
    if (given != null) {
      out.writeLong(given.violation().high());
      out.writeLong(given.violation().low());
      out.writeLong(given.atNs());
      out.writeString(given.by());
      out.writeString(given.note());
    }
    if (verdict.lateNs() != Verdict.NO_BOUND) {
      out.writeVarint(verdict.lateNs());
    }
    Verdict.Sequence sequence = verdict.sequence();
    if (sequence != null) {
      out.writeLong(sequence.incarnation());
      out.writeVarint(sequence.number());
    }
    return out.toArray();
  }

  private static int flagOf(Verdict.Kind kind) {
    return switch (kind) {
      case VIOLATION -> 0;
      case INCONCLUSIVE -> INCONCLUSIVE;
      case RESOLUTION -> RESOLUTION;
      case ACKNOWLEDGEMENT -> ACKNOWLEDGEMENT;
    };
  }

  private static Verdict.Kind kindIn(int flags) {
    return switch (flags & (INCONCLUSIVE | RESOLUTION | ACKNOWLEDGEMENT)) {
      case 0 -> Verdict.Kind.VIOLATION;
      case RESOLUTION -> Verdict.Kind.RESOLUTION;
      case ACKNOWLEDGEMENT -> Verdict.Kind.ACKNOWLEDGEMENT;
      default -> Verdict.Kind.INCONCLUSIVE;
    };
  }

  private static Verdict.Acknowledgement readAcknowledgement(ByteReader in) {
    VerdictId violation = new VerdictId(in.readLong(), in.readLong());
    return new Verdict.Acknowledgement(violation, in.readLong(), in.readString(), in.readString());
  }

  /**
   * Reads one verdict.
   *
   * @throws IllegalArgumentException if the bytes are cut short or of an unknown version
   */
  public static Verdict decode(ByteReader in) {
    int version = in.readByte();
    if (version < OLDEST_VERSION || version > VERSION) {
      throw new IllegalArgumentException("unknown verdict format " + version);
    }
    VerdictId id = new VerdictId(in.readLong(), in.readLong());
    long decidedNs = in.readLong();
    long timeNs = decidedNs - in.readSigned();
    int flags = in.readByte();
    Verdict.Kind kind = kindIn(flags);
    Verdict.Rule rule =
        new Verdict.Rule(
            in.readString(),
            in.readLong(),
            in.readString(),
            in.readString(),
            in.readString(),
            in.readByte() != 0,
            (flags & OLD_TEXT) != 0);
    Map<String, String> binding = readMap(in);
    String message = in.readString();
    List<Evidence> evidence = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      evidence.add(readEvidence(in, timeNs));
    }
    String reason = in.readString();
    List<Verdict.Gap> gaps = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      gaps.add(
          new Verdict.Gap(
              in.readString(), in.readString(), in.readLong(), in.readLong(), in.readString()));
    }
    VerdictId withdraws =
        (flags & WITHDRAWS) == 0 ? null : new VerdictId(in.readLong(), in.readLong());
    long lostEvents = (flags & MASS_LOSS) == 0 ? 0 : in.readVarint();
    Verdict.Acknowledgement given =
        kind == Verdict.Kind.ACKNOWLEDGEMENT ? readAcknowledgement(in) : null;
    long lateNs = (flags & HAS_BOUND) == 0 ? Verdict.NO_BOUND : in.readVarint();
    return new Verdict(
        id,
        kind,
        rule,
        binding,
        timeNs,
        decidedNs,
        message,
        evidence,
        reason,
        gaps,
        (flags & SUSPECT) != 0,
        withdraws,
        lostEvents,
        given,
        in.hasMore() ? new Verdict.Sequence(in.readLong(), in.readVarint()) : null,
        lateNs);
  }

  private static void writeEvidence(ByteWriter out, Evidence entry, long verdictNs) {
    out.writeSigned(verdictNs - entry.timeNs());
    out.writeString(entry.from());
    out.writeString(entry.to());
    int flags = entry.variables().isEmpty() ? 0 : HAS_VARIABLES;
    switch (entry) {
      case Evidence.Event event -> {
        out.writeByte(EVENT | flags);
        out.writeString(event.event());
        out.writeString(event.source());
        writeMap(out, event.fields());
        out.writeString(event.traceId());
      }
      case Evidence.Deadline deadline -> {
        out.writeByte(DEADLINE | flags);
        out.writeVarint(deadline.expected().size());
        deadline.expected().forEach(out::writeString);
      }
    }
    if (flags != 0) {
      writeMap(out, entry.variables());
    }
  }

  private static Evidence readEvidence(ByteReader in, long verdictNs) {
    long timeNs = verdictNs - in.readSigned();
    String from = in.readString();
    String to = in.readString();
    int flags = in.readByte();
    Evidence step = readStep(in, flags & ~HAS_VARIABLES, timeNs, from, to);
    return (flags & HAS_VARIABLES) == 0 ? step : step.withVariables(readMap(in));
  }

  private static Evidence readStep(ByteReader in, int kind, long timeNs, String from, String to) {
    if (kind == EVENT) {
      return new Evidence.Event(
          in.readString(), in.readString(), timeNs, from, to, readMap(in), in.readString());
    }
    List<String> expected = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      expected.add(in.readString());
    }
    return new Evidence.Deadline(timeNs, from, to, expected);
  }

  private static void writeMap(ByteWriter out, Map<String, String> map) {
    out.writeVarint(map.size());
    map.forEach((name, value) -> {
      out.writeString(name);
      out.writeString(value);
    });
  }

  private static Map<String, String> readMap(ByteReader in) {
    List<String> names = new ArrayList<>();
    List<String> texts = new ArrayList<>();
    for (int left = in.readCount(); left > 0; left--) {
      names.add(in.readString());
      texts.add(in.readString());
    }
    return new TextMap(names.toArray(String[]::new), texts.toArray(String[]::new));
  }
}
