package io.slicewatch.faultcheck.load;

import static io.slicewatch.faultcheck.history.Timestamps.SECOND;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.Question;
import io.slicewatch.faultcheck.history.TimeSpan;
import io.slicewatch.faultcheck.history.Timestamps;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * A client whose every post has a good alarm and a bad one. It tries each once. The {@code n} of an
 * alarm in the history is 1 if the answer took it, 0 if it refused it, and -1 if it is not known.
 */
final class BadPosts {
  private static final Set<Integer> NO_ANSWER = Set.of(0, 429, 503);

  private BadPosts() {}

  static void play(RunContext run, LongSupplier clusterTimeNs) throws InterruptedException {
    for (int post = 0; run.playing(); post++) {
      String good = run.name("good" + post);
      String wild = run.name("wild" + post);
      long nowNs = clusterTimeNs.getAsLong();
      boolean hasBadLine = post % 2 == 0;
      String bad =
          hasBadLine
              ? alarm("null")
              : alarm(
                  "\"%s\",\"after\":\"%s\""
                      .formatted(wild, Timestamps.format(nowNs + 60 * SECOND)));
      ClusterApi.Answer answer =
          run.api.send(
              run.api.anyNode(),
              "POST",
              "/v1/events?on_arrival=true",
              alarm('"' + good + '"') + bad);
      boolean isAnswered = !NO_ANSWER.contains(answer.status());
      if (isAnswered) {
        run.history.add(
            new Entry.Asked(
                hasBadLine ? Question.A_BAD_LINE : Question.A_TAG_FROM_THE_FUTURE,
                answer.status() + " " + answer.json().path(hasBadLine ? "line" : "accepted")));
      }
      TimeSpan time = new TimeSpan(nowNs, clusterTimeNs.getAsLong());
      run.sent("alarm", good, hasBadLine ? 0 : isAnswered ? 1 : -1, time);
      if (!hasBadLine) {
        // A post that waited for a minute has a tag that is no longer wild.
        run.sent("alarm", wild, isAnswered ? 0 : -1, time);
      }
      Thread.sleep(2000);
    }
  }

  private static String alarm(String members) {
    return "{\"event\":\"alarm\",\"alarm\":" + members + "}\n";
  }
}
