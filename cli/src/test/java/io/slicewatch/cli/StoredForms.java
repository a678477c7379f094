package io.slicewatch.cli;

import static io.slicewatch.cli.Processes.eventually;
import static io.slicewatch.cli.Processes.verdicts;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;

/**
 * Instances of every one-line form, for an old data folder to hold. Archives were written from this
 * table, so rows may only be added, and then need an archive of their own.
 */
final class StoredForms {
  private static final int KEYS = 3;

  /**
   * One rule, and what happens to each of its keys. An event is a letter, and a capital also names
   * a child.
   *
   * @param stored the events that the folder has seen
   * @param state where they leave the key's instance
   * @param later the events after the folder is opened again, of which {@code failures} fail
   */
  private record Form(
      String name, String sentence, String stored, String state, String later, int failures) {
    String rule() {
      String keys = sentence.matches(".*\\b[A-C]\\b.*") ? "k, child" : "k";
      return "rule %s per %s { expect %s }\n"
          .formatted(name, keys, sentence.replace("T", "36500d"));
    }
  }

  private static final List<Form> OF_THE_FIRST_RELEASE =
      List.of(
          new Form("followed", "a followed by b within T", "a", "waiting", "b", 0),
          new Form("settled", "a followed by b or c within T, never both", "ab", "after_b", "c", 1),
          new Form(
              "settled_for",
              "a followed by b or c within T, never both for T",
              "ac",
              "after_c",
              "b",
              1),
          new Form("apart", "never both a and b", "b", "after_b", "a", 1),
          new Form("apart_for", "never both a and b within T", "a", "after_a", "b", 1),
          new Form("apart_shared", "never both a or c and b or c", "b", "after_b", "a", 1),
          new Form("allowed", "b only after a", "a", "allowed", "b", 0),
          new Form("allowed_until", "b only after a within T until c", "a", "allowed", "bcb", 1),
          new Form("allowed_child", "B only after a until C", "a", "allowed", "BCB", 1),
          new Form("banned", "no b after a", "a", "forbidden", "b", 1),
          new Form("banned_until", "no b after a until c for T", "aa", "forbidden", "bcb", 1),
          new Form("banned_child", "no B after a until C", "a", "forbidden", "BCB", 1),
          new Form("banned_child_for", "no B after a until C for T", "aa", "forbidden", "BCB", 1),
          new Form("banned_again", "no b after b or a for T", "a", "forbidden", "bb", 2),
          new Form("once", "a at most once", "a", "seen", "a", 1),
          new Form("once_in", "a at most once in any T", "a", "seen", "a", 1),
          new Form("few", "a at most 3 times", "aa", "counting", "aa", 1),
          new Form("few_in", "a at most 3 times in any T", "aa", "counting", "aa", 1),
          new Form("beats", "a every T", "aa", "alive", "a", 0),
          new Form("beats_from", "a every T from b until c", "ba", "alive", "c", 0));

  private static final List<Form> OF_THE_SECOND_RELEASE =
      List.of(
          new Form("distinct", "a at most 2 distinct v", "aa", "counting", "a", 1),
          new Form("distinct_in", "a at most 2 distinct v in any T", "aa", "counting", "a", 1),
          new Form("was_both", "never both a or c and b or c", "c", "_both", "a", 1),
          new Form("was_revoked", "B only after a until C", "aC", "revoked", "B", 1),
          new Form("was_lifted", "no B after a until C", "aC", "lifted", "BaB", 1));

  private final ClusterClient client;
  private final boolean isFirstRelease;
  private final List<Form> forms = new ArrayList<>(OF_THE_FIRST_RELEASE);

  StoredForms(ClusterClient client, boolean isFirstRelease) {
    this.client = client;
    this.isFirstRelease = isFirstRelease;
    forms.addAll(isFirstRelease ? List.of() : OF_THE_SECOND_RELEASE);
  }

  String rules() {
    return """
    event a(k: key, v: text) event b(k: key) event c(k: key)
    event B(k: key, child: key) event C(k: key, child: key)
    """
        + forms.stream().map(Form::rule).collect(joining());
  }

  void write() {
    forms.forEach(form -> post(form, form.stored, "stored"));
  }

  void check() {
    for (Form form : forms) {
      for (int i = 0; i < KEYS; i++) {
        String path = "/v1/instances?rule=%s&key=k=%s-%d".formatted(form.name, form.name, i);
        JsonNode found = client.call("GET", path, null);
        assertThat(found.findValuesAsString("state")).as(form.name).contains(form.state);
        assertThat(found.findValuesAsString("source")).containsOnly(form.name);
      }
    }
    forms.forEach(form -> post(form, form.later, "later"));
    int failures = forms.stream().mapToInt(form -> KEYS * form.failures).sum();
    List<String> found = eventually(this::verdictsOfOwnKeys, all -> all.size() >= failures);
    for (Form form : forms) {
      // The first release may have overlooked a trigger, whose round would still be open, or a
      // child's `until`.
      boolean isUnsure =
          isFirstRelease
              && (form.name.startsWith("settled") || form.name.startsWith("banned_child"));
      assertThat(found)
          .filteredOn(verdict -> verdict.startsWith(form.name + " "))
          .as(form.name)
          .hasSize(KEYS * form.failures)
          .allMatch(verdict -> verdict.endsWith(isUnsure ? " suspect" : " violation"));
    }
  }

  /** All rules share the events, so each also judges the keys that are meant for the others. */
  private List<String> verdictsOfOwnKeys() {
    List<String> found = new ArrayList<>();
    for (JsonNode verdict : verdicts(client, "\"k\":")) {
      String rule = verdict.path("rule").asString();
      if (verdict.path("binding").path("k").asString().startsWith(rule + "-")) {
        boolean isSuspect = verdict.path("suspect").asBoolean(false);
        found.add(rule + " " + (isSuspect ? "suspect" : verdict.path("verdict").asString()));
      }
    }
    return found;
  }

  private void post(Form form, String letters, String stage) {
    List<Map<String, String>> events = new ArrayList<>();
    for (int i = 0; i < KEYS; i++) {
      for (String letter : letters.split("", -1)) {
        if (!letter.isEmpty()) {
          String value = stage + events.size();
          events.add(Map.of("event", letter, "k", form.name + "-" + i, "child", "x", "v", value));
        }
      }
    }
    String source = "&source=%s&incarnation=%s&sequence=0".formatted(form.name, stage);
    client.call("POST", "/v1/events?on_arrival=true" + source, events);
  }
}
