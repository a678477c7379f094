package io.slicewatch.wire;

/**
 * A causal tag. {@link Tags} says what it proves, and has its text forms.
 *
 * @param timeNs a time, in nanoseconds since 1970, that its bearer comes after
 * @param giver whose events the bearer follows, or {@link Tags#NOBODY}
 */
public record Tag(long timeNs, long giver) {
  /** The tag of an event with no known cause. */
  public static final Tag NONE = bare(Tags.NONE);

  /** Returns a tag that is only a time. It places its bearer in the trace, and proves nothing. */
  public static Tag bare(long timeNs) {
    return new Tag(timeNs, Tags.NOBODY);
  }
}
