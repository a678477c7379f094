package io.slicewatch.emitter.host;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Looks at virtual threads, which only a dump to a file shows, and which Java 17 lacks. */
final class VirtualThreads {
  private static final int FIRST_JAVA = 21;

  private VirtualThreads() {}

  /** Says no only if it is sure that no virtual thread is in that method, given with its class. */
  static boolean mayBeIn(String method) {
    if (Runtime.version().feature() < FIRST_JAVA) {
      return false;
    }
    try {
      return dump().contains(method + "(");
    } catch (IOException | ReflectiveOperationException | RuntimeException | LinkageError e) {
      // There is no folder to write to, or the runtime has no `jdk.management`.
      return true;
    }
  }

  private static String dump() throws IOException, ReflectiveOperationException {
    Class<HotSpotDiagnosticMXBean> bean = HotSpotDiagnosticMXBean.class;
    Class<?> format = Class.forName(bean.getName() + "$ThreadDumpFormat");
    Path folder = Files.createTempDirectory("slicewatch");
    Path file = folder.resolve("threads").toAbsolutePath();
    try {
      bean.getMethod("dumpThreads", String.class, format)
          .invoke(
              ManagementFactory.getPlatformMXBean(bean),
              file.toString(),
              format.getField("TEXT_PLAIN").get(null));
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } finally {
      Files.deleteIfExists(file);
      Files.delete(folder);
    }
  }
}
