package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.bench.BenchShape;
import io.slicewatch.bench.ShapeFiles;
import io.slicewatch.bench.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Each shape's healthy stories raise nothing, and its broken ones raise what they say. */
class BenchShapesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource(BenchShape.class)
  void checkRaisesExactlyTheExpectedViolations(BenchShape shape) throws IOException {
    Workload.Overload none = Workload.Overload.usual(0);
    long events =
        ShapeFiles.write(new Workload(1000, 8, 20, 0, 5, Set.of(), 1, none, shape), folder);

    Processes.Ended checked =
        Processes.slicewatch(
            "check",
            folder.resolve("bench.rules").toString(),
            "--events=" + folder.resolve("events.jsonl"),
            "--until=2027-02-01T00:00:00Z",
            "--json");

    List<String> expected = identities(Files.readString(folder.resolve("expected.jsonl")));
    assertThat(events).isBetween(19_900L, 22_500L);
    assertThat(expected).hasSizeGreaterThan(5);
    assertThat(identities(checked.out()))
        .as(checked.err())
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  private static List<String> identities(String lines) {
    return lines.lines().map(JsonMapper.shared()::readTree).map(BenchShapesTest::identity).toList();
  }

  private static String identity(JsonNode verdict) {
    JsonNode binding = verdict.required("binding");
    String keys =
        binding.isString()
            ? binding.asString()
            : binding
                .propertyStream()
                .map(key -> key.getKey() + "=" + key.getValue().asString())
                .sorted()
                .collect(Collectors.joining(","));
    return String.join(
        " ",
        verdict.path("verdict").asString("violation"),
        verdict.required("rule").asString(),
        keys,
        verdict.path("message").asString(""),
        Instant.parse(verdict.required("time").asString()).toString());
  }
}
