package io.slicewatch.feeds.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeConfigsResponseData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.requests.ApiVersionsResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Kafka's real client, with a scripted broker and one that accepts connections but never answers.
 */
@Timeout(60)
class FrozenBrokerTest {
  private static final int LIVE = 0;
  private static final int FROZEN = 1;

  @Test
  void aClientThatBeganWithTheFrozenBrokerGoesOnWithALiveOne()
      throws IOException, InterruptedException {
    try (ServerSocket live = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        ServerSocket frozen = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
        Brokers brokers =
            new Brokers(Map.of("bootstrap.servers", "127.0.0.1:" + live.getLocalPort()))) {
      List<Integer> ports = List.of(live.getLocalPort(), frozen.getLocalPort());
      Thread.startVirtualThread(() -> accept(live, ports));
      frozen.setSoTimeout(100);
      // The client sticks only if its list of brokers, which it renews after 5 s, waits there too.
      Thread.sleep(4600);
      try (var _ = awaitCall(brokers, frozen)) {
        brokers.connectTo(new Brokers.Copies(2, List.of(LIVE), List.of(FROZEN, LIVE)));

        // The answer has no settings, so one replica is enough.
        assertThat(brokers.policy("pay")).isEqualTo(new Brokers.Policy(1));
      }
    }
  }

  private static Socket awaitCall(Brokers brokers, ServerSocket frozen) throws IOException {
    while (true) {
      assertThat(brokers.answers(FROZEN).join()).isFalse();
      try {
        return frozen.accept();
      } catch (SocketTimeoutException _) {
        // The client has yet to learn of that broker.
      }
    }
  }

  private static void accept(ServerSocket server, List<Integer> ports) {
    try {
      while (true) {
        Socket socket = server.accept();
        Thread.startVirtualThread(() -> serve(socket, ports));
      }
    } catch (IOException _) {
      // The test is over.
    }
  }

  private static void serve(Socket socket, List<Integer> ports) {
    try (socket) {
      DataInputStream in = new DataInputStream(socket.getInputStream());
      DataOutputStream out = new DataOutputStream(socket.getOutputStream());
      while (true) {
        RequestHeader asked = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
        ResponseHeader head = asked.toResponseHeader();
        byte[] reply =
            Utils.toArray(
                RequestUtils.serialize(
                    head.data(),
                    head.headerVersion(),
                    answer(asked.apiKey(), ports),
                    asked.apiVersion()));
        out.writeInt(reply.length);
        out.write(reply);
      }
    } catch (IOException _) {
      // The client has gone.
    }
  }

  private static ApiMessage answer(ApiKeys question, List<Integer> ports) {
    if (question == ApiKeys.METADATA) {
      MetadataResponseData cluster = new MetadataResponseData();
      for (int id = 0; id < ports.size(); id++) {
        cluster
            .brokers()
            .add(
                new MetadataResponseData.MetadataResponseBroker()
                    .setNodeId(id)
                    .setHost("127.0.0.1")
                    .setPort(ports.get(id)));
      }
      return cluster;
    } else if (question == ApiKeys.DESCRIBE_CONFIGS) {
      return new DescribeConfigsResponseData()
          .setResults(
              List.of(
                  new DescribeConfigsResponseData.DescribeConfigsResult()
                      .setResourceType(ConfigResource.Type.TOPIC.id())
                      .setResourceName("pay")));
    }
    ApiVersionsResponseData versions = new ApiVersionsResponseData();
    Stream.of(ApiKeys.API_VERSIONS, ApiKeys.METADATA, ApiKeys.DESCRIBE_CONFIGS)
        .forEach(key -> versions.apiKeys().add(ApiVersionsResponse.toApiVersion(key)));
    return versions;
  }
}
