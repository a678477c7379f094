package io.slicewatch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Nodes of two releases run side by side in an upgrade, so what the last release sends must keep
 * its shape. That includes the map. A record may gain components only if it always travels by name,
 * and so never inside a compact message. {@code -DfreezeShapes} records today's shapes. Use it only
 * on a released commit, as it hides every change since the last one.
 */
class ReleasedShapesTest {
  private static final Path RELEASED = Path.of("src/test/resources/released-shapes.txt");

  @Test
  void everyReleasedMessageKeepsItsIdAndComponents() throws IOException {
    Set<String> shapes = new TreeSet<>();
    Set<String> compact = new TreeSet<>();
    for (MessageCodec.Listing listing : MessageCodec.LISTINGS) {
      Class<?> type = MessageCodec.classOf(listing);
      shapes.add(nameOf(type) + " = " + listing.id() + (listing.isCompact() ? " compact" : ""));
      describe(type, shapes);
      if (listing.isCompact()) {
        describe(type, compact);
      }
    }
    if (Boolean.getBoolean("freezeShapes")) {
      Files.write(RELEASED, shapes);
    }

    assertThat(Files.readAllLines(RELEASED))
        .isNotEmpty()
        .filteredOn(released -> !shapes.contains(released))
        .filteredOn(released ->
            shapes.stream().noneMatch(now -> !compact.contains(now) && addsTo(released, now)))
        .as("shapes that have changed, which takes a new level: see docs/upgrading.md")
        .isEmpty();
  }

  private static boolean addsTo(String released, String now) {
    return released.endsWith(")")
        && now.startsWith(released.replace(")", released.endsWith("()") ? "" : ", "));
  }

  private static void describe(Type type, Set<String> shapes) {
    if (type instanceof ParameterizedType container) {
      Stream.of(container.getActualTypeArguments()).forEach(part -> describe(part, shapes));
    } else if (type instanceof Class<?> plain && plain.isEnum()) {
      shapes.add(nameOf(plain) + Arrays.toString(plain.getEnumConstants()));
    } else if (type instanceof Class<?> plain && plain.isRecord()) {
      RecordComponent[] parts = plain.getRecordComponents();
      String shape =
          Stream.of(parts)
              .map(part -> nameOf(part.getGenericType()) + " " + part.getName())
              .collect(Collectors.joining(", ", nameOf(plain) + "(", ")"));
      if (shapes.add(shape)) {
        Stream.of(parts).forEach(part -> describe(part.getGenericType(), shapes));
      }
    }
  }

  private static String nameOf(Type type) {
    return type.getTypeName().replaceAll("\\b[a-z]+\\.", "");
  }
}
