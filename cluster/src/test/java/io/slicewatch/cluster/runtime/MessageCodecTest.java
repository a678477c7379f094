package io.slicewatch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.feed.FeedMessage;
import io.slicewatch.cluster.feed.FeedMessage.Delivery;
import io.slicewatch.cluster.feed.FeedMessage.Share;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
  @Test
  void theTableListsEveryMessageAndNothingElse() throws Exception {
    Path root = Path.of(Message.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    List<String> messages = new ArrayList<>();
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(each -> each.toString().endsWith(".class")).toList()) {
        String name = root.relativize(file).toString().replace(".class", "").replace('/', '.');
        Class<?> type = Class.forName(name, false, Message.class.getClassLoader());
        if (type.isRecord() && Message.class.isAssignableFrom(type)) {
          messages.add(name);
        }
      }
    }

    assertThat(MessageCodec.LISTINGS)
        .extracting(MessageCodec.Listing::className)
        .containsExactlyInAnyOrderElementsOf(messages);
    assertThat(MessageCodec.LISTINGS)
        .filteredOn(MessageCodec.Listing::isCompact)
        .allSatisfy(each -> assertThat(CompactForm.of(MessageCodec.classOf(each))).isNotNull());
  }

  @Test
  void aCompactMessageComesBackWholeAndItsLargeArraysAreNotCopied() {
    byte[] batch = new byte[100_000];
    new Random(1).nextBytes(batch);
    Delivery sent =
        new Delivery(
            -3,
            Long.MIN_VALUE,
            Long.MAX_VALUE,
            0,
            1L << 40,
            new LaneFrontier(1_800_000_000_000_000_000L, Map.of("zahlung_\u00fc", 7L), 2, -1),
            5,
            null,
            List.of(new Share(1, -2, batch), new Share(3, 4, null), new Share(5, 6, new byte[0])));

    assertThat(MessageCodec.decode(MessageCodec.encode(sent)))
        .usingRecursiveComparison()
        .isEqualTo(sent);
    assertThat(MessageCodec.encodeInParts(sent).get(1)).isSameAs(batch);
  }

  @Test
  void aMessageWithNamesComesBackWholeAndAnUnknownOneIsSkipped() {
    Message sent = new FeedMessage.Status(1, 2, 3, Map.of("a", 1L), Map.of(), Map.of());

    assertThat(MessageCodec.decode(MessageCodec.encode(sent))).isEqualTo(sent);
    assertThat(MessageCodec.decode(new byte[] {(byte) 0xFF, 0x7F, 1, 2})).isNull();
  }
}
