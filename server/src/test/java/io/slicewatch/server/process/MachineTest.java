package io.slicewatch.server.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MachineTest {
  @Test
  void foldersOnOneFileServerAreOneMachine() {
    assertThat(Machine.fileServer("nfs4", "nas.example:/a")).isEqualTo("server-nas.example");
    assertThat(Machine.fileServer("cifs", "//nas.example/b")).isEqualTo("server-nas.example");
    assertThat(Machine.fileServer("nfs", "[fd00::7]:/c")).isEqualTo("server-[fd00::7]");
    assertThat(Machine.fileServer("ext4", "/dev/sda1")).isNull();
  }
}
