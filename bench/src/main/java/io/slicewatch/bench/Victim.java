package io.slicewatch.bench;

import io.slicewatch.emitter.Emitter;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The process that the stragglers profile kills. It opens some holds, and on a line of input
 * releases them and says so. It is killed before those events leave, so its holds time out unless
 * its spool is adopted.
 */
public final class Victim {
  private static final int HOLDS = 50;

  private Victim() {}

  /** Takes the event types' suffix, and whether a release names its account. */
  public static void main(String[] args) throws IOException {
    boolean byAccount = Boolean.parseBoolean(args[1]);
    Team team = Team.of(args[0], byAccount);
    List<UUID> holds = Stream.generate(UUID::randomUUID).limit(HOLDS).toList();
    try (Emitter auth = Emitter.builder("victim-auth").declare(team.hold()).connect()) {
      for (UUID hold : holds) {
        auth.event(team.hold()).set("account", hold).set("hold", hold).set("amount", 1).emit();
      }
    }
    Emitter pay = Emitter.builder("victim-pay").declare(team.release()).connect();
    System.in.read();
    for (UUID hold : holds) {
      var release = pay.event(team.release()).set("hold", hold);
      (byAccount ? release.set("account", hold) : release).emit();
    }
    System.out.println("released");
    System.in.readAllBytes();
  }
}
