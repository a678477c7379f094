package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.feed.Conversion;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.EventCursor;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events that lack a field which the rules need, or have a value that does not fit it.
 * They are logged like any others, and become gaps in the feed, which is too late to tell their
 * emitter. So the lane counts them as refused when it takes them.
 */
final class Misfits {
  /** Tests the events of one list of declarations. */
  static final class Check {
    private final Conversion[][] bySchema;
    private final ByteWriter scratch = new ByteWriter(64);

    private Check(Conversion[][] bySchema) {
      this.bySchema = bySchema;
    }

    boolean isMisfit(EventCursor event) {
      for (Conversion conversion : bySchema[event.schemaIndex()]) {
        if (conversion.refuses(event.timeNs(), event.bytes(), event.valuesOffset(), scratch)) {
          return true;
        }
      }
      return false;
    }
  }

  private final Programs programs;
  private final Map<DeclaredTypes, Optional<Check>> known = new WeakHashMap<>();
  private ClusterMap map;

  Misfits(Programs programs, ClusterMap map) {
    this.programs = programs;
    this.map = map;
  }

  void follow(ClusterMap newer) {
    if (!newer.changes().equals(map.changes())) {
      known.clear();
    }
    map = newer;
  }

  /** Gives null if all events under these declarations fit, as is usual. */
  @Nullable Check checkOf(DeclaredTypes declared) {
    return known.computeIfAbsent(declared, this::find).orElse(null);
  }

  private Optional<Check> find(DeclaredTypes declared) {
    Program program = programs.latest(map);
    Conversion[][] bySchema =
        declared.schemas.stream()
            .map(schema ->
                program.typesNamed(schema.name()).stream()
                    .filter(type -> type.routes().length > 0)
                    .map(type -> new Conversion(schema, type))
                    .filter(conversion -> !conversion.alwaysFits())
                    .toArray(Conversion[]::new))
            .toArray(Conversion[][]::new);
    boolean allFit = Arrays.stream(bySchema).allMatch(conversions -> conversions.length == 0);
    return allFit ? Optional.empty() : Optional.of(new Check(bySchema));
  }
}
