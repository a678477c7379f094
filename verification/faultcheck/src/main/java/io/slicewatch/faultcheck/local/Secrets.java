package io.slicewatch.faultcheck.local;

import io.slicewatch.emitter.host.Credentials;
import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.History;
import io.slicewatch.faultcheck.history.Question;
import io.slicewatch.faultcheck.load.ClusterApi;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** Looks, after the faults, at what a cluster must keep from others. */
final class Secrets {
  private Secrets() {}

  static void inspect(ClusterUnderTest cluster, History history)
      throws IOException, InterruptedException {
    for (int node : cluster.members()) {
      String mode =
          PosixFilePermissions.toString(Files.getPosixFilePermissions(cluster.data(node)));
      note(history, Question.OTHERS_CAN_ENTER_A_DATA_FOLDER, !mode.endsWith("------"));
    }
    if (!cluster.has(FaultKind.Means.PARTITIONS)) {
      return;
    }
    note(history, Question.AN_EMIT_TOKEN, statuses(cluster, token(cluster, "emit")));
    note(history, Question.A_READ_TOKEN, statuses(cluster, token(cluster, "read")));
    note(history, Question.A_WRONG_TOKEN, statuses(cluster, "nonsense"));
    for (int node : cluster.members()) {
      String log = Files.readString(cluster.log(node));
      for (String role : List.of("emit", "read", "admin")) {
        note(history, Question.A_LOG_SHOWS_A_TOKEN, log.contains(token(cluster, role)));
      }
    }
  }

  private static String statuses(ClusterUnderTest cluster, String token)
      throws InterruptedException {
    ClusterApi api = cluster.api();
    return api.insist("GET", "/v1/verdicts?from=end", "", "Authorization", "Bearer " + token)
            .status()
        + " "
        + api.insist(
                "POST", "/v1/gaps/dismiss", "{\"gap\":\"1\"}", "Authorization", "Bearer " + token)
            .status();
  }

  private static String token(ClusterUnderTest cluster, String role) throws IOException {
    return Credentials.read(cluster.credentials(role)).token();
  }

  private static void note(History history, Question question, Object answer) {
    history.add(new Entry.Asked(question, answer.toString()));
  }
}
