package io.slicewatch.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A verdict that stands for those like it, which are then stored as their differences from it.
 *
 * <p>The verdicts of a storm tell one story about different keys. They differ in their ID and time,
 * which the caller keeps, and in their <em>blanks</em>. Those are, in order: the binding's keys;
 * for each piece of evidence, its variables, an event's source, field values and trace ID if it has
 * one, and then the time; then {@link Verdict#decidedNs}; and last {@link Verdict#sequence} and
 * {@link Verdict#lateNs} if it has them. A text is written as 0 if it is the model's, or as its
 * length plus 1 and its UTF-8. A time is written as how far it is from where the model has it,
 * counting from the verdict's own time.
 */
public final class VerdictModel {
  private final Verdict model;
  private @Nullable JsonStencil stencil;

  public VerdictModel(Verdict model) {
    this.model = model;
  }

  /** The model itself. Those like it differ only in their ID, time and blanks. */
  public Verdict verdict() {
    return model;
  }

  /**
   * Writes a verdict's blanks. If it differs in anything else, this returns false, and what it has
   * written is of no use.
   */
  public boolean writeBlanks(Verdict verdict, ByteWriter out) {
    List<Evidence> story = verdict.evidence();
    if (!verdict.message().equals(model.message())
        || story.size() != model.evidence().size()
        || verdict.kind() != model.kind()
        || !Objects.equals(verdict.rule(), model.rule())
        || !verdict.reason().equals(model.reason())
        || !verdict.gaps().equals(model.gaps())
        || verdict.suspect() != model.suspect()
        || !Objects.equals(verdict.withdraws(), model.withdraws())
        || verdict.lostEvents() != model.lostEvents()
        || verdict.acknowledgement() != null
        || hasSequence(verdict) != hasSequence(model)
        || hasBound(verdict) != hasBound(model)
        || !writeValues(verdict.binding(), model.binding(), out)) {
      return false;
    }
    long shiftNs = verdict.timeNs() - model.timeNs();
    for (int i = 0; i < story.size(); i++) {
      Evidence usual = model.evidence().get(i);
      if (!writeTexts(story.get(i), usual, out)) {
        return false;
      }
      out.writeSigned(story.get(i).timeNs() - usual.timeNs() - shiftNs);
    }
    out.writeSigned(verdict.decidedNs() - model.decidedNs() - shiftNs);
    Verdict.Sequence sequence = verdict.sequence();
    if (sequence != null) {
      out.writeSigned(sequence.incarnation() - incarnationOf(model));
      out.writeVarint(sequence.number());
    }
    if (hasBound(verdict)) {
      out.writeVarint(verdict.lateNs());
    }
    return true;
  }

  private static boolean hasBound(Verdict verdict) {
    return verdict.lateNs() != Verdict.NO_BOUND;
  }

  private static boolean hasSequence(Verdict verdict) {
    return verdict.sequence() != null;
  }

  /** That of others is written as how far it is from this. */
  static long incarnationOf(Verdict model) {
    return model.sequence() == null ? 0 : model.sequence().incarnation();
  }

  /** Returns the verdict that has these blanks. */
  public Verdict fill(VerdictId id, long timeNs, ByteReader blanks) {
    long shiftNs = timeNs - model.timeNs();
    Map<String, String> binding = readValues(model.binding(), blanks);
    List<Evidence> story = new ArrayList<>();
    for (Evidence usual : model.evidence()) {
      Map<String, String> variables =
          usual.variables().isEmpty() ? Map.of() : readValues(usual.variables(), blanks);
      story.add(readEvidence(usual, shiftNs, blanks).withVariables(variables));
    }
    return new Verdict(
        id,
        model.kind(),
        model.rule(),
        binding,
        timeNs,
        model.decidedNs() + shiftNs + blanks.readSigned(),
        model.message(),
        story,
        model.reason(),
        model.gaps(),
        model.suspect(),
        model.withdraws(),
        model.lostEvents(),
        null,
        hasSequence(model)
            ? new Verdict.Sequence(incarnationOf(model) + blanks.readSigned(), blanks.readVarint())
            : null,
        hasBound(model) ? blanks.readVarint() : Verdict.NO_BOUND);
  }

  /** Returns the model's JSON, ready to be filled in. */
  public JsonStencil stencil() {
    if (stencil == null) {
      stencil = new JsonStencil(model);
    }
    return stencil;
  }

  private static boolean writeTexts(Evidence entry, Evidence usual, ByteWriter out) {
    if (!entry.from().equals(usual.from())
        || !entry.to().equals(usual.to())
        || !writeValues(entry.variables(), usual.variables(), out)) {
      return false;
    }
    if (entry instanceof Evidence.Event event && usual instanceof Evidence.Event like) {
      writeText(event.source(), like.source(), out);
      boolean alike =
          event.event().equals(like.event())
              && event.traceId().isEmpty() == like.traceId().isEmpty()
              && writeValues(event.fields(), like.fields(), out);
      if (!like.traceId().isEmpty()) {
        writeText(event.traceId(), like.traceId(), out);
      }
      return alike;
    }
    return entry instanceof Evidence.Deadline deadline
        && usual instanceof Evidence.Deadline like
        && deadline.expected().equals(like.expected());
  }

  private static Evidence readEvidence(Evidence usual, long shiftNs, ByteReader in) {
    long timeNs = usual.timeNs() + shiftNs;
    return switch (usual) {
      case Evidence.Event like -> {
        String source = readText(like.source(), in);
        Map<String, String> fields = readValues(like.fields(), in);
        String traceId = like.traceId().isEmpty() ? "" : readText(like.traceId(), in);
        yield new Evidence.Event(
            like.event(),
            source,
            timeNs + in.readSigned(),
            like.from(),
            like.to(),
            fields,
            traceId);
      }
      case Evidence.Deadline like ->
          new Evidence.Deadline(timeNs + in.readSigned(), like.from(), like.to(), like.expected());
    };
  }

  private static boolean writeValues(
      Map<String, String> values, Map<String, String> usualValues, ByteWriter out) {
    TextMap map = TextMap.of(values);
    TextMap usual = TextMap.of(usualValues);
    if (!Arrays.equals(map.names, usual.names)) {
      return false;
    }
    for (int i = 0; i < map.texts.length; i++) {
      writeText(map.texts[i], usual.texts[i], out);
    }
    return true;
  }

  private static TextMap readValues(Map<String, String> usualValues, ByteReader in) {
    TextMap usual = TextMap.of(usualValues);
    String[] texts = new String[usual.size()];
    Arrays.setAll(texts, i -> readText(usual.texts[i], in));
    return new TextMap(usual.names, texts);
  }

  private static void writeText(String text, String usual, ByteWriter out) {
    if (text.equals(usual)) {
      out.writeByte(0);
    } else {
      byte[] utf8 = text.getBytes(UTF_8);
      out.writeVarint(utf8.length + 1L);
      out.writeRaw(utf8, 0, utf8.length);
    }
  }

  private static String readText(String usual, ByteReader in) {
    int length = in.readCount() - 1;
    return length < 0 ? usual : new String(in.array(), in.skip(length), length, UTF_8);
  }
}
