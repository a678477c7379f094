package io.slicewatch.cluster.teams;

import io.slicewatch.rules.syntax.RuleCompiler;
import io.slicewatch.rules.syntax.RuleFile;
import java.util.Map;
import java.util.TreeMap;

/** An event type belongs to the team whose files declare it, and any team's rules may use it. */
public final class EventOwners {
  private EventOwners() {}

  /** For each event type of some rule files, the first of them that declares it. */
  public static Map<String, String> declaringFiles(Map<String, String> files) {
    Map<String, String> fileByType = new TreeMap<>();
    new TreeMap<>(files)
        .forEach((name, text) ->
            RuleCompiler.eventsIn(new RuleFile(name, text))
                .forEach(type -> fileByType.putIfAbsent(type, name)));
    return fileByType;
  }
}
