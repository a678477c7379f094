package io.slicewatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the Python and Node emitters write, with no agent. The scripts hold the assertions. */
class ClientFilesTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "fork_without_hooks",
        "fork_after_chdir",
        "daemon",
        "signal_at_a_new_file",
        "timeout_at_each_call",
        "os_error_at_each_call",
        "handler_that_can_make_no_file",
        "fork_on_a_full_file_system",
        "fork_that_can_make_no_file",
        "values_that_json_lacks",
        "a_field_named_trace",
        "one_tag_lifts_several_sources"
      })
  void pythonLosesNoEventSilently(String situation) {
    ProcessBuilder python =
        new ProcessBuilder("python3", "-B", "src/test/clients/files.py", situation, "" + folder);
    python.environment().put("PYTHONPATH", "../clients/python");

    assertThat(Processes.run(python, "").outIfOk()).isEmpty();
  }

  @Test
  void nodeLosesNoEventSilently() {
    ProcessBuilder node = new ProcessBuilder("node", "src/test/clients/files.js", "" + folder);

    assertThat(Processes.run(node, "").outIfOk()).isEmpty();
  }
}
