package io.slicewatch.rules.program;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * What running senders may rely on because of declarations that the newest files no longer show. A
 * backup has no history, and carries this in its place.
 *
 * @param addedFields by event, the fields that one of its declarations lacked
 * @param spellings what {@link Renames} needs
 */
public record FormerDeclarations(Map<String, List<String>> addedFields, List<Spelt> spellings) {
  public static final FormerDeclarations NONE = new FormerDeclarations(Map.of(), List.of());

  /**
   * The changes for which a name had a spelling. They are counted back, and the last one is -1.
   *
   * @param until {@link Integer#MAX_VALUE} if the name has had no other spelling since
   */
  public record Spelt(String name, String spelling, int from, int until) {
    /** Refuses what a damaged file may have. */
    public Spelt {
      Objects.requireNonNull(name, "name");
      Objects.requireNonNull(spelling, "spelling");
    }
  }

  /** Refuses what a damaged file may have. */
  public FormerDeclarations {
    addedFields.values().forEach(fields -> fields.forEach(Objects::requireNonNull));
    spellings = List.copyOf(spellings);
  }
}
