package io.slicewatch.simulator;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds the posts that a node's HTTP route would hand to its desk. Every event has one key. */
public final class Posted {
  private final RuleSet rules;
  private final List<EventSchema> schemas = new ArrayList<>();
  private final Map<String, List<Post.Line>> linesBySource = new LinkedHashMap<>();
  private final byte[] values = new byte[1 << 14];
  private int end;
  private int size;

  public Posted(RuleSet rules) {
    this.rules = rules;
  }

  public Posted event(String source, String type, String key) {
    return line(source, type, key, Post.ABSENT, Post.ABSENT, false);
  }

  /** Adds an event. One that is {@code keysOnly} stands for a line whose values were wrong. */
  public Posted line(
      String source, String type, String key, long timeNs, long tagNs, boolean keysOnly) {
    EventSchema schema = rules.event(type);
    if (!schemas.contains(schema)) {
      schemas.add(schema);
    }
    int start = end;
    end = Keys.pack(key, values, start);
    linesBySource
        .computeIfAbsent(source, _ -> new ArrayList<>())
        .add(
            new Post.Line(
                size++, schemas.indexOf(schema), timeNs, tagNs, keysOnly, -1, start, end - start));
    return this;
  }

  /** Adds a line of which only the type could be read. */
  public Posted keyless(String source, String type) {
    return keyless(source, type, Post.ABSENT);
  }

  /** The same, with a causal tag. */
  public Posted keyless(String source, String type, long tagNs) {
    List<Post.Line> lines =
        event(source, type, "unread").linesBySource.getOrDefault(source, List.of());
    Post.Line line = lines.removeLast();
    lines.add(new Post.Line(line.number(), line.schema(), Post.ABSENT, tagNs, true, -1, -1, 0));
    return this;
  }

  public Post unnumbered() {
    return as(Post.Numbering.NODE, 0, 0, null);
  }

  public Post numbered(long sequence) {
    return as(Post.Numbering.CLIENT, 1, sequence, null);
  }

  public Post as(
      Post.Numbering numbering, long incarnation, long sequence, Post.@Nullable OwnTimes times) {
    List<Post.Part> parts = new ArrayList<>();
    linesBySource.forEach((source, lines) ->
        parts.add(new Post.Part(source, numbering, incarnation, sequence, times, lines)));
    return new Post(schemas, parts, Arrays.copyOf(values, end), null);
  }
}
