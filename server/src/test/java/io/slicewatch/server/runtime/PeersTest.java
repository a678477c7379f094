package io.slicewatch.server.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictMessage.Publish;
import io.slicewatch.server.security.ClusterKey;
import io.slicewatch.server.security.Guard;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages between nodes, over real sockets. */
class PeersTest {
  private static final long CLUSTER = 42;
  private static final Address ECHO = Address.shard(1, 5);

  @TempDir Path folder;

  @Test
  void messagesOfAnySizeArriveWholeAndInOrder() throws IOException {
    try (TestNode sender = node(CLUSTER, 0, 0, null);
        TestNode echo = node(CLUSTER, 1, 0, null)) {
      connect(sender, echo);
      Random random = new Random(1);
      List<Long> order = new CopyOnWriteArrayList<>();
      List<CompletableFuture<Boolean>> whole = new ArrayList<>();
      for (long number = 0; number < 300; number++) {
        byte[] bytes = new byte[number == 100 ? 32 << 20 : random.nextInt(1 << random.nextInt(18))];
        random.nextBytes(bytes);
        whole.add(
            sender
                .runtime
                .ask(ECHO, new Publish(number, bytes), TestNode.PATIENCE)
                .thenApply(reply -> Arrays.equals(((Publish) reply).batch(), bytes)));
      }
      assertThat(whole).allMatch(CompletableFuture::join);

      CompletableFuture<Boolean> done = new CompletableFuture<>();
      sender.runtime.spawn(Address.log(0, 0), context -> counter(context, order, done));
      done.orTimeout(TestNode.PATIENCE.toSeconds(), SECONDS).join();
      assertThat(order).isEqualTo(LongStream.range(0, 5000).boxed().toList());
    }
  }

  @Test
  void aMessageThatIsLongerThanAFrameIsDroppedAndStopsNobody() throws IOException {
    try (TestNode sender = node(CLUSTER, 0, 0, null);
        TestNode echo = node(CLUSTER, 1, 0, null)) {
      connect(sender, echo);
      Publish tooLong = new Publish(0, new byte[65 << 20]);

      assertThat(sender.runtime.ask(ECHO, tooLong, Duration.ofSeconds(1)))
          .failsWithin(TestNode.PATIENCE)
          .withThrowableThat()
          .withCauseInstanceOf(TimeoutException.class);
      assertThat(answers(sender, TestNode.PATIENCE)).isTrue();
    }
  }

  @Test
  void aLinkComesBackAfterItsPeerRestarts() throws IOException {
    try (TestNode sender = node(CLUSTER, 0, 0, null)) {
      int port;
      try (TestNode echo = node(CLUSTER, 1, 0, null)) {
        connect(sender, echo);
        assertThat(answers(sender, TestNode.PATIENCE)).isTrue();
        port = echo.port.number();
      }
      try (TestNode echo = node(CLUSTER, 1, port, null)) {
        connect(sender, echo);
        assertThat(IntStream.range(0, 300).anyMatch(_ -> answers(sender, Duration.ofMillis(200))))
            .isTrue();
      }
    }
  }

  @Test
  void aPeerThatReadsNothingCostsBoundedMemoryAndLeavesControlTrafficAlone() throws IOException {
    try (TestNode sender = node(CLUSTER, 0, 0, null);
        ServerSocket deaf = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
      sender.runtime.peers().setEndpoints(Map.of(1, "127.0.0.1:" + deaf.getLocalPort()));
      Publish mebibyte = new Publish(0, new byte[1 << 20]);
      for (int i = 0; i < 200; i++) {
        sender.runtime.send(Address.log(0, 0), ECHO, mebibyte);
      }
      long dropped = sender.runtime.droppedMessages();
      sender.runtime.send(Address.agent(0), Address.agent(1), mebibyte);

      assertThat(dropped).isPositive();
      assertThat(sender.runtime.droppedMessages()).isEqualTo(dropped);
      assertThat(sender.runtime.peers().counts().queuedBytes()).isLessThan(70 << 20);
    }
  }

  @Test
  void onlyANodeOfTheSameClusterWithTheSameKeyIsHeard() throws IOException {
    Guard guard = new Guard(ClusterKey.generate(List.of()));
    try (TestNode echo = node(CLUSTER, 1, 0, guard);
        TestNode member = node(CLUSTER, 0, 0, guard);
        TestNode otherCluster = node(CLUSTER + 1, 2, 0, guard);
        TestNode otherKey = node(CLUSTER, 3, 0, new Guard(ClusterKey.generate(List.of())));
        TestNode noKey = node(CLUSTER, 4, 0, null)) {
      connect(member, echo);
      assertThat(answers(member, TestNode.PATIENCE)).isTrue();
      long receivedBytes = echo.runtime.peers().counts().receivedBytes();

      for (TestNode stranger : List.of(otherCluster, otherKey, noKey)) {
        stranger.runtime.peers().setEndpoints(Map.of(1, echo.endpoint()));
        assertThat(answers(stranger, Duration.ofMillis(400))).isFalse();
      }
      assertThat(echo.runtime.peers().counts().receivedBytes()).isEqualTo(receivedBytes);
    }
  }

  @Test
  void nodesOnTwoBranchesOfTheMapHearOnlyEachOthersControlTraffic() throws IOException {
    try (TestNode sender = node(CLUSTER, 0, 0, null);
        TestNode echo = node(CLUSTER, 1, 0, null)) {
      connect(sender, echo);
      echo.spawnEcho(Address.agent(1), _ -> {});
      assertThat(answers(sender, TestNode.PATIENCE)).isTrue();

      echo.runtime.peers().setBranch(9);

      Publish message = new Publish(0, new byte[1]);
      assertThat(sender.runtime.ask(Address.agent(1), message, TestNode.PATIENCE).join())
          .isNotNull();
      assertThat(answers(sender, Duration.ofMillis(400))).isFalse();
      sender.runtime.peers().setBranch(9);
      assertThat(IntStream.range(0, 300).anyMatch(_ -> answers(sender, Duration.ofMillis(200))))
          .isTrue();
    }
  }

  @Test
  void aNodeCalledByItsAddressAloneIsKnownFromThenOnWhateverAStaleMapRepeats() throws IOException {
    try (TestNode sender = node(CLUSTER, 0, 0, null);
        TestNode echo = node(CLUSTER, 1, 0, null)) {
      echo.spawnEcho(ECHO, _ -> {});
      Map<Integer, String> stale = Map.of(1, "127.0.0.1:1", -1, echo.endpoint());
      sender.runtime.peers().setEndpoints(stale);

      Publish message = new Publish(0, new byte[1]);
      assertThat(
              sender.runtime.ask(Address.shard(-1, ECHO.id()), message, TestNode.PATIENCE).join())
          .isNotNull();
      sender.runtime.peers().setEndpoints(stale);

      assertThat(answers(sender, TestNode.PATIENCE)).isTrue();
    }
  }

  @Test
  void aSecondProcessWithTheIdOfOneThatIsHeardIsStoppedButASuccessorIsNot() throws Exception {
    try (TestNode echo = node(CLUSTER, 1, 0, null)) {
      try (TestNode first = node(CLUSTER, 0, 0, null);
          TestNode second = new TestNode(folder.resolve("other"), CLUSTER, 0, 0, null, List.of())) {
        connect(first, echo);
        second.runtime.peers().setEndpoints(Map.of(1, echo.endpoint()));
        for (int i = 0; i < 100 && second.failures.isEmpty(); i++) {
          assertThat(answers(first, TestNode.PATIENCE)).isTrue();
          assertThat(answers(second, Duration.ofMillis(200))).isFalse();
        }

        assertThat(second.failures.peek()).hasMessageContaining("another process that is node 0");
        assertThat(first.failures).isEmpty();
      }
      try (TestNode moved = node(CLUSTER, 0, 0, null)) {
        moved.runtime.peers().setEndpoints(Map.of(1, echo.endpoint()));
        assertThat(IntStream.range(0, 300).anyMatch(_ -> answers(moved, Duration.ofMillis(200))))
            .isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ofTwoBranchesNodesWithOneIdNeitherIsStoppedAndTheOwnIsHeard(boolean isOwnFirst)
      throws Exception {
    try (TestNode echo = node(CLUSTER, 1, 0, null);
        TestNode own = node(CLUSTER, 0, 0, null);
        TestNode foreign = new TestNode(folder.resolve("other"), CLUSTER, 0, 0, null, List.of())) {
      foreign.runtime.peers().setBranch(9);
      foreign.runtime.peers().setEndpoints(Map.of(1, echo.endpoint()));
      connect(own, echo);
      echo.spawnEcho(Address.agent(1), _ -> {});
      Publish call = new Publish(0, new byte[1]);
      TestNode first = isOwnFirst ? own : foreign;
      assertThat(first.runtime.ask(Address.agent(1), call, TestNode.PATIENCE).join()).isNotNull();

      for (int i = 0; i < 5; i++) {
        assertThat(IntStream.range(0, 50).anyMatch(_ -> answers(own, Duration.ofMillis(200))))
            .isTrue();
        var _ =
            foreign
                .runtime
                .ask(Address.agent(1), call, Duration.ofMillis(200))
                .exceptionally(_ -> call)
                .join();
      }

      assertThat(own.failures).isEmpty();
      assertThat(foreign.failures).isEmpty();
    }
  }

  @Test
  void anActorThatThrowsFailsTheNode() throws Exception {
    try (TestNode node = node(CLUSTER, 0, 0, null)) {
      node.spawnEcho(
          Address.agent(0),
          context ->
              context.schedule(
                  0,
                  () -> {
                    throw new IllegalStateException("broken invariant");
                  }));

      assertThat(node.failures.poll(TestNode.PATIENCE.toSeconds(), SECONDS))
          .hasMessage("broken invariant");
    }
  }

  private static Actor counter(Context context, List<Long> order, CompletableFuture<Boolean> done) {
    return new Actor() {
      @Override
      public void start() {
        LongStream.range(0, 5000)
            .forEach(number -> context.send(ECHO, new Publish(number, new byte[0])));
      }

      @Override
      public void receive(Address from, Message message) {
        order.add(((Publish) message).number());
        if (order.size() == 5000) {
          done.complete(true);
        }
      }
    };
  }

  private static boolean answers(TestNode sender, Duration patience) {
    return sender
        .runtime
        .ask(ECHO, new Publish(0, new byte[1]), patience)
        .handle((reply, _) -> reply != null)
        .join();
  }

  private static void connect(TestNode sender, TestNode echo) {
    echo.spawnEcho(ECHO, _ -> {});
    sender.runtime.peers().setEndpoints(Map.of(1, echo.endpoint()));
  }

  private TestNode node(long cluster, int id, int port, @Nullable Guard guard) throws IOException {
    return new TestNode(folder, cluster, id, port, guard, List.of());
  }
}
