package io.slicewatch.emitter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class RecentTagsTest {
  private static final long T = 1_800_000_000_000_000_000L;

  private final RecentTags recent = new RecentTags(1 << 15);

  @Test
  void tagsOfOneTimeKeepTheirOwnGivers() {
    long[] numbers =
        LongStream.rangeClosed(1, 200).map(giver -> recent.remember(T, giver)).toArray();

    for (int i = 0; i < numbers.length; i++) {
      assertThat(find(numbers[i])).isEqualTo(new Tag(T, i + 1L));
      assertThat(numbers[i]).isBetween(T, T + 1000);
    }
  }

  @Test
  void aTimeThatWasWorkedOutIsNotTakenForATagOfThatTime() {
    long number = recent.remember(T, 7);

    assertThat(find(T)).isEqualTo(Tag.bare(T));
    assertThat(find(recent.remember(number, Tags.NOBODY)).giver()).isEqualTo(Tags.NOBODY);
  }

  @Test
  void aTagOutlastsTheNextThousandAlsoAfterLaterOnesAndThenIsOnlyATime() {
    Random random = new Random(1);
    LongStream.range(0, 200_000).forEach(i -> recent.remember(2 * T + 100 * i, 9));
    List<Tag> tags = new ArrayList<>();
    List<Long> numbers = new ArrayList<>();
    for (long timeNs = T; tags.size() < 200_000; timeNs += random.nextInt(2000)) {
      tags.add(new Tag(timeNs, tags.size() + 1L));
      numbers.add(recent.remember(timeNs, tags.size()));
      int earlier = Math.max(0, tags.size() - 1000);
      assertThat(find(numbers.get(earlier))).isEqualTo(tags.get(earlier));
    }

    assertThat(find(numbers.get(0))).isEqualTo(Tag.bare(numbers.get(0)));
  }

  @Test
  void aNumberIsNeverGivenForASecondTag() {
    Random random = new Random(2);
    RecentTags few = new RecentTags(16);
    Map<Long, Tag> given = new HashMap<>();
    RecentTags.Found found = new RecentTags.Found();
    for (long giver = 1; giver < 100_000; giver++) {
      long timeNs = (1 + random.nextInt(2)) * T + 10 * giver + random.nextInt(500);
      Tag tag = new Tag(timeNs, giver % 5 == 0 ? Tags.NOBODY : giver);
      long number = few.remember(timeNs, tag.giver());
      few.find(number, found);
      assertThat(found.giver).isIn(tag.giver(), Tags.NOBODY);
      assertThat(found.giver)
          .isIn(given.computeIfAbsent(number, first -> tag).giver(), Tags.NOBODY);
    }
  }

  @Test
  void noThreadGetsAnothersGiver() {
    List<CompletableFuture<Void>> threads =
        LongStream.rangeClosed(1, 4)
            .mapToObj(giver ->
                CompletableFuture.runAsync(() -> take(giver), task -> new Thread(task).start()))
            .toList();
    assertThatNoException().isThrownBy(() -> threads.forEach(CompletableFuture::join));
  }

  private void take(long giver) {
    for (long timeNs = T; timeNs < T + 300_000; timeNs++) {
      long number = recent.remember(timeNs, giver);
      assertThat(find(number)).isIn(new Tag(timeNs, giver), Tag.bare(number));
    }
  }

  private Tag find(long number) {
    RecentTags.Found found = new RecentTags.Found();
    recent.find(number, found);
    return new Tag(found.timeNs, found.giver);
  }
}
