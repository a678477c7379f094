package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.slicewatch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What a node makes of its host's names. */
class NodeHostTest {
  @TempDir Path folder;
  private final List<Process> started = new ArrayList<>();
  private final int port = LocalCluster.freePorts(2);

  @AfterEach
  void stop() {
    started.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void aNameThatDoesNotResolveYetEndsWithTheStatusThatSupervisorsRestart() throws IOException {
    ProcessBuilder node = withHosts("", node(0, "--init", "--host", "sw-0.test"));

    Processes.Ended ended = Processes.run(node, "");

    assertThat(ended.status()).isEqualTo(CommandFailure.UNFINISHED);
    assertThat(ended.err()).contains("does not resolve", "sw-0.test");
  }

  @Test
  void aSecuredNodeWhoseNameIsLoopbackOnItsOwnMachineListensOnEveryAddress() throws IOException {
    Path secrets = folder.resolve("secrets");
    slicewatch("credentials", "create", secrets.toString()).outIfOk();
    String key = secrets.resolve(CredentialsCommand.NODE_FILE).toString();

    start(withHosts("127.0.1.1 sw-0", node(0, "--init", "--host", "sw-0", "--credentials", key)));

    eventually(() -> listens("127.0.1.1"), Boolean::booleanValue);
    assertThat(listens("127.0.0.1")).isTrue();
  }

  @Test
  void containersOnOneHostAreOneMachine() throws IOException {
    assumeTrue(
        Processes.isInstalled("unshare")
            && Processes.run(new ProcessBuilder("unshare", "--uts", "true"), "").status() == 0);
    String first = "127.0.0.1:" + port;

    start(withHostName("pod-a", node(0, "--init")));
    start(withHostName("pod-b", node(1, "--join", first)));

    eventually(() -> listens("127.0.0.1"), Boolean::booleanValue);
    JsonNode status =
        eventually(
            new ClusterClient(List.of(first), null)::status, now -> now.path("nodes").size() == 2);
    assertThat(status.at("/nodes/1/machine").asString())
        .isNotEmpty()
        .isEqualTo(status.at("/nodes/0/machine").asString());
  }

  private ProcessBuilder node(int index, String... options) {
    String data = folder.resolve("node-" + index).toString();
    ProcessBuilder node = Processes.command("node", "--data", data, "--port", "" + (port + index));
    node.command().addAll(List.of(options));
    return node;
  }

  private ProcessBuilder withHosts(String lines, ProcessBuilder node) throws IOException {
    node.command()
        .add(1, "-Djdk.net.hosts.file=" + Files.writeString(folder.resolve("hosts"), lines));
    return node;
  }

  private static ProcessBuilder withHostName(String name, ProcessBuilder node) {
    String script = "hostname $0 && exec \"$@\"";
    node.command().addAll(0, List.of("unshare", "--uts", "sh", "-c", script, name));
    return node;
  }

  private void start(ProcessBuilder node) throws IOException {
    node.redirectError(ProcessBuilder.Redirect.appendTo(folder.resolve("errors").toFile()));
    started.add(node.start());
  }

  private boolean listens(String address) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(address, port));
      return true;
    } catch (IOException refused) {
      return false;
    }
  }
}
