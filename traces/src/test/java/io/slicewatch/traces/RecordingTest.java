package io.slicewatch.traces;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.traces.send.Recording;
import io.slicewatch.wire.EventSchema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordingTest {
  @Test
  void noValueOfAnUndeclaredRowKeepsAFileFromBeingSent(@TempDir Path folder) throws IOException {
    RuleSet rules = RuleSet.compile("event ping(id: key)");
    for (String amount : List.of("NULL", "12.00", "x".repeat(200_000))) {
      String table =
          """
          event,time,id,amount
          ping,2027-01-04T10:00:00Z,a,
          other,2027-01-04T10:00:01Z,b,12
          other,2027-01-04T10:00:02Z,c,%s
          """
              .formatted(amount);
      Path file = Files.writeString(folder.resolve("trace.csv"), table);

      try (Recording recording =
          Recording.read(file, rules, TraceOptions.DEFAULT, new Resources(1, 64 << 20, folder))) {
        assertThat(recording.schemas()).extracting(EventSchema::name).contains("other");
      }
    }
  }
}
