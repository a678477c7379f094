package io.slicewatch.engine.races;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A search that skips writers by the index finds the same proofs as one that looks at each. */
final class WriterIndexTest {
  private static final int EVENTS = 400;
  private static final List<Route> ROUTES =
      Program.of(
              RuleSet.compile(
                  "event a(k: key) event b(k: key) rule r per k { expect a followed by b within 1s }"))
          .rule(0)
          .routes();

  static IntStream seeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void skipsNoWriterThatWouldBecomeALink(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<SliceEvent> slice = Links.trace(slice(random), each -> each.place() % 97 == seed, EVENTS);
    WriterIndex index = new WriterIndex(slice);

    for (int first = 0; first < EVENTS; first++) {
      Proofs proofs = Proofs.after(slice.get(first));
      for (int i = first + 1; i < EVENTS && !proofs.isFull(); i++) {
        int next = proofs.nextLink(index, i);
        if (proofs.covers(slice.get(i))) {
          assertThat(next).as("from %d", first).isEqualTo(i);
        }
      }
    }
  }

  private static List<SliceEvent> slice(SplittableRandom random) {
    int sources = 1 << random.nextInt(2, 10);
    int mostBoundNs = 1 << random.nextInt(4, 12);
    List<SliceEvent> slice = new ArrayList<>();
    for (int i = 0; i < EVENTS; i++) {
      long incarnation = 2L + 2L * random.nextInt(sources);
      slice.add(
          new SliceEvent(
              ROUTES.get(random.nextInt(ROUTES.size())),
              i,
              new Span(i - random.nextInt(mostBoundNs), i + random.nextInt(mostBoundNs)),
              i == 0 ? Tag.bare(Tags.NONE) : tagOf(slice.get(random.nextInt(i)), random),
              incarnation,
              -7 * incarnation,
              false,
              1,
              new byte[0],
              0,
              i,
              StoredErrors.NONE,
              false,
              Links.Causes.NONE));
    }
    return slice;
  }

  private static Tag tagOf(SliceEvent cause, SplittableRandom random) {
    return switch (random.nextInt(8)) {
      case 0 -> new Tag(cause.timeNs() + random.nextInt(3), cause.incarnation());
      case 1 -> new Tag(cause.timeNs(), Tags.oneEventOf(cause.incarnation()));
      case 2 -> new Tag(cause.timeNs(), cause.nameInTags());
      default -> Tag.bare(Tags.NONE);
    };
  }
}
