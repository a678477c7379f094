package io.slicewatch.feeds.clients;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Each folder is what a released client left when it was killed. Never replace one. */
class ReleasedFoldersTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "baf7057-python",
        "baf7057-node",
        "8f41992a-python",
        "8f41992a-node",
        "c0e276ff-python",
        "c0e276ff-node",
        "c0e276ff-go",
        "18d8358e-python",
        "18d8358e-node",
        "18d8358e-go",
        "a32f0e7a-python",
        "a32f0e7a-node",
        "a32f0e7a-go"
      })
  void theAgentReadsEveryEvent(String name) throws IOException {
    ClientFolder folder = new ClientFolder(Path.of("src/test/client-folders", name));

    assertThat(folder.header().source()).isEqualTo("app");
    assertThat(folder.header().events()).containsExactly("hold");
    assertThat(folder.latestDrops().lastNs()).isEqualTo(ClientFolder.NEVER);
    assertThat(folder.read(folder.firstPosition(), 1 << 20).lines())
        .map(line -> JsonMapper.shared().readTree(((ClientFolder.Event) line).json()))
        .map(event -> event.path("hold").asString() + " " + event.path("amount"))
        .containsExactly("h1 12", "ä-2 5");
  }
}
