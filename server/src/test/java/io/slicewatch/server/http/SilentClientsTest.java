package io.slicewatch.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection whose host was last heard at time 0. The test stands for the kernel. */
class SilentClientsTest {
  private static final long MS = 1_000_000;
  private static final List<String> TYPES = List.of("capture");

  private record Told(long beganNs, long fromNs, long untilNs) {}

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Told> told = new ArrayList<>();
  private long roundTripNs;
  private final SilentClients clients =
      new SilentClients(_ -> unansweredNs(), _ -> roundTripNs, this::hear);
  private boolean isCutOff;
  private long nowNs;
  private long sweptNs;

  SilentClientsTest() {
    clients.posted(channel, TYPES, 0);
  }

  @Test
  void anIdleClientHoldsNothingUp() {
    run(10_000);

    assertThat(sweptNs).isEqualTo(nowNs);
    assertThat(told).isEmpty();
  }

  /** The wait is as long as the manual says. It cannot be shorter, as the next case shows. */
  @ParameterizedTest
  @ValueSource(ints = {0, 40, 80, 120, 160})
  void oneLostProbeIsWaitedForAndIsNoGap(int roundTripMs) {
    roundTripNs = roundTripMs * MS;
    isCutOff = true;
    run(2000);
    assertThat(sweptNs).isZero();
    isCutOff = false;
    run(2440);
    assertThat(sweptNs).isEqualTo(nowNs);
    clients.posted(channel, TYPES, nowNs);

    assertThat(told).isEmpty();
  }

  /** The post was sent during the cut, and its client's kernel has sent it again. */
  @ParameterizedTest
  @CsvSource({"1280, 0", "1800, 0", "2000, 1000", "2000, 2200", "2000, 2400"})
  void butItIsOneIfAPostFollows(int cutMs, int laterMs) {
    isCutOff = true;
    run(cutMs);
    isCutOff = false;
    run(laterMs);
    assertThat(sweptNs).isZero();
    clients.posted(channel, TYPES, nowNs);
    long postedNs = nowNs;
    run(40);

    assertThat(told).containsExactly(new Told(0, 0, postedNs));
    assertThat(sweptNs).isEqualTo(nowNs);
  }

  @ParameterizedTest
  @ValueSource(ints = {280, 600, 1400})
  void aDistantHostHasItsRoundTripToAnswer(int roundTripMs) {
    roundTripNs = roundTripMs * MS;
    isCutOff = true;
    run(1000 + roundTripMs);
    isCutOff = false;
    run(600);
    assertThat(sweptNs).isEqualTo(nowNs);
    clients.posted(channel, TYPES, nowNs);

    assertThat(told).isEmpty();
  }

  @Test
  void aDistantHostThatMissesAProbeIsAGapFromItsLastAnswer() {
    roundTripNs = 280 * MS;
    isCutOff = true;
    run(1560);
    clients.posted(channel, TYPES, nowNs);

    assertThat(told).containsExactly(new Told(0, 0, nowNs));
  }

  @Test
  void orIfItsClientGivesTheConnectionUp() {
    isCutOff = true;
    run(2000);
    channel.finish();
    run(40);

    assertThat(told).containsExactly(new Told(0, 0, nowNs));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void silenceIsToldWithoutABreakUntilTheHostAnswersOrResets(boolean resets) {
    isCutOff = true;
    run(22_000);
    long healedNs = nowNs;
    assertThat(sweptNs).isEqualTo(told.getLast().untilNs).isGreaterThan(healedNs - 1000 * MS);
    isCutOff = false;
    if (resets) {
      channel.finish();
    }
    run(5000);

    long untilNs = 0;
    for (Told stretch : told) {
      assertThat(stretch).isEqualTo(new Told(0, untilNs, stretch.untilNs));
      untilNs = stretch.untilNs;
    }
    assertThat(untilNs).isBetween(healedNs, healedNs + 200 * MS);
    assertThat(sweptNs).isEqualTo(nowNs);
  }

  private long unansweredNs() {
    return isCutOff && nowNs >= 1000 * MS ? nowNs : 0;
  }

  private void hear(List<String> types, long beganNs, long untoldNs) {
    assertThat(types).isEqualTo(TYPES);
    told.add(new Told(beganNs, untoldNs, nowNs));
  }

  private void run(int ms) {
    for (int left = ms; left > 0; left -= 40) {
      nowNs += 40 * MS;
      sweptNs = clients.sweep(nowNs);
    }
  }
}
