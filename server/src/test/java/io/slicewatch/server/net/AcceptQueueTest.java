package io.slicewatch.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A real listener that accepts nothing until it is told to. */
@Timeout(60)
class AcceptQueueTest {
  private static final int BACKLOG = 2;

  private final IoLoop loop = new IoLoop("test");
  private final Channel server = IoLoop.newServerChannel();
  private final List<SocketChannel> callers = new ArrayList<>();
  private final AcceptQueue queue;
  private final long startNs;

  AcceptQueueTest() {
    server.config().setAutoRead(false);
    server.config().setOption(ChannelOption.SO_BACKLOG, BACKLOG);
    var _ = loop.register(server).syncUninterruptibly();
    var _ =
        server
            .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .syncUninterruptibly();
    queue = new AcceptQueue(server);
    startNs = System.nanoTime();
  }

  @AfterEach
  void close() throws IOException {
    hangUp();
    var _ = server.close().syncUninterruptibly();
    loop.stop();
  }

  @Test
  void itVouchesForNoTimeBeforeThePortWasOpen() {
    assertThat(queue.hasPassedOnAllFor(0)).isTrue();
    assertThat(queue.hasPassedOnAllFor(Long.MAX_VALUE)).isFalse();
  }

  @Test
  void aCallCountsUntilItIsAccepted() throws Exception {
    call();
    awaitEmpty(false);
    server.config().setAutoRead(true);
    awaitEmpty(true);

    assertThat(queue.hasPassedOnAllFor(sinceStartNs() / 2)).isTrue();
  }

  @Test
  void oneThatWasDroppedCountsAfterwardsToo() throws Exception {
    for (int i = 0; i < 10 * BACKLOG; i++) {
      call();
    }
    awaitEmpty(false);
    hangUp();
    server.config().setAutoRead(true);
    awaitEmpty(true);

    assertThat(queue.hasPassedOnAllFor(sinceStartNs())).isFalse();
  }

  private long sinceStartNs() {
    return System.nanoTime() - startNs;
  }

  private void call() throws IOException {
    SocketChannel caller = SocketChannel.open();
    callers.add(caller);
    caller.configureBlocking(false);
    caller.connect(server.localAddress());
  }

  private void hangUp() throws IOException {
    for (SocketChannel caller : callers) {
      caller.close();
    }
  }

  private void awaitEmpty(boolean isEmpty) throws InterruptedException {
    while (queue.hasPassedOnAllFor(0) != isEmpty) {
      Thread.sleep(1);
    }
  }
}
