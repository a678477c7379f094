package io.slicewatch.emitter;

import static org.assertj.core.api.Assertions.assertThat;

import io.opentelemetry.api.baggage.Baggage;
import io.opentelemetry.context.Context;
import io.slicewatch.emitter.sender.Platform;
import io.slicewatch.emitter.sender.Sender;
import io.slicewatch.emitter.spool.SpoolMemory;
import io.slicewatch.opentelemetry.Causality;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A busy process has had many tags since the one in a request's baggage was made. */
class OldTagsTest {
  private static final EventType CAPTURE = EventType.named("capture").key("hold");
  private static final long TAG_NS = 4_000_000_000_000_000_001L;
  private static final long GIVER = 77;

  private final String text = Tags.format(new Tag(TAG_NS, GIVER));
  private final Context request =
      Context.root().with(Baggage.builder().put(Causality.BAGGAGE_KEY, text).build());
  private final Causality causality =
      new Causality(
          Emitter.builder("shop")
              .declare(CAPTURE)
              .bufferBytes(1 << 16)
              .start(new Sender(platformThatRunsNothing(), List.of("nowhere:1"))));

  OldTagsTest() {
    RecentTags.OF_PROCESS.clear();
    for (int i = -300_000; i < 300_000; i++) {
      var _ = RecentTags.OF_PROCESS.remember(TAG_NS + 500 + 1000L * i, 5);
    }
    assertThat(CausalTag.format(CausalTag.parse(text))).as("through a number").isNotEqualTo(text);
  }

  @AfterEach
  void forgetTheFuture() {
    RecentTags.OF_PROCESS.clear();
  }

  @Test
  void anEventStillHasItsProof() {
    assertThat(causality.event(CAPTURE, request).cause.giver).isEqualTo(GIVER);
  }

  @Test
  void itIsPassedOnWithItsProof() {
    assertThat(Baggage.fromContext(causality.carry(request)).getEntryValue(Causality.BAGGAGE_KEY))
        .isEqualTo(text);
  }

  private static Platform platformThatRunsNothing() {
    return (Platform)
        Proxy.newProxyInstance(
            Platform.class.getClassLoader(),
            new Class<?>[] {Platform.class},
            (_, method, arguments) ->
                switch (method.getReturnType().getSimpleName()) {
                  case "SpoolMemory" -> SpoolMemory.unshared((int) arguments[0]);
                  case "Runnable" -> (Runnable) () -> {};
                  case "String" -> "";
                  case "long" -> 1L;
                  case "int" -> 0;
                  default -> null;
                });
  }
}
