package io.slicewatch.cluster.lane;

import static java.util.stream.Collectors.toCollection;

import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.services.Programs;
import io.slicewatch.rules.program.RuleVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds out whether a post without times may truly have come before an event that has been judged.
 *
 * <p>Lanes do not wait for a rule's first such post, nor for one that a joining node takes, so its
 * error bound can reach into judged time. Its events are then {@link PartlyLateEvents}, unless its
 * rules had had no event by that time. Only all the lanes together know that, so the post waits for
 * their answers.
 */
final class OvertakingCheck {
  /** A lane that is slower than this may have had any event. */
  private static final long PATIENCE_NS = 1_000_000_000;

  private record Question(
      Set<String> types, long judgedNs, Set<Integer> lanesAwaited, Consumer<Boolean> answer) {}

  private final Context context;
  private final Programs programs;
  private final EntryDraft draft;
  private final int lane;
  private final Map<String, Long> firstUseElsewhereNs = new HashMap<>();
  private final List<Question> open = new ArrayList<>();

  OvertakingCheck(Context context, Programs programs, EntryDraft draft, int lane) {
    this.context = context;
    this.programs = programs;
    this.draft = draft;
    this.lane = lane;
  }

  /** Tells whether a post may have done so. For one that was waited for, it tells at once. */
  void ask(Post post, ClusterMap map, Consumer<Boolean> answer) {
    Post.Arrival arrival = post.arrival();
    List<String> posted = post.typeNames();
    long judgedNs = draft.state().frontier().ofAny(posted);
    if (arrival == null || arrival.earliestNs() - arrival.errorNs() > judgedNs) {
      answer.accept(false);
      return;
    }
    Set<String> types =
        programs.latest(map).rules().stream()
            .map(RuleVersion::eventNames)
            .filter(used -> !Collections.disjoint(used, posted))
            .flatMap(Collection::stream)
            .collect(toCollection(HashSet::new));
    List<LogChain> others =
        map.lanes().stream().filter(other -> other.id() != lane && !types.isEmpty()).toList();
    Set<Integer> awaited = others.stream().map(LogChain::id).collect(toCollection(HashSet::new));
    Question question = new Question(types, judgedNs, awaited, answer);
    open.add(question);
    if (!settle(question)) {
      others.forEach(other -> context.send(other.primary(), new LaneMessage.AskPast()));
      context.schedule(PATIENCE_NS, () -> close(question, true));
    }
  }

  void heard(LaneMessage.Past past) {
    past.firstUseNs()
        .forEach((type, sinceNs) -> firstUseElsewhereNs.merge(type, sinceNs, Math::min));
    for (Question question : List.copyOf(open)) {
      question.lanesAwaited.remove(past.lane());
      settle(question);
    }
  }

  /** The desks send the waiting posts again, to the next primary. */
  void resign() {
    open.clear();
  }

  private boolean settle(Question question) {
    boolean anyEvent = hasAny(draft.state().firstUseNs(), question);
    anyEvent |= hasAny(firstUseElsewhereNs, question);
    return (anyEvent || question.lanesAwaited.isEmpty()) && close(question, anyEvent);
  }

  private static boolean hasAny(Map<String, Long> firstUseNs, Question question) {
    return question.types.stream()
        .anyMatch(type -> firstUseNs.getOrDefault(type, Long.MAX_VALUE) <= question.judgedNs);
  }

  private boolean close(Question question, boolean anyEvent) {
    boolean wasOpen = open.remove(question);
    if (wasOpen) {
      question.answer.accept(anyEvent);
    }
    return wasOpen;
  }
}
