package io.slicewatch.traces;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/**
 * Says what a change shares with its repeats: its place in the database's log, its operation and
 * its key. Where several changes may share those, their numbers in their transaction tell them
 * apart. A connector that restarts within a transaction may number them otherwise, so a change that
 * differs from another only in its number is doubted. See journal/debezium.md.
 */
public final class ChangeIds {
  /** The members of {@code source} that may differ when a connector sends a change again. */
  private static final List<String> OF_THE_CONNECTOR =
      List.of("version", "sequence", "xmin", "thread", "query");

  /** Those that differ when it reads the change from another server, after a failover. */
  private static final List<String> OF_THE_SERVER = List.of("file", "pos", "row");

  private ChangeIds() {}

  /** The ID of the change at an offset of a topic. A table with no primary key gives no key. */
  public static Repeats.Id ofRecord(RowChange change, byte @Nullable [] key, long offset) {
    return of(change, key, key != null, offset);
  }

  /** A file has no keys, so only its reader can say whether each table has one. */
  static Repeats.Id inFile(RowChange change, boolean hasPrimaryKey, long index) {
    return of(change, null, hasPrimaryKey, index);
  }

  private static Repeats.Id of(
      RowChange change, byte @Nullable [] key, boolean hasPrimaryKey, long offset) {
    ObjectNode envelope = change.envelope();
    ObjectNode source = envelope.objectNode().setAll(change.source());
    source.remove(OF_THE_CONNECTOR);
    String what = envelope.arrayNode().add(envelope.get("op")).add(key).toString();
    String place = source + what;
    String lastingPlace = change.hasGtid() ? source.without(OF_THE_SERVER) + what : place;
    String rows =
        Stream.of("before", "after", "updateDescription", "message")
            .map(envelope::path)
            .toList()
            .toString();
    long number = envelope.path("transaction").path("data_collection_order").asLong(0);

    boolean mayShare = mayShareItsPlace(change);
    if (mayShare && number > 0) {
      return new Repeats.Id(hash(lastingPlace + number), detail(rows), hash(place + rows));
    } else if (mayShare && !(change.isOfPostgres() && hasPrimaryKey)) {
      // An equal change at another offset may be a repeat, or may have been made twice.
      return new Repeats.Id(hash(lastingPlace + rows), offset, null);
    } else if (change.isOfPostgres() && key != null && !change.isSnapshot()) {
      // Rows may read otherwise after a migration. But a key need not be unique.
      return new Repeats.Id(hash(place), detail(rows), mayShare ? hash(place + rows) : null);
    }
    return new Repeats.Id(hash(place + rows), 0, mayShare ? hash(place + rows) : null);
  }

  /**
   * The rows of one {@code COPY} share a place, and so do the changes of a transaction that MySQL
   * has compressed or that MongoDB has made. After a failover, only a GTID is left of a place.
   */
  private static boolean mayShareItsPlace(RowChange change) {
    if (change.isSnapshot()) {
      return false;
    }
    return switch (change.database()) {
      case "postgresql" -> change.envelope().path("op").asString().equals("c");
      case "mongodb" -> change.source().hasNonNull("txnNumber");
      case "oracle" -> true;
      default -> change.isOfBinlog();
    };
  }

  private static HashValue128 hash(String text) {
    return Repeats.Id.of(text).hash();
  }

  private static long detail(String rows) {
    return Hashing.komihash5_0().hashCharsToLong(rows);
  }
}
