package io.slicewatch.emitter;

import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import org.jspecify.annotations.Nullable;

/**
 * Turns a causal tag into text, for a header, a message or baggage, and back.
 *
 * <p>Pass the text between processes, and not the {@code long}. The text has a time, and names the
 * source that gave the tag. The {@code long} is only the time: this process remembers the source
 * for its last few thousand tags. Without the source, a tag still sorts the event that carries it
 * after that time, but does not settle a race.
 */
public final class CausalTag {
  /** The tag of an event with no known cause. */
  public static final long NONE = Tags.NONE;

  private CausalTag() {}

  /** Returns up to 36 hex digits, of which the last four detect damage. */
  public static String format(long tag) {
    RecentTags.Found found = new RecentTags.Found();
    RecentTags.OF_PROCESS.find(tag, found);
    return Tags.format(new Tag(found.timeNs, found.giver));
  }

  /**
   * Reads a tag in any form: what an emitter or a node gives, a time in RFC 3339, or {@code
   * TIME@SOURCE}. It never throws. Null, empty or damaged text gives {@link #NONE}, so that only
   * the clocks order the event, and what they cannot order is a race.
   */
  public static long parse(@Nullable CharSequence text) {
    Tag tag = read(text);
    return RecentTags.OF_PROCESS.remember(tag.timeNs(), tag.giver());
  }

  static Tag read(@Nullable CharSequence text) {
    try {
      return text == null || text.length() == 0 ? Tag.NONE : Tags.parse(text);
    } catch (IllegalArgumentException damaged) {
      return Tag.NONE;
    }
  }
}
