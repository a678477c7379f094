package io.slicewatch.feeds.logs;

import io.slicewatch.feeds.PathText;
import io.slicewatch.feeds.logs.FileMark.Trait;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the marks of release 0.4.0. Their proof is a file's first 256 bytes and the 256 before its
 * offset. They get the rest when their files are first read.
 */
final class FirstMarks {
  static final int FORMAT = 1;
  private static final int TAIL_BYTES = 256;

  private FirstMarks() {}

  static List<TailState.Saved> read(JsonNode all, long savedNs) {
    List<TailState.Saved> saved = new ArrayList<>();
    for (JsonNode each : all) {
      JsonNode marks = each.path("marks");
      saved.add(
          new TailState.Saved(
              each.path("position").asLong(),
              each.path("number").asLong(),
              new TailMarks(
                  marksOf(marks.path("files"), savedNs),
                  marksOf(marks.path("former"), 0),
                  null,
                  null,
                  Map.of()),
              0));
    }
    return saved;
  }

  private static List<FileMark> marksOf(JsonNode marks, long savedNs) {
    return marks.valueStream().map(mark -> markOf(mark, savedNs)).toList();
  }

  /** They lack a file's time. One that was empty when they were saved had changed no later. */
  private static FileMark markOf(JsonNode mark, long savedNs) {
    String place = PathText.of(Path.of(mark.path("path").asString().replace('\uFFFD', '?')));
    long offset = mark.path("offset").asLong();
    int tailBytes = (int) Math.min(offset, TAIL_BYTES);
    byte[] start = JsonMapper.shared().treeToValue(mark.path("head"), byte[].class);
    HashedBytes head = offset == 0 ? null : HashedBytes.of(0, start, 0, start.length);
    Set<Trait> traits = EnumSet.of(Trait.UNSURVEYED, Trait.WITHOUT_FIRST_EVENT);
    if (mark.path("isFinished").asBoolean()) {
      traits.add(Trait.FINISHED);
    }
    return new FileMark(
        new FileId(mark.path("id").asString(), null),
        place,
        Set.of(LogNames.familyOf(place)),
        mark.path("source").asString(),
        offset,
        offset == 0 ? savedNs : 0,
        head,
        null,
        head,
        offset == 0
            ? null
            : new HashedBytes(offset - tailBytes, tailBytes, mark.path("tailHash").asLong()),
        null,
        null,
        List.of(),
        traits);
  }
}
