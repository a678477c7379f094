package io.slicewatch.feeds.kafka;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What must be done to a topic's records before they are JSON events.
 *
 * @param registries the addresses of one schema registry, or none
 * @param isDebezium whether values are changes of rows, in Debezium's envelope
 * @param addsMetadata whether a record's topic, key and headers become members
 * @param idMember the member by which a repeat of a record is known, or null
 * @param idWindow how many offsets before a record are searched for its ID
 * @param hasWholeSeconds whether the operator has said that times are cut to the second
 */
public record TopicFormat(
    List<URI> registries,
    boolean isDebezium,
    boolean addsMetadata,
    @Nullable String idMember,
    int idWindow,
    boolean hasWholeSeconds) {
  static final String TOPIC = "@topic";
  static final String KEY = "@key";
  static final String HEADER = "@header";

  /** Whether a member's name leads to a record's topic, key or headers. */
  public static boolean isMetadata(@Nullable String name) {
    return name != null && List.of(TOPIC, KEY, HEADER).contains(name.split("\\.", 2)[0]);
  }

  boolean dropsRepeats() {
    return idWindow > 0 && (isDebezium || idMember != null);
  }
}
