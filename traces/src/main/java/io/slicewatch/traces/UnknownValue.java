package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * What a feed writes in place of a value that is there but cannot be read. It fits no field, and
 * nor does any path into it. So it makes a drop of an event that reads it, and harms no other.
 */
public final class UnknownValue {
  /** The marker is an array with only this text. */
  public static final String TEXT = "@unknown";

  /**
   * A nested object with this member may have had others, which its feed did not get. So a member
   * that it lacks is unknown, and only one that is null is absent.
   */
  static final String PARTIAL = "@partial";

  /** What messages call it. */
  static final String DESCRIPTION = "a value that its feed left out or cannot read";

  private static final byte[] JSON = ("[\"" + TEXT + "\"]").getBytes(UTF_8);

  private UnknownValue() {}

  public static JsonNode node() {
    return JsonNodeFactory.instance.arrayNode().add(TEXT);
  }

  static boolean isAt(byte[] bytes, int start, int end) {
    return Arrays.equals(bytes, start, end, JSON, 0, JSON.length);
  }
}
