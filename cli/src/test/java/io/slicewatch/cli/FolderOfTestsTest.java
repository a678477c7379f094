package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code rules test FOLDER} leaves no file out. */
class FolderOfTestsTest {
  private static final String RULE = "rule %s per k { state start { on %s fail \"no\" } }";
  private static final String TEST = "test \"t\" { %s(k = \"1\") expect violation %s(k = \"1\") }";

  private final Path folder;

  FolderOfTestsTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @BeforeEach
  void writeATestedRule() throws IOException {
    write("good.rules", "event a(k: key) " + RULE.formatted("good", "a"));
    write("good.tests", TEST.formatted("a", "good"));
  }

  @Test
  void aFileWithNoTestsMustCompile() throws IOException {
    write("team/broken.rules", "rule broken per order { expect nonsense");

    Processes.Ended ended = test();

    assertThat(ended.status()).isEqualTo(2);
    assertThat(ended.err()).contains("broken.rules");
  }

  @Test
  void aFileWithNoTestsIsReachedByNone() throws IOException {
    write("other.rules", "event a(k: key, n: int) " + RULE.formatted("other", "a"));
    write(".hidden/copy.rules", "nonsense");

    Processes.Ended ended = test();

    assertThat(ended.status()).isOne();
    assertThat(ended.out()).contains("other.rules", "The tests reach 1 of 2 lines");
  }

  @Test
  void filesThatShareEventsAreOneScope() throws IOException {
    write("events.rules", "event b(k: key)");
    write("team/user.rules", RULE.formatted("user", "b"));
    write("team/user.tests", TEST.formatted("b", "user"));

    assertThat(test().outIfOk()).contains("2 passed, 0 failed. The tests reach 2 of 2 lines");
  }

  private void write(String name, String text) throws IOException {
    Files.createDirectories(folder.resolve(name).getParent());
    Files.writeString(folder.resolve(name), text);
  }

  private Processes.Ended test() {
    return Processes.slicewatch("rules", "test", folder.toString(), "--strict");
  }
}
