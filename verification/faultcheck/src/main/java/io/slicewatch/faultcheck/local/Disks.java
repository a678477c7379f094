package io.slicewatch.faultcheck.local;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An ext4 file system for each node, in a sparse file. So a disk can fill up, and can lose what was
 * not synced. They are mounted in the run's own namespace, and go with it.
 */
final class Disks {
  private static final long EXT4_IOC_SHUTDOWN = 0x8004_587DL;
  private static final int WITHOUT_FLUSH = 2;

  private final Path folder;

  Disks(Path folder) throws IOException {
    this.folder = folder;
    Path parents = Path.of("/proc/" + ProcessHandle.current().parent().orElseThrow().pid());
    if (Files.isSameFile(Path.of("/proc/self/ns/mnt"), parents.resolve("ns/mnt"))) {
      throw new IOException(
          "disks need a mount namespace of their own: use verification/faultcheck/run");
    }
  }

  Path root(int node) {
    return folder.resolve("disk-" + node);
  }

  /** Makes a node's disk, unless it has one. */
  void provide(int node) throws IOException, InterruptedException {
    if (!Files.exists(root(node))) {
      Files.createDirectory(root(node));
      Commands.run("mkfs.ext4", "-q", "-m0", "-Jsize=16", "-N20000", image(node), "8G");
      mount(node);
    }
  }

  void fill(int node, long freeBytes) throws IOException, InterruptedException {
    long bytes = Files.getFileStore(root(node)).getUsableSpace() - freeBytes;
    Commands.run("fallocate", "--length=" + bytes, root(node) + "/filler");
  }

  void makeRoom(int node) throws IOException {
    Files.delete(root(node).resolve("filler"));
  }

  /** Stops all writing at once, and drops what has not been written. */
  void cutPower(int node) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int file =
          (int)
              function("open", ADDRESS, JAVA_INT)
                  .invokeExact(arena.allocateFrom(root(node).toString()), 0);
      int result =
          (int)
              function("ioctl", JAVA_INT, JAVA_LONG, ADDRESS)
                  .invokeExact(
                      file, EXT4_IOC_SHUTDOWN, arena.allocateFrom(JAVA_INT, WITHOUT_FLUSH));
      if (result != 0 || (int) function("close", JAVA_INT).invokeExact(file) != 0) {
        throw new IOException("the file system refused");
      }
    } catch (Throwable e) {
      throw new IOException("cannot cut the power of " + root(node), e);
    }
  }

  /** Recovers a disk that has lost power. Its node must have ended. */
  void restorePower(int node) throws IOException, InterruptedException {
    Commands.run("umount", root(node).toString());
    mount(node);
  }

  private void mount(int node) throws IOException, InterruptedException {
    Commands.run("mount", "-o", "loop", image(node), root(node).toString());
  }

  private String image(int node) {
    return root(node) + ".ext4";
  }

  @SuppressWarnings("restricted") // Java has no call for this ioctl.
  private static MethodHandle function(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, arguments));
  }
}
