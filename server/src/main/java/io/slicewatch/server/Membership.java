package io.slicewatch.server;

import static java.util.Objects.requireNonNull;

import io.slicewatch.server.api.DeliveryProgress;
import io.slicewatch.server.disk.DataFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Which member of which cluster a folder is, and what it needs before it has a map.
 *
 * @param seeds where some members were last known to be, by ID
 * @param revokedTokens the IDs of the tokens last known to be revoked
 * @param toldOfTroubles a voter's destinations for troubles, as JSON by their keys in the settings
 */
public record Membership(
    long clusterId,
    int node,
    Map<Integer, String> seeds,
    Set<String> revokedTokens,
    Map<String, String> toldOfTroubles) {
  private static final String FILE = "membership";
  private static final String SEED = "seed.";
  private static final String REVOKED = "revoked.";

  public Membership(
      long clusterId, int node, Map<Integer, String> seeds, Set<String> revokedTokens) {
    this(clusterId, node, seeds, revokedTokens, Map.of());
  }

  /** The folder's membership, or null if it has none yet. */
  public static @Nullable Membership read(Path folder) throws IOException {
    Map<String, String> values = DataFolder.read(folder, FILE);
    if (values == null) {
      return null;
    }
    Map<Integer, String> seeds = new TreeMap<>();
    Set<String> revoked = new TreeSet<>();
    Map<String, String> told = new TreeMap<>();
    values.forEach((name, value) -> {
      if (name.startsWith(SEED)) {
        seeds.put(Integer.valueOf(name.substring(SEED.length())), value);
      } else if (name.startsWith(REVOKED)) {
        revoked.add(name.substring(REVOKED.length()));
      } else if (name.startsWith(DeliveryProgress.KEY_PREFIX)) {
        told.put(name, value);
      }
    });
    return new Membership(
        HexFormat.fromHexDigitsToLong(requireNonNull(values.get("cluster"))),
        Integer.parseInt(requireNonNull(values.get("node"))),
        seeds,
        revoked,
        told);
  }

  void write(DataFolder folder) throws IOException {
    Map<String, String> values = new TreeMap<>(toldOfTroubles);
    values.put("cluster", HexFormat.of().toHexDigits(clusterId));
    values.put("node", Integer.toString(node));
    seeds.forEach((id, endpoint) -> values.put(SEED + id, endpoint));
    revokedTokens.forEach(id -> values.put(REVOKED + id, ""));
    folder.write(FILE, values);
  }
}
