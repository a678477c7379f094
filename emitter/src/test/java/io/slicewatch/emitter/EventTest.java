package io.slicewatch.emitter;

import static io.slicewatch.emitter.Holds.HOLD;
import static io.slicewatch.emitter.Holds.hold;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EventTest {
  private static final EventType ALL =
      EventType.named("all").text("note").key("id").integer("n").decimal("price").bool("ok");
  private static final String TRACE = "4bf92f3577b34da6a3ce929d0e0e4736";

  private final VirtualHost host = new VirtualHost(1);
  private final Emitter emitter = host.connect(Holds.source().declare(ALL).bufferBytes(4 << 20));

  private List<String> sent() {
    host.run(1200);
    return host.lane.only().texts();
  }

  @Test
  void fieldsOfEveryTypeAreSetInAnyOrder() {
    UUID id = UUID.fromString("123e4567-e89b-12d3-a456-426614174000");
    emitter
        .event(ALL)
        .set("note", "é")
        .set("id", id)
        .set("n", -1)
        .set("price", 2)
        .set("ok", true)
        .emit();
    emitter
        .event(ALL)
        .set("ok", false)
        .set("price", new BigDecimal("12.50"))
        .set("id", 42)
        .set("n", 7)
        .set("n", Long.MIN_VALUE)
        .trace(TRACE)
        .set("note", "")
        .emit();
    assertThat(sent())
        .containsExactly(
            "é " + id + " -1 2000000 true", " 42 " + Long.MIN_VALUE + " 12500000 false " + TRACE);
  }

  @Test
  void aBadValueIsADropThatKeepsItsKeysIfItCan() {
    assertThat(
            List.of(
                emitter.event(HOLD).set("hold", "h1").emit(),
                emitter.event(HOLD).set("hold", "h2").set("amount", "12").emit(),
                hold(emitter, "h3").set("amuont", 1).emit(),
                hold(emitter, "h4").at(5).emit(),
                all("h5").set("price", new BigDecimal("0.0000001")).emit(),
                all("h6").set("price", 1_000_000_000_000L).emit(),
                all("h7").set("note", "x".repeat(200)).emit(),
                all("h8").set("note", "\ud800").emit(),
                hold(emitter, "").emit(),
                emitter.event(HOLD).set("hold", (String) null).set("amount", 1).emit()))
        .containsOnly(EmitStatus.MALFORMED);
    assertThat(sent())
        .containsExactly(
            "MALFORMED h1",
            "MALFORMED h2",
            "MALFORMED h3",
            "MALFORMED h4",
            "MALFORMED h5",
            "MALFORMED h6",
            "MALFORMED h7",
            "MALFORMED h8",
            "MALFORMED x1",
            "MALFORMED x1");
    assertThat(host.warnings).singleElement().asString().contains("amount was not set");
    assertThat(emitter.stats().dropped()).isEqualTo(10);
  }

  private Event all(String id) {
    return emitter
        .event(ALL)
        .set("note", "")
        .set("id", id)
        .set("n", 1)
        .set("price", 1)
        .set("ok", true);
  }

  @Test
  void anUndeclaredTypeIsLoggedAndIsADropOfASourceThatDeclaresIt() {
    EventType other = EventType.named("other").key("id").integer("n");
    assertThat(emitter.event(other).set("id", "k").set("n", 1).emit())
        .isEqualTo(EmitStatus.UNDECLARED);
    host.run(1200);
    assertThat(host.lane.sources())
        .map(FakeLane.Source::texts)
        .containsExactly(List.of(), List.of("MALFORMED k"));
    assertThat(host.lane.sources().get(1).info.schemas()).containsExactly(other.schema());
    assertThat(host.warnings).isNotEmpty().allMatch(text -> text.contains("did not declare"));

    CompletableFuture<Delivery> closed = emitter.closeAsync();
    host.run(10);
    assertThat(closed).isDone();
    assertThat(host.spools).isEmpty();
  }

  @Test
  void computingAFieldMayEmitAnotherEvent() {
    emitter
        .event(HOLD)
        .set("hold", "outer")
        .set("amount", hold(emitter, "inner").emit().ordinal())
        .emit();
    assertThat(sent()).containsExactly("inner 1", "outer 0");
  }

  @Test
  void emitAllocatesNothing() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    UUID id = new UUID(1, 2);
    long least = Long.MAX_VALUE;
    for (int round = 0; round < 5; round++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      for (int i = 0; i < 30_000; i++) {
        emitter
            .event(HOLD)
            .set("hold", id)
            .set("amount", i)
            .after(emitter.tag())
            .trace(TRACE)
            .emit();
      }
      least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
    }
    assertThat(emitter.hasRoom()).as("the later rounds were drops").isFalse();
    assertThat(least).isZero();
  }

  @Test
  void wrongDeclarationsAreRefusedAtOnce() {
    assertThatThrownBy(() -> EventType.named("a-b")).hasMessageContaining("is not a name");
    assertThatThrownBy(() -> HOLD.key("hold")).hasMessageContaining("two fields named hold");
    assertThatThrownBy(() -> Holds.source().declare(HOLD.bool("b")))
        .hasMessageContaining("one name");
    assertThatThrownBy(() -> Holds.source().cluster("nowhere").start())
        .hasMessageContaining("HOST:PORT");
  }

  @Test
  void aTagSurvivesAsTextAndDamageIsNoticed() {
    long tag = emitter.tag();
    String text = CausalTag.format(tag);
    assertThat(CausalTag.parse(text)).isEqualTo(tag);
    assertThat(CausalTag.parse(null)).isEqualTo(CausalTag.NONE);
    assertThat(CausalTag.parse(Instant.ofEpochSecond(7, 123).toString())).isEqualTo(7_000_000_123L);
    assertThat(CausalTag.parse("junk")).isEqualTo(CausalTag.NONE);
    for (int i = 0; i < text.length(); i++) {
      char other = text.charAt(i) == '1' ? '2' : '1';
      assertThat(CausalTag.parse(text.substring(0, i) + other + text.substring(i + 1)))
          .isEqualTo(CausalTag.NONE);
    }
  }
}
