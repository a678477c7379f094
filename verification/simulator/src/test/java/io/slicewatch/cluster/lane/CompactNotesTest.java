package io.slicewatch.cluster.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** These are stored by position, so a change to their records needs a new version of entries. */
class CompactNotesTest {
  @Test
  void theNotesOfEachPostKeepTheirBytes() {
    assertThat(hex(new Note.Opened(-1, new byte[] {9}, 1, 2, 3, 4)))
        .isEqualTo("06000101010902040608");
    assertThat(hex(new Note.Standing(-1, Note.Phase.RETIRED, 1, 2))).isEqualTo("06020101040204");
    assertThat(hex(new Note.Passing("a", 1, 2))).isEqualTo("060c0101610204");
    assertThat(hex(new Note.Wrote(-1, 1, 2, 3, 4, 5))).isEqualTo("060d01020406080a");
    assertThat(hex(new Note.Claimed(1, 2))).isEqualTo("06160204");
  }

  private static String hex(Note note) {
    EntryFormat.Writer writer = new EntryFormat.Writer();
    writer.note(note);
    byte[] entry = writer.take();
    return HexFormat.of().formatHex(entry, 1, entry.length);
  }
}
