package io.slicewatch.cluster.map;

import io.slicewatch.cluster.runtime.Codec;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** A whole map, compressed, for a disk or for a node that is too far behind for differences. */
public record PackedMap(long version, int unpackedBytes, byte[] bytes) {
  private static final ClusterMap NOTHING =
      ClusterMap.empty(new Settings(0, 0, 0, Map.of())).withVersion(-1);

  public static PackedMap of(ClusterMap map) {
    byte[] plain = Codec.encode(MapDelta.between(NOTHING, map));
    ByteBuffer packed = ByteBuffer.allocate(plain.length + plain.length / 8 + 64);
    try (Deflater deflater = new Deflater(Deflater.BEST_SPEED)) {
      deflater.setInput(plain);
      deflater.finish();
      while (!deflater.finished()) {
        deflater.deflate(packed);
      }
    }
    byte[] bytes = new byte[packed.flip().remaining()];
    packed.get(bytes);
    return new PackedMap(map.version(), plain.length, bytes);
  }

  public ClusterMap unpack() {
    byte[] plain = new byte[unpackedBytes];
    try (Inflater inflater = new Inflater()) {
      inflater.setInput(bytes);
      inflater.inflate(plain);
    } catch (DataFormatException e) {
      throw new IllegalStateException("map " + version + " passed its checksum but is damaged", e);
    }
    return Codec.decode(plain, MapDelta.class).applyTo(NOTHING);
  }
}
