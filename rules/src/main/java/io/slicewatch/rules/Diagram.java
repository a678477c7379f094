package io.slicewatch.rules;

import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.ast.State;
import io.slicewatch.rules.ast.Transition;

/** Draws a rule's machine. */
public final class Diagram {
  private static final int MAX_LABEL_CHARS = 160;

  private Diagram() {}

  /** The machine as a Mermaid state diagram. A line with no arrow is a loop, marked "stays". */
  public static String mermaid(Rule rule) {
    StringBuilder out = new StringBuilder("stateDiagram-v2\n");
    // Numbered nodes, since a state may have a name that Mermaid reserves, such as "note".
    for (int index = 0; index < rule.states().size(); index++) {
      out.append("  state \"").append(rule.states().get(index).name());
      out.append("\" as s").append(index).append('\n');
    }
    out.append("  [*] --> s0\n");
    for (int index = 0; index < rule.states().size(); index++) {
      State state = rule.states().get(index);
      for (Transition line : state.transitions()) {
        boolean stays = line.target() == Transition.STAY;
        String to =
            line.target() == Transition.DONE ? "[*]" : "s" + (stays ? index : line.target());
        out.append("  s").append(index).append(" --> ").append(to).append(": ");
        out.append(escape(RuleText.label(state, line))).append(stays ? " (stays)\n" : "\n");
      }
    }
    return out.toString();
  }

  private static String escape(String label) {
    StringBuilder out = new StringBuilder();
    label
        .codePoints()
        .limit(MAX_LABEL_CHARS)
        .forEach(c -> {
          if ("#:;<>{}%`&\\".indexOf(c) >= 0) {
            out.append('#').append(c).append(';');
          } else {
            out.appendCodePoint(c);
          }
        });
    return label.codePointCount(0, label.length()) > MAX_LABEL_CHARS ? out + "..." : out.toString();
  }
}
