package io.slicewatch.traces;

import java.math.BigDecimal;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ValueNode;

/** For JSON that is rewritten before it is read as events. */
public final class ExactJson {
  /** Keeps every digit of a number, and refuses a member that is given twice. */
  public static final JsonMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .nodeFactory(new FloatsStayFloats())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  /** Java would write 1.7E1 as 17, which would pass for a key. */
  private static final class FloatsStayFloats extends JsonNodeFactory {
    private static final long serialVersionUID = 1;

    @Override
    public ValueNode numberNode(BigDecimal number) {
      return super.numberNode(number.scale() == 0 ? number.setScale(1) : number);
    }
  }

  private ExactJson() {}

  /**
   * As in a rule's {@code from}, dots lead into objects, and into strings that hold one, if no
   * member has that very name.
   */
  public static JsonNode find(JsonNode object, String name) {
    JsonNode found = object.path(name);
    for (int dot = name.lastIndexOf('.');
        dot > 0 && found.isMissingNode() && object.isObject();
        dot = name.lastIndexOf('.', dot - 1)) {
      found = find(opened(object.path(name.substring(0, dot))), name.substring(dot + 1));
    }
    return found;
  }

  private static JsonNode opened(JsonNode value) {
    try {
      return value.isString() ? MAPPER.readTree(value.asString()) : value;
    } catch (JacksonException notJson) {
      return value;
    }
  }
}
