package io.slicewatch.traces.check;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.traces.Events;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.FieldType;
import io.slicewatch.wire.Keys;
import io.slicewatch.wire.Values;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds values that a person would take for the same, and a rule does not: two keys of one name, or
 * a value and a string that a rule compares with. They differ in case, in blanks, in a final full
 * stop, or in how Unicode writes them.
 *
 * <p>Such values come from typing, and typed files are short. So it looks only at the start of a
 * trace, and costs a long one nothing.
 */
final class LookAlikes {
  private static final int EVENTS_SEEN = 1000;
  private static final int MAX_NOTES = 5;
  private static final String STRING = "\"(?:[^\"\\\\]|\\\\.)*+\"";
  private static final Pattern STRING_IN_RULE =
      Pattern.compile("([=!]= )?(" + STRING + ")( [=!]=)?");

  private record Key(String text, long line) {}

  private final Set<String> literals = new HashSet<>();
  private final Map<String, String> literalsByLook = new HashMap<>();
  private final Map<String, Map<String, Key>> keysByNameAndLook = new HashMap<>();
  private final Map<String, String> notesByValue = new LinkedHashMap<>();

  private LookAlikes(List<Rule> rules) {
    for (Rule rule : rules) {
      for (Matcher found = STRING_IN_RULE.matcher(rule.text()); found.find(); ) {
        if (found.group(1) != null || found.group(3) != null) {
          literals.add(found.group(2));
          literalsByLook.put(look(found.group(2)), found.group(2));
        }
      }
    }
  }

  /** A note for each of the first few such values among a trace's first events. */
  static List<String> in(Events events, List<EventSchema> schemas, List<Rule> rules) {
    LookAlikes search = new LookAlikes(rules);
    for (int event = 0; event < Math.min(events.size(), EVENTS_SEEN); event++) {
      if (events.type(event) != Events.UNDECLARED && !events.isLost(event)) {
        search.see(events, event, schemas.get(events.type(event)));
      }
    }
    return new ArrayList<>(search.notesByValue.values());
  }

  private void see(Events events, int event, EventSchema schema) {
    int at = events.offset(event);
    for (EventSchema.Field field : schema.declaredFields()) {
      if (field.type() == FieldType.KEY) {
        see(field, RuleText.quote(Keys.unpack(events.bytes(), at)), events.line(event));
      } else if (field.type() == FieldType.TEXT && !literals.isEmpty()) {
        see(field, RuleText.quote(Values.readText(events.bytes(), at)), events.line(event));
      }
      at += Values.length(field.type(), events.bytes(), at);
    }
  }

  private void see(EventSchema.Field field, String quoted, long line) {
    String look = look(quoted);
    if (literalsByLook.containsKey(look) && !literals.contains(quoted)) {
      note(field, quoted, line, literalsByLook.get(look) + " in the rules");
    } else if (field.type() == FieldType.KEY) {
      Key first =
          keysByNameAndLook
              .computeIfAbsent(field.name(), _ -> new HashMap<>())
              .putIfAbsent(look, new Key(quoted, line));
      if (first != null && !first.text().equals(quoted)) {
        note(field, quoted, line, first.text() + " on line " + first.line());
      }
    }
  }

  private void note(EventSchema.Field field, String quoted, long line, String other) {
    if (notesByValue.size() < MAX_NOTES) {
      notesByValue.putIfAbsent(
          quoted,
          "line "
              + line
              + ": field '"
              + field.name()
              + "' is "
              + quoted
              + ", which looks like "
              + other
              + ". They are compared byte for byte, and differ");
    }
  }

  /** What is left of a quoted value without the differences that are easy to miss. */
  private static String look(String quoted) {
    String text = quoted.substring(1, quoted.length() - 1);
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > '~' || text.charAt(i) == '\\') {
        text =
            Normalizer.normalize(text, Normalizer.Form.NFKC).replaceAll("\\p{Cf}|\\\\u00[01].", "");
        break;
      }
    }
    text = text.replace(" ", "").toLowerCase(Locale.ROOT);
    return text.endsWith(".") ? text.substring(0, text.length() - 1) : text;
  }
}
