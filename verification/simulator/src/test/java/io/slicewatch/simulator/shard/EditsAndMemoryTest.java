package io.slicewatch.simulator.shard;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.control.OperatorReply;
import io.slicewatch.cluster.control.OperatorRequest;
import io.slicewatch.cluster.node.NodeAgent;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.rules.program.Program;
import io.slicewatch.simulator.cluster.Shape;
import io.slicewatch.simulator.load.Application;
import io.slicewatch.testing.KnownBug;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.management.JMException;
import javax.management.ObjectName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** Ten rules are edited again and again, with events after each edit. */
@Isolated
class EditsAndMemoryTest {
  private static final int NODES = 2;
  private static final int RULES = 10;
  private static final int EDITS = 24;
  private static final String STEADY =
      "event e(id: key) event pay(id: key) rule once per id { expect pay at most once }";

  private final ShardRig rig =
      new ShardRig(STEADY, new Shape(NODES, NODES, 1, 2, 1L << 30, Duration.ofSeconds(30)));
  private final Application shop = rig.source("shop", "e", "pay");
  private final List<WeakReference<Program>> programs = new ArrayList<>();

  @AfterEach
  void shutDown() {
    rig.close();
  }

  @Test
  void aNodeKeepsNoOldProgramAndNoLinesOfAVersionThatHasStopped() throws JMException {
    shop.emit("pay", Map.of("id", "twice"));
    long earlyBytes = heapAfterEdits(10);
    long beforeBytes = heapOnceSettled();

    long grownAtOnceBytes = heapAfterEdits(EDITS) - earlyBytes;
    long grownBytes = heapOnceSettled() - beforeBytes;

    assertThat(grownBytes / (NODES * RULES * EDITS))
        .as("bytes for each version")
        .isPositive()
        .isLessThan(12 << 10);
    assertThat(grownAtOnceBytes / (NODES * RULES * EDITS))
        .as("the same with the lines of those that ran at the last edit")
        .isLessThan(20 << 10);
    shop.emit("pay", Map.of("id", "twice"));
    rig.run(3);
    assertThat(rig.violated("once", "id")).containsExactly("twice");
  }

  @Test
  @KnownBug("W5")
  void aNodeForgetsAVersionThatRaisedNoVerdictOnceEveryCheckpointIsPastIt() {
    IntStream.range(0, 4).forEach(this::edit);
    rig.run(200);
    edit(4);

    NodeAgent agent = (NodeAgent) requireNonNull(rig.world.host(0).actor(Address.agent(0)));
    assertThat(agent.services().programs().latest(requireNonNull(agent.map())).rules())
        .hasSizeLessThanOrEqualTo(1 + 2 * RULES);
  }

  @Test
  void anEditIsRefusedWhileTooManyReplacedVersionsRun() {
    shop.emit("pay", Map.of("id", "twice"));
    int fitting = 15;
    for (int number = 0; number < fitting; number++) {
      assertThat(applyDeadline(number)).isInstanceOf(OperatorReply.Applied.class);
      rig.run(1);
      shop.emit("e", Map.of("id", "open-" + number));
      rig.run(1);
    }

    assertThat(applyDeadline(fitting))
        .isInstanceOf(OperatorReply.Refused.class)
        .asString()
        .contains("replaced versions");

    for (int number = 0; number < fitting; number++) {
      shop.emit("pay", Map.of("id", "open-" + number));
    }
    shop.emit("pay", Map.of("id", "twice"));
    rig.run(30);
    assertThat(applyDeadline(fitting)).isInstanceOf(OperatorReply.Applied.class);
    assertThat(rig.violated("once", "id")).containsExactly("twice");
  }

  @Test
  void anEditIsRefusedOnceOldTextsFillTheirRoomButARemovalIsNot() {
    shop.emit("pay", Map.of("id", "twice"));
    int fitting = 9;
    for (int number = 0; number < fitting; number++) {
      assertThat(applyMany(1024, number)).isInstanceOf(OperatorReply.Applied.class);
    }

    assertThat(applyMany(1024, fitting))
        .isInstanceOf(OperatorReply.Refused.class)
        .asString()
        .contains("8192 old ones", "--memory");
    assertThat(applyMany(1, fitting - 1)).isInstanceOf(OperatorReply.Applied.class);
    shop.emit("pay", Map.of("id", "twice"));
    rig.run(3);
    assertThat(rig.violated("once", "id")).containsExactly("twice");
  }

  private Message applyMany(int rules, int number) {
    return apply(rules, "state s { on e fail \"edition " + number + "\" }", false);
  }

  private Message applyDeadline(int number) {
    return apply("expect e followed by pay within " + (1000 - number) + "m", true);
  }

  private long heapAfterEdits(int count) throws JMException {
    for (int i = 0; i < count; i++) {
      edit(programs.size());
    }
    rig.run(30);
    System.gc();
    assertThat(programs.stream().filter(program -> program.get() != null).count())
        .as("programs on the heap")
        .isLessThanOrEqualTo(2);
    return heapBytes();
  }

  /**
   * A node keeps its last two programs, with the lines of the versions that still ran in them. How
   * many did depends on timing, so two edits of another file leave it none but the newest.
   */
  private long heapOnceSettled() throws JMException {
    for (int i = 0; i < 2; i++) {
      Map<String, String> files =
          Map.of(
              "other",
              "rule other per id { state s { on pay fail \"" + (programs.size() + i) + "\" } }");
      assertThat(rig.operator.await(new OperatorRequest.ApplyRules(files, true, false)))
          .containsInstanceOf(OperatorReply.Applied.class);
      rig.play(20, 1, each -> shop.emit("e", Map.of("id", "other-" + each)));
    }
    rig.run(30);
    return heapBytes();
  }

  private long heapBytes() throws JMException {
    return liveBytes()
        - rig.cluster.hosts().stream().mapToLong(host -> host.disk().heapBytes()).sum();
  }

  /**
   * The heap in use would include the dead space that a collection leaves in regions which are
   * nearly full.
   */
  private static long liveBytes() throws JMException {
    Object histogram =
        ManagementFactory.getPlatformMBeanServer()
            .invoke(
                new ObjectName("com.sun.management:type=DiagnosticCommand"),
                "gcClassHistogram",
                new Object[] {null},
                new String[] {String[].class.getName()});
    return Pattern.compile("(?m)^ *\\d+: +\\d+ +(\\d+) +(?!.*jdk.internal.vm.Filler)")
        .matcher(histogram.toString())
        .results()
        .mapToLong(row -> Long.parseLong(row.group(1)))
        .sum();
  }

  private Message apply(String body, boolean fresh) {
    return apply(RULES, body, fresh);
  }

  private Message apply(int rules, String body, boolean fresh) {
    String rule = "rule r%d per id { " + body + " }\n";
    String text = IntStream.range(0, rules).mapToObj(rule::formatted).collect(joining());
    return rig.operator
        .await(new OperatorRequest.ApplyRules(Map.of("edited", text), fresh, false))
        .orElseThrow();
  }

  private void edit(int number) {
    assertThat(apply("expect e at most 5 times in any " + (1000 + number) + "ms", false))
        .isInstanceOf(OperatorReply.Applied.class);
    rig.play(20, 1, i -> shop.emit("e", Map.of("id", number + "-" + i / 2)));
    NodeAgent agent = (NodeAgent) requireNonNull(rig.world.host(0).actor(Address.agent(0)));
    programs.add(
        new WeakReference<>(agent.services().programs().latest(requireNonNull(agent.map()))));
  }
}
