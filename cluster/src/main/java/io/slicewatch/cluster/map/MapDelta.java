package io.slicewatch.cluster.map;

import static io.slicewatch.cluster.map.SortedById.CHANGES;
import static io.slicewatch.cluster.map.SortedById.LOGS;
import static io.slicewatch.cluster.map.SortedById.MEMBERS;
import static io.slicewatch.cluster.map.SortedById.SHARDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two maps. The voters agree on these, and nodes are sent these.
 *
 * <p>Because the outcome of a decision is replicated and not the request for it, applying one needs
 * no knowledge of how it was made, and nodes of two releases cannot disagree on its meaning.
 *
 * @param settings null if they have not changed
 */
public record MapDelta(
    long fromVersion,
    long toVersion,
    @Nullable Settings settings,
    ClusterMap.Control control,
    List<Member> members,
    List<Long> removedMembers,
    List<LogChain> logs,
    List<ChangeEdit> changes,
    List<ShardCopy> shards,
    List<Long> removedShards) {

  /**
   * A change without the rule texts that the receiver has, which may be megabytes.
   *
   * @param change holds only the files that differ from those of its earlier self, or if it is new,
   *     from those of the change before it
   * @param keptFiles the names of the other files
   */
  public record ChangeEdit(Change change, Set<String> keptFiles) {}

  public static MapDelta between(ClusterMap from, ClusterMap to) {
    List<ChangeEdit> edits = new ArrayList<>();
    for (Change change : CHANGES.missingFrom(from.changes(), to.changes())) {
      Map<String, String> known = filesKnownFor(change, from.changes(), to.changes());
      TreeMap<String, String> sent = new TreeMap<>(change.ruleFiles());
      TreeMap<String, String> kept = new TreeMap<>(change.ruleFiles());
      sent.entrySet().removeIf(file -> file.getValue().equals(known.get(file.getKey())));
      kept.keySet().removeAll(sent.keySet());
      edits.add(new ChangeEdit(change.withFiles(sent), kept.keySet()));
    }
    return new MapDelta(
        from.version(),
        to.version(),
        to.settings().equals(from.settings()) ? null : to.settings(),
        to.control(),
        MEMBERS.missingFrom(from.members(), to.members()),
        MEMBERS.removed(from.members(), to.members()),
        LOGS.missingFrom(from.logs(), to.logs()),
        edits,
        SHARDS.missingFrom(from.shards(), to.shards()),
        SHARDS.removed(from.shards(), to.shards()));
  }

  public MapDelta withoutSettings() {
    return new MapDelta(
        fromVersion,
        toVersion,
        null,
        control,
        members,
        removedMembers,
        logs,
        changes,
        shards,
        removedShards);
  }

  /** Gives the newer map, or the same map if this is not the difference from its version. */
  public ClusterMap applyTo(ClusterMap map) {
    if (map.version() != fromVersion) {
      return map;
    }
    List<Change> history = map.changes();
    for (ChangeEdit edit : changes) {
      Map<String, String> files = new TreeMap<>(filesKnownFor(edit.change, history, history));
      files.keySet().retainAll(edit.keptFiles);
      files.putAll(edit.change.ruleFiles());
      Change whole = edit.change.withFiles(Collections.unmodifiableMap(files));
      history = CHANGES.edit(history, List.of(whole), List.of());
    }
    return new ClusterMap(
        toVersion,
        settings == null ? map.settings() : settings,
        control,
        MEMBERS.edit(map.members(), members, removedMembers),
        LOGS.edit(map.logs(), logs, List.of()),
        history,
        SHARDS.edit(map.shards(), shards, removedShards));
  }

  private static Map<String, String> filesKnownFor(
      Change change, List<Change> before, List<Change> after) {
    Change known = CHANGES.find(before, change.number());
    if (known == null) {
      known = CHANGES.find(after, change.number() - 1);
    }
    return known == null ? Map.of() : known.ruleFiles();
  }
}
