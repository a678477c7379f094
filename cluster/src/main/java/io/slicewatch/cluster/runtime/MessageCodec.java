package io.slicewatch.cluster.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.slicewatch.engine.ByteReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Turns messages into bytes and back: an ID from {@code message-ids.txt} as a varint, and then the
 * components, in CBOR or in a {@link CompactForm}.
 */
public final class MessageCodec {
  private static final String PACKAGE = "io.slicewatch.cluster.";
  private static final String TABLE = "message-ids.txt";

  /** One line of the table. Its class is loaded only when such a message first arrives. */
  record Listing(int id, String className, boolean isCompact) {}

  static final List<Listing> LISTINGS = readTable();

  private static final Map<Integer, Listing> BY_ID = index(Listing::id);
  private static final Map<String, Listing> BY_NAME = index(Listing::className);
  private static final Map<Integer, Class<? extends Message>> CLASSES = new ConcurrentHashMap<>();

  private MessageCodec() {}

  /** Gives the bytes in parts, of which the large ones are the message's own arrays. */
  public static List<byte[]> encodeInParts(Message message) {
    return write(message).parts();
  }

  public static byte[] encode(Message message) {
    return write(message).joined();
  }

  private static PartsWriter write(Message message) {
    Listing listing = BY_NAME.get(message.getClass().getName());
    if (listing == null) {
      throw new IllegalArgumentException(message.getClass().getName() + " is not in " + TABLE);
    }
    PartsWriter out = new PartsWriter();
    out.fields().writeVarint(listing.id);
    if (listing.isCompact) {
      CompactForm.of(message.getClass()).write(message, out);
    } else {
      out.writeRaw(Codec.encode(message));
    }
    return out;
  }

  public static @Nullable Message decode(byte[] bytes) {
    return decode(bytes, 0, bytes.length);
  }

  /** Gives null for a message that only a newer release knows. */
  public static @Nullable Message decode(byte[] bytes, int offset, int length) {
    ByteReader in = new ByteReader(bytes, offset, length);
    Listing listing = BY_ID.get(in.readCount());
    if (listing == null) {
      return null;
    }
    Class<? extends Message> type = CLASSES.computeIfAbsent(listing.id, _ -> classOf(listing));
    return listing.isCompact
        ? type.cast(CompactForm.of(type).read(in))
        : Codec.decode(bytes, in.position(), offset + length - in.position(), type);
  }

  static Class<? extends Message> classOf(Listing listing) {
    try {
      return Class.forName(listing.className).asSubclass(Message.class);
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(TABLE + " names a class that does not exist", e);
    }
  }

  private static List<Listing> readTable() {
    try (InputStream in = requireNonNull(MessageCodec.class.getResourceAsStream(TABLE))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> !line.isBlank() && !line.startsWith("#"))
          .map(line -> line.split(" ", -1))
          .map(words ->
              new Listing(Integer.parseInt(words[0]), PACKAGE + words[1], words.length > 2))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Fails if two lines have the same key. */
  private static <K> Map<K, Listing> index(Function<Listing, K> key) {
    return LISTINGS.stream().collect(Collectors.toUnmodifiableMap(key, listing -> listing));
  }
}
