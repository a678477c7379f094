package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.engine.Binding;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Some of a rule's instances, those that have been longest in their states first. It is a copy's
 * answer to a {@link Query}, or the {@linkplain #merge merged} answers of one copy of each range.
 *
 * <p>The order depends only on the instances. So any copies can go on from a {@link Place}, after
 * any failover or split.
 *
 * @param reached the place up to which it is complete, or null if nothing follows
 * @param asOfNs how far the rule had been judged
 * @param isInDoubt whether a gap puts any binding of the rule in doubt, listed or not
 */
public record InstanceList(
    List<Entry> entries, @Nullable Place reached, long asOfNs, boolean isInDoubt)
    implements Message {

  /**
   * Has a copy do a slice of the work. Ask again while it answers {@link Unfinished}. One that has
   * no state, or no such rule yet, answers with an {@link Inspection} that is not running.
   *
   * @param state null for any
   * @param untilNs instances that have entered their states since are left out
   * @param after null to start with the oldest
   */
  public record Query(
      String rule, @Nullable String state, long untilNs, @Nullable Place after, int limit)
      implements Message {}

  /** The copy has more to read, or waits for other lists to end. */
  public record Unfinished() implements Message {}

  /** An instance and its place. */
  public record Entry(Place place, Inspection.Found instance) {}

  /** Where an instance comes in the order. {@code version} is its rule's index in the program. */
  public record Place(long sinceNs, int mask, byte[] keys, int version)
      implements Comparable<Place> {
    private static final Comparator<Place> ORDER =
        Comparator.comparingLong(Place::sinceNs)
            .thenComparingInt(Place::mask)
            .thenComparing(Place::keys, Arrays::compareUnsigned)
            .thenComparingInt(Place::version);

    Binding binding() {
      return new Binding(mask, keys);
    }

    @Override
    public int compareTo(Place other) {
      return ORDER.compare(this, other);
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Place place && compareTo(place) == 0;
    }

    @Override
    public int hashCode() {
      return Objects.hash(sinceNs, Arrays.hashCode(keys));
    }
  }

  /**
   * Leaves out what comes after {@code asOfNs}. There a range that lags has yet to get instances,
   * which a cursor would pass for good.
   */
  public InstanceList judgedPart() {
    return new InstanceList(
        entries.stream().filter(entry -> entry.place.sinceNs <= asOfNs).toList(),
        reached != null && reached.sinceNs <= asOfNs ? reached : null,
        asOfNs,
        isInDoubt);
  }

  /** Joins the answers of copies that cover all positions, and that may overlap. */
  public static InstanceList merge(Collection<InstanceList> answers, int limit) {
    Place reached =
        answers.stream()
            .map(InstanceList::reached)
            .filter(Objects::nonNull)
            .min(Comparator.naturalOrder())
            .orElse(null);
    TreeSet<Entry> entries = new TreeSet<>(Comparator.comparing(Entry::place));
    answers.forEach(answer -> entries.addAll(answer.entries));
    entries.removeIf(entry -> reached != null && entry.place.compareTo(reached) > 0);
    List<Entry> first = entries.stream().limit(limit).toList();
    return new InstanceList(
        first,
        entries.size() > limit ? first.getLast().place : reached,
        answers.stream().mapToLong(InstanceList::asOfNs).min().orElseThrow(),
        answers.stream().anyMatch(InstanceList::isInDoubt));
  }
}
