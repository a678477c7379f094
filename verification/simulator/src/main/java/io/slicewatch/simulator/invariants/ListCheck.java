package io.slicewatch.simulator.invariants;

import io.slicewatch.cluster.map.ShardCopy;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.shard.Inspection;
import io.slicewatch.cluster.shard.InstanceList;
import io.slicewatch.cluster.shard.InstanceList.Place;
import io.slicewatch.simulator.cluster.Operator;
import io.slicewatch.simulator.cluster.SimulatedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * Lists a rule's instances in small pages from all copies, twins too, while timers go on firing. It
 * compares that with look-ups before and after, which read the instances in another way.
 */
public final class ListCheck {
  private static final Duration ANSWER_WITHIN = Duration.ofSeconds(5);
  private static final int PAGE = 7;

  /** One instance, for as long as it stays in one state. */
  private record Stay(int version, Map<String, String> binding, String state, long sinceNs) {
    static Stay of(Inspection.Found found) {
      return new Stay(
          found.index(), found.binding(), found.state(), Objects.requireNonNull(found.sinceNs()));
    }
  }

  /** A copy has moved, or is loading its state, so that this attempt shows nothing. */
  private static final class Unanswered extends Exception {
    private static final long serialVersionUID = 1;
  }

  private final SimulatedCluster cluster;
  private final Operator operator;

  public ListCheck(SimulatedCluster cluster, Operator operator) {
    this.cluster = cluster;
    this.operator = operator;
  }

  /** Returns why it must be tried again, if it must. */
  public List<String> check(String rule, long untilNs) {
    List<ShardCopy> copies = cluster.map().shards();
    try {
      Set<Stay> throughout = lookUp(copies, rule);
      List<Stay> listed = list(copies, rule, untilNs);
      throughout.retainAll(lookUp(copies, rule));
      throughout.removeIf(stay -> stay.sinceNs > untilNs);
      Invariant.LISTS_ARE_WHOLE.require(
          listed.containsAll(throughout) && Set.copyOf(listed).size() == listed.size(),
          () -> rule + " has " + throughout + ", but lists " + listed);
      return List.of();
    } catch (Unanswered _) {
      return List.of("a copy does not list " + rule);
    }
  }

  private Set<Stay> lookUp(List<ShardCopy> copies, String rule) throws Unanswered {
    Set<Stay> found = new HashSet<>();
    for (ShardCopy copy : copies) {
      if (ask(copy, new Inspection.Query(rule, Map.of(), 1000)) instanceof Inspection answer) {
        answer.instances().forEach(each -> found.add(Stay.of(each)));
      }
    }
    return found;
  }

  private List<Stay> list(List<ShardCopy> copies, String rule, long untilNs) throws Unanswered {
    List<Stay> listed = new ArrayList<>();
    Place after = null;
    do {
      InstanceList.Query query = new InstanceList.Query(rule, null, untilNs, after, PAGE);
      List<InstanceList> answers = new ArrayList<>();
      while (answers.size() < copies.size()) {
        if (ask(copies.get(answers.size()), query) instanceof InstanceList answer) {
          answers.add(answer);
        }
      }
      InstanceList page = InstanceList.merge(answers, PAGE);
      for (InstanceList.Entry entry : page.entries()) {
        Stay stay = Stay.of(entry.instance());
        Invariant.LISTS_ARE_WHOLE.require(
            listed.isEmpty() || listed.getLast().sinceNs <= stay.sinceNs,
            () -> stay + " comes after " + listed);
        listed.add(stay);
      }
      after = page.reached();
    } while (after != null);
    return listed;
  }

  private Message ask(ShardCopy copy, Message query) throws Unanswered {
    return operator
        .await(Address.shard(copy.node(), copy.id()), query, ANSWER_WITHIN)
        .filter(answer -> !(answer instanceof Inspection refusal) || refusal.running())
        .orElseThrow(Unanswered::new);
  }
}
