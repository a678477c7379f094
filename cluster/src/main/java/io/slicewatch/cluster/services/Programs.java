package io.slicewatch.cluster.services;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.ClusterMap;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.map.RuleEdit;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.syntax.RuleFile;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Compiles the cluster's rules once for a whole node. Any of the node's threads may call it.
 *
 * <p>The agent hands a map to the other actors only after the newest program in it has been built,
 * so that a large rule file stalls no lane.
 */
public final class Programs {

  private record Key(int change, long fromNs) {}

  private final Map<Key, Program> programs = new ConcurrentHashMap<>();
  private final Map<Map<String, String>, RuleSet> ruleSets = new HashMap<>();

  /**
   * The program for the history up to and including a change. It is the same object for every
   * caller, until that change comes into force and so gets a time.
   */
  public Program of(ClusterMap map, int change) {
    Change last = map.change(change);
    if (last == null) {
      throw new IllegalArgumentException("no change " + change + " in map " + map.version());
    }
    Key key = new Key(change, fromNs(last));
    Program program = programs.get(key);
    return program != null ? program : build(map, key);
  }

  /** The program for the newest change, which may not be in force yet. */
  public Program latest(ClusterMap map) {
    return of(map, map.changes().getLast().number());
  }

  /** Compiles rule files that a map has. */
  public RuleSet compile(ClusterMap map, Map<String, String> files) {
    return compile(map, files, Long.MAX_VALUE);
  }

  /**
   * Compiles rule files that may become the cluster's, and forgets any that have not.
   *
   * @param cellsInMemory see {@link RuleSet#compile(List, long)}
   * @throws io.slicewatch.rules.syntax.RuleException with every error found
   */
  public synchronized RuleSet compile(
      ClusterMap map, Map<String, String> files, long cellsInMemory) {
    if (!ruleSets.containsKey(files)) {
      forgetAllBut(map);
    }
    return ruleSets.computeIfAbsent(files, _ -> parse(files, cellsInMemory));
  }

  private void forgetAllBut(ClusterMap map) {
    ruleSets
        .keySet()
        .retainAll(map.changes().stream().map(Programs::textOf).collect(Collectors.toSet()));
  }

  private synchronized Program build(ClusterMap map, Key key) {
    Program program = programs.get(key);
    if (program == null) {
      List<AppliedRules> history = new ArrayList<>();
      forgetAllBut(map);
      RuleSet later = RuleSet.EMPTY;
      for (Change change : map.changes().subList(0, key.change + 1).reversed()) {
        Map<String, String> text = textOf(change);
        RuleSet rules = ruleSets.computeIfAbsent(text, _ -> parse(text, Long.MAX_VALUE));
        if (!change.ruleFiles().isEmpty()) {
          rules = rules.sharingRulesWith(later);
          ruleSets.put(text, rules);
          later = rules;
        }
        history.add(applied(change, rules));
      }
      program =
          Program.of(
              history.reversed(), map.settings().clusterId(), map.settings().formerDeclarations());
      // Each has every version of every rule. An actor that is further behind keeps its own.
      int newest = programs.keySet().stream().mapToInt(Key::change).reduce(key.change, Math::max);
      boolean isInForce = key.fromNs != AppliedRules.PENDING;
      programs
          .keySet()
          .removeIf(
              other -> other.change < newest - 1 || (isInForce && other.change == key.change));
      programs.put(key, program);
    }
    return program;
  }

  private static AppliedRules applied(Change change, RuleSet rules) {
    Set<String> past = change.fresh() ? Set.of() : change.typesBefore();
    RuleEdit edit = change.ruleFiles().isEmpty() ? change.edit() : null;
    return new AppliedRules(
        rules,
        fromNs(change),
        past,
        change.retired(),
        change.earlyStopsNs(),
        change.suspended(),
        edit == null ? null : edit.removed(),
        change.adjusts(),
        change.placesByOwnKey(),
        change.lengthens(),
        change.level() >= Release.SECOND_LEVEL);
  }

  private static Map<String, String> textOf(Change change) {
    RuleEdit edit = change.edit();
    return change.ruleFiles().isEmpty() && edit != null ? edit.files() : change.ruleFiles();
  }

  private static long fromNs(Change change) {
    if (change.number() == 0) {
      return Long.MIN_VALUE;
    }
    return change.inForce() ? change.effectiveNs() : AppliedRules.PENDING;
  }

  private static RuleSet parse(Map<String, String> files, long cellsInMemory) {
    List<RuleFile> sorted = new ArrayList<>();
    new TreeMap<>(files).forEach((name, text) -> sorted.add(new RuleFile(name, text)));
    return sorted.isEmpty() ? RuleSet.EMPTY : RuleSet.compile(sorted, cellsInMemory);
  }
}
