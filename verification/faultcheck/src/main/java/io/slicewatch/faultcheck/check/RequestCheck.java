package io.slicewatch.faultcheck.check;

import static io.slicewatch.faultcheck.history.History.only;

import io.slicewatch.faultcheck.history.Entry;
import io.slicewatch.faultcheck.history.Entry.Sent;
import io.slicewatch.faultcheck.history.Question;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Checks what came of requests other than plain events: bad posts, rewordings and questions. */
final class RequestCheck {
  /** The rules whose verdicts are judged here. Each of their events fails. */
  static final Set<String> RULES = Set.of("alarmed", "reworded");

  private record Right(Promise promise, String answer) {}

  private final List<Entry> history;
  private final PromiseResults findings;

  RequestCheck(List<Entry> history, PromiseResults findings) {
    this.history = history;
    this.findings = findings;
  }

  void check(Collection<ReceivedVerdict> all) {
    for (Entry.Asked asked : only(Entry.Asked.class, history)) {
      Right right = rightAnswer(asked.question());
      findings.require(right.promise, asked.answer().equals(right.answer), asked::toString);
    }
    checkAlarms(of("alarmed", all));
    checkWordings(of("reworded", all));
  }

  private static Right rightAnswer(Question question) {
    return switch (question) {
      case A_BAD_LINE -> new Right(Promise.BAD_POSTS_ARE_REFUSED, "400 2");
      case A_TAG_FROM_THE_FUTURE -> new Right(Promise.BAD_POSTS_ARE_REFUSED, "200 1");
      case A_LONE_NODE_IS_READY -> new Right(Promise.STATUS_IS_TRUE, "false");
      case A_NODE_OUTLIVES_A_FAILED_SYNC -> new Right(Promise.A_FAILED_SYNC_STOPS, "false");
      case AN_EMIT_TOKEN -> new Right(Promise.SECRETS_ARE_KEPT, "403 403");
      case A_READ_TOKEN -> new Right(Promise.SECRETS_ARE_KEPT, "200 403");
      case A_WRONG_TOKEN -> new Right(Promise.SECRETS_ARE_KEPT, "401 401");
      case A_LOG_SHOWS_A_TOKEN, OTHERS_CAN_ENTER_A_DATA_FOLDER ->
          new Right(Promise.SECRETS_ARE_KEPT, "false");
    };
  }

  private List<ReceivedVerdict> of(String rule, Collection<ReceivedVerdict> all) {
    String run = only(Entry.Began.class, history).getFirst().run();
    return all.stream()
        .filter(v -> v.rule().equals(rule) && (v.key().isEmpty() || v.key().startsWith(run)))
        .toList();
  }

  private List<Sent> sent(String type) {
    return only(Sent.class, history).stream().filter(event -> event.type().equals(type)).toList();
  }

  /** What was taken is a violation, what was refused is none, and refusals are reported as gaps. */
  private void checkAlarms(List<ReceivedVerdict> verdicts) {
    Set<String> raised =
        verdicts.stream()
            .filter(ReceivedVerdict::violation)
            .map(ReceivedVerdict::key)
            .collect(Collectors.toSet());
    for (Sent alarm : sent("alarm")) {
      findings.require(
          Promise.BAD_POSTS_ARE_REFUSED,
          alarm.n() < 0 || raised.contains(alarm.key()) == (alarm.n() == 1),
          () -> (alarm.n() == 1 ? "no violation for " : "a violation for ") + alarm);
    }
    Set<String> judged = verdicts.stream().map(ReceivedVerdict::key).collect(Collectors.toSet());
    for (Sent alarm : sent("alarm")) {
      if (alarm.n() == 0 && alarm.key().contains("wild")) {
        findings.require(
            Promise.DROPS_ARE_REPORTED,
            judged.contains(alarm.key()) && judged.contains(""),
            () -> "no gap for " + alarm);
      }
    }
  }

  /** Each knock fails once, in the wording of its time, and no wording comes back. */
  private void checkWordings(List<ReceivedVerdict> verdicts) {
    List<Entry.Reworded> edits = only(Entry.Reworded.class, history);
    Map<String, List<ReceivedVerdict>> byDoor =
        verdicts.stream().collect(Collectors.groupingBy(ReceivedVerdict::key));
    for (Sent knock : sent("knock")) {
      List<ReceivedVerdict> found = byDoor.getOrDefault(knock.key(), List.of());
      findings.require(
          Promise.NO_LOST_ALERT, found.size() == 1, () -> found + " is all there is for " + knock);
    }
    int latest = 0;
    for (ReceivedVerdict verdict :
        verdicts.stream().sorted(Comparator.comparingLong(ReceivedVerdict::timeNs)).toList()) {
      findings.require(Promise.NO_NEEDLESS_DOUBT, verdict.violation(), verdict::toString);
      if (verdict.violation()) {
        long timeNs = verdict.timeNs();
        int wording = Integer.parseInt(verdict.message().substring("wording ".length()));
        long least = edits.stream().filter(edit -> edit.effective().latestNs() <= timeNs).count();
        long most = edits.stream().filter(edit -> edit.effective().earliestNs() <= timeNs).count();
        findings.require(
            Promise.RULES_CHANGE_AT_ONE_TIME,
            Math.max(latest, least) <= wording && wording <= most,
            verdict::toString);
        latest = Math.max(latest, wording);
      }
    }
  }
}
