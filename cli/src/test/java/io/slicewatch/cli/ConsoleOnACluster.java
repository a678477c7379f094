package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.microsoft.playwright.Page;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.TestInstance;

/** A page in a real browser, and two nodes that all of a class's tests share. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class ConsoleOnACluster {
  private final Chromium chromium = new Chromium();
  private final ScratchCluster scratch;
  final List<String> nodes;
  final String node;
  final Described api;
  final ClusterClient client;
  final Page page = chromium.newPage(1280, 860);

  ConsoleOnACluster(String... options) throws IOException {
    scratch = new ScratchCluster(2, LocalCluster.freePorts(2), options);
    nodes = scratch.cluster().endpoints();
    node = nodes.getFirst();
    api = new Described(node);
    client = new ClusterClient(List.of(node), null);
  }

  @AfterEach
  void leave() {
    page.unrouteAll();
    page.navigate("about:blank");
    page.setViewportSize(1280, 860);
  }

  @AfterAll
  void stop() {
    chromium.close();
    scratch.close();
  }

  void open(String address) {
    page.navigate("http://" + node + "/#/" + address);
  }

  void emit(String lines) {
    post("/v1/events?on_arrival=true", lines, 200);
  }

  /** The body has single quotes for double ones. */
  void post(String path, String body, int status) {
    Described.Reply reply = api.post(path, body.replace('\'', '"'));
    assertThat(reply.status()).as(reply.body()).isEqualTo(status);
  }
}
