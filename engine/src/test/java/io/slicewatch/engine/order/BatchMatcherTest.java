package io.slicewatch.engine.order;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.engine.EventBlock;
import io.slicewatch.engine.PositionRange;
import io.slicewatch.engine.Positions;
import io.slicewatch.engine.RandomCase;
import io.slicewatch.engine.Sources;
import io.slicewatch.engine.paths.Entrance;
import io.slicewatch.engine.paths.Families;
import io.slicewatch.engine.paths.RowImage;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RoutedType;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BatchMatcherTest {
  /**
   * A child whose keys are apart in one event, and which one event of its family does not reach.
   */
  private static final String WIDE =
      """
      event made(x: key, size: int, y: key, z: key)
      event seen(x: key, y: key, z: key)
      event paid(y: key)
      event shut(x: key)
      event gone(z: key)
      rule narrow per y { state s { on made -> t } state t { on paid -> done } }
      rule wide per x, y, z { state s { on made -> t } state t { on seen or shut or gone -> done } }
      """;

  private int matchCount;
  private int spreadElsewhere;

  @Test
  void findsEveryBindingThatOverlapsTheRange() {
    RandomCase.seedsOfWholeLanguage(80)
        .forEach(seed -> check(new RandomCase(seed, 60, start -> start.writer.file(5) + WIDE)));

    assertThat(matchCount).isGreaterThan(1_000);
    assertThat(spreadElsewhere).isPositive();
  }

  private void check(RandomCase given) {
    Program program =
        Program.of(List.of(AppliedRules.always(given.rules).placingByOwnKey(true)), 7);
    Sources sources = new Sources();
    Batch batch = new Batch(route(given, program), new SourceRefs());
    batch.learnNames(sources);
    Unpacked unpacked = new Unpacked();
    batch.unpack(0, batch.count, unpacked);
    EventBlock events = new EventBlock(batch.count);
    for (int event = 0; event < batch.count; event++) {
      unpacked.addTo(events, event);
    }
    Families families = new Families(program);
    for (PositionRange range : ranges(given, program, events)) {
      BatchMatcher matcher = new BatchMatcher(families, range, sources);
      long[] members = new long[families.entranceCount()];
      Arrays.fill(members, -1);
      matcher.start(members);
      matcher.add(batch, batch.count / 2, batch.count);
      matcher.add(batch, 0, batch.count / 2);
      matcher.flush();
      PassMatches matches = matcher.matches;
      assertThat(found(matches, families))
          .as(given.text)
          .containsExactlyInAnyOrderElementsOf(expected(events, families, range, sources));
      matchCount += matches.size;
    }
  }

  private static byte[] route(RandomCase given, Program program) {
    SourceNames names = new SourceNames();
    Router router = new Router(program, List.of(PositionRange.ALL), names);
    SplittableRandom random = given.random;
    long sequence = 0;
    for (TraceEvent event : given.trace) {
      RoutedType type = program.latestType(event.type());
      int flags = random.nextInt(6) == 0 ? random.nextInt(4) : 0;
      byte[] fields = event.encode(type.schema(), flags != 0);
      byte[] bytes = Arrays.copyOf(fields, fields.length + EventBlock.TRACE_ID_BYTES);
      long timeNs = event.timeNs();
      long tagNs = random.nextBoolean() ? Tags.NONE : timeNs - 1;
      router.setTiming(1L << random.nextInt(28), random.nextLong(3) * random.nextLong(999), tagNs);
      int source = random.nextInt(3);
      names.put(source, "app", source);
      int trace = random.nextInt(5) == 0 ? fields.length : -1;
      router.route(
          type.index(),
          flags,
          timeNs,
          timeNs - 7,
          source,
          sequence++,
          bytes,
          0,
          fields.length,
          trace);
    }
    return requireNonNull(router.take(0));
  }

  /** Cuts the positions somewhere among those of one leading key. */
  private static List<PositionRange> ranges(RandomCase given, Program program, EventBlock events) {
    int event = given.random.nextInt(events.size());
    Route[] routes = program.type(events.type(event)).routes();
    Route route = routes[given.random.nextInt(routes.length)];
    long first = Binding.of(route, events, event).range(program, route.rule()).first();
    long cut = (first & -1L << Integer.SIZE) | 1L << 31;
    return List.of(PositionRange.ALL, PositionRange.ALL.below(cut), PositionRange.ALL.from(cut));
  }

  private static List<List<Object>> found(PassMatches matches, Families families) {
    List<List<Object>> all = new ArrayList<>();
    for (int match = 0; match < matches.size; match++) {
      Entrance entrance = families.entrance(matches.entrances[match]);
      EventBlock block = new EventBlock(1);
      matches.addTo(block, match);
      List<Integer> parents = new ArrayList<>();
      for (int i = 0; hasParents(entrance) && i < entrance.family.parentMasks().length; i++) {
        parents.add(matches.parentHashes[i][match]);
      }
      assertThat(matches.flags[match] & ~matches.allFlags).isZero();
      assertThat(matches.bytes[matches.fieldsAt[match]]).isEqualTo(block.bytes(0)[block.offset(0)]);
      Binding own = matches.binding(match, entrance);
      boolean isWide = matches.wideKeyLengths[match] != 0;
      int wideAt = matches.wideKeysAt[match];
      all.add(
          List.of(
              entrance,
              describe(block, 0),
              isWide
                  ? new Binding(
                      entrance.anyRoute().mask(),
                      Arrays.copyOfRange(
                          matches.bytes, wideAt, wideAt + matches.wideKeyLengths[match]))
                  : new Binding(entrance.anyRoute().mask(), own.keys()),
              isWide ? matches.wideHashes[match] : (int) matches.hashes[match],
              own,
              (int) matches.hashes[match],
              parents,
              matches.origins[match],
              matches.flags[match] & (EventBlock.LOST | EventBlock.LATE),
              matches.counts(match)));
    }
    return all;
  }

  private List<List<Object>> expected(
      EventBlock events, Families families, PositionRange range, Sources sources) {
    Program program = families.program();
    List<List<Object>> all = new ArrayList<>();
    for (int event = 0; event < events.size(); event++) {
      for (Entrance entrance : families.entrances(events.type(event))) {
        Route route = entrance.anyRoute();
        Binding binding = Binding.of(route, events, event);
        PositionRange positions = binding.range(program, route.rule());
        if (!range.overlaps(positions)) {
          continue;
        }
        long spread =
            Positions.eventHash(sources.incarnation(events.source(event)), events.sequence(event));
        boolean counts =
            !route.isReader()
                || range.contains(
                    positions.first() | (spread & (positions.first() ^ positions.last())));
        spreadElsewhere += counts ? 0 : 1;
        boolean isWide = entrance.isWhole() && entrance.isWide();
        Binding own = isWide ? binding.project(1 << entrance.family.ownParameter()) : binding;
        int[] parents = hasParents(entrance) ? entrance.family.parentMasks() : new int[0];
        all.add(
            List.of(
                entrance,
                describe(events, event),
                binding,
                binding.hash(program),
                new Binding(entrance.mask, own.keys()),
                own.hash(program),
                Arrays.stream(parents)
                    .mapToObj(mask -> binding.project(mask).hash(program))
                    .toList(),
                RowImage.origin(events.source(event), events.errorGrade(event), entrance.slot),
                events.flags(event),
                counts));
      }
    }
    return all;
  }

  private static boolean hasParents(Entrance entrance) {
    return entrance.isWhole() && (entrance.isWide() || entrance.family.wide == 0);
  }

  private static List<Object> describe(EventBlock block, int event) {
    return List.of(
        block.type(event),
        block.timeNs(event),
        block.offset(event),
        block.source(event),
        block.sequence(event),
        block.earliestNs(event),
        block.latestNs(event),
        block.originalTimeNs(event),
        block.tagNs(event),
        block.traceOffset(event));
  }
}
