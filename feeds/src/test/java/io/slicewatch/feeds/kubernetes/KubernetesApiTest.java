package io.slicewatch.feeds.kubernetes;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KubernetesApiTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{token: secret",
        "kind: Config",
        "{current-context: a, contexts: [{name: a, context: {cluster: missing}}]}",
        "{current-context: a, contexts: [{name: a, context: {cluster: c}}], clusters: [{name: c, cluster: {}}]}"
      })
  void aKubeconfigThatNamesNoServerIsRefused(String text, @TempDir Path folder) throws IOException {
    Path file = Files.writeString(folder.resolve("config"), text);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> KubernetesApi.of(file))
        .withMessageStartingWith(file.toString())
        .withMessageNotContaining("secret");
  }
}
