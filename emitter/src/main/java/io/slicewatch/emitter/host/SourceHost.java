package io.slicewatch.emitter.host;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The host that a source tells the cluster of: what its spool would be lost with.
 *
 * <p>Names of pods and nodes are used again, so on Kubernetes it is {@code CLUSTER/NODE/boot/ID} or
 * {@code CLUSTER/NODE/pod/UID/boot/ID}, which the reaper can look up.
 */
public final class SourceHost {
  /** Holds {@code CLUSTER/NODE} if spools outlive the pod, and else {@code CLUSTER/NODE/UID}. */
  private static final String VARIABLE = "SLICEWATCH_PLACE";

  public static final String OF_PROCESS = find();

  static final String ZONE = findZone();

  private SourceHost() {}

  private static String findZone() {
    String zone = System.getenv().getOrDefault("SLICEWATCH_ZONE", "").strip();
    if (!zone.matches("[\\w.:/-]{0,200}")) {
      WarningLog.warn(
          "SLICEWATCH_ZONE is ignored, since no node could have this --zone: " + zone, null);
      return "";
    }
    return zone;
  }

  private static String find() {
    String place = System.getenv().getOrDefault(VARIABLE, "").strip();
    String boot = "/boot/" + ProcessIdentity.SELF.boot();
    if (place.matches("[\\w.-]{1,63}/[\\w.-]{1,253}")) {
      return place + boot;
    } else if (place.matches("[\\w.-]{1,63}/[\\w.-]{1,253}/[0-9a-f-]{32,36}")) {
      return new StringBuilder(place).insert(place.lastIndexOf('/'), "/pod") + boot;
    } else if (!place.isEmpty()) {
      WarningLog.warn(
          VARIABLE
              + " is not CLUSTER/NODE or CLUSTER/NODE/POD_UID, so no reaper will retire"
              + " this process's sources: "
              + place,
          null);
    }
    try {
      Path kernel = Path.of("/proc/sys/kernel/hostname");
      return Files.exists(kernel)
          ? Files.readString(kernel).strip()
          : InetAddress.getLocalHost().getHostName();
    } catch (IOException e) {
      return "unknown";
    }
  }
}
