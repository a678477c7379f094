package io.slicewatch.feeds.otlp;

import com.dynatrace.hash4j.hashing.HashSink;
import com.dynatrace.hash4j.hashing.HashStream128;
import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.traces.Repeats;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Makes the ID that a record keeps on any route. Collectors add to its resource, reorder its
 * attributes and read files again, so a record that has an identity is known by that alone. Any
 * other is known by what its application wrote, and is in doubt if the rest differs.
 *
 * <p>Lanes compare these hashes. A change of them needs a new {@code RelayBatch.Ids.VERSION}.
 */
final class OtlpIds {
  private static final Pattern HAS_SPAN = Pattern.compile("\\w+ 0*[1-9a-f]\\w*");

  private OtlpIds() {}

  /** Of a record with an identity. One with that identity and another type or time is in doubt. */
  static Repeats.Id ofNamed(String identity, String type, long timeNs) {
    return new Repeats.Id(Repeats.Id.of(identity).hash(), ofTypeAndTime(type, timeNs), null);
  }

  static long ofTypeAndTime(String type, long timeNs) {
    return stream().putString(type).putLong(timeNs).getAsLong();
  }

  /**
   * Of a record without one.
   *
   * @param context the IDs of the span that it was written in
   * @param observedNs differs for a line that is read again, but also for a second, equal line
   */
  static Repeats.Id ofContent(
      ObjectNode event, String context, long observedNs, long resourceHash) {
    Predicate<String> isOfRoute = name -> namesItsFile(name) || name.equals(ExportReader.SERVICE);
    HashValue128 hash = putMembers(stream(), event, isOfRoute.negate()).putString(context).get();
    return new Repeats.Id(
        hash,
        putMembers(stream(), event, isOfRoute)
            .putLong(observedNs)
            .putLong(resourceHash)
            .getAsLong(),
        null);
  }

  static boolean isLineOfAFile(ObjectNode event) {
    return event.propertyNames().stream().anyMatch(OtlpIds::namesItsFile);
  }

  /** Whether a log's span and time are so exact that another request would hardly share them. */
  static boolean isPinnedDown(String context, long ownTimeNs) {
    boolean hasSpan = HAS_SPAN.matcher(context).matches();
    return hasSpan && ownTimeNs % 1_000_000 != 0;
  }

  /** Gives an ID that is in doubt beside another of this place, whatever their attributes. */
  static Repeats.Id lookingLike(Repeats.Id id, String place) {
    return new Repeats.Id(id.hash(), id.detail(), Repeats.Id.of(place).hash());
  }

  /** A hash that does not depend on the order of members. */
  static long hashOf(JsonNode value) {
    return value.isObject()
        ? putMembers(stream(), value, _ -> true).getAsLong()
        : value.isArray()
            ? stream().putOrderedIterable(value, OtlpIds::put).getAsLong()
            : stream().putBoolean(value.isString()).putString(value.asString("")).getAsLong();
  }

  /** A rotation changes a file's name, but not a line's place in it. */
  private static boolean namesItsFile(String attribute) {
    return attribute.startsWith("log.file.") && !attribute.startsWith("log.file.record_");
  }

  private static HashStream128 putMembers(
      HashStream128 hash, JsonNode object, Predicate<String> isWanted) {
    object.propertyNames().stream()
        .filter(isWanted)
        .sorted()
        .forEach(name -> put(object.get(name), hash.putString(name)));
    return hash;
  }

  private static void put(JsonNode value, HashSink hash) {
    hash.putLong(hashOf(value));
  }

  private static HashStream128 stream() {
    return Hashing.murmur3_128().hashStream();
  }
}
