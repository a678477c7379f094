package io.slicewatch.rules.syntax;

import io.slicewatch.rules.syntax.Form.Events;
import io.slicewatch.rules.syntax.Form.Sentence;
import io.slicewatch.rules.syntax.Syntax.EventRef;
import io.slicewatch.rules.syntax.Token.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Parses the one-line forms that follow {@code expect}. */
final class FormParser {
  private static final Set<String> VERBS = Set.of("followed", "only", "at", "every");
  private static final String FORMS =
      "the forms are 'A followed by B within T', 'A matched by B on FIELD within T',"
          + " 'never both A and B', 'B only after A',"
          + " 'no B after A until C', 'A at most N times in any T',"
          + " 'A at most N distinct FIELD in any T' and 'A every T'";

  /** Each value takes two variables, and the machine grows with the square of their number. */
  private static final int MAX_DISTINCT = 100;

  private static final int MAX_TIMES = 1_000_000;

  private final Tokens tokens;
  private final TermParser terms;
  private final Parser parser;

  FormParser(Tokens tokens, TermParser terms, Parser parser) {
    this.tokens = tokens;
    this.terms = terms;
    this.parser = parser;
  }

  Form parse() {
    Token origin = tokens.take();
    Sentence sentence = sentence();
    Form.Open open = open(sentence);
    if (!tokens.accept("else")) {
      return new Form(origin, sentence, open, null);
    }
    tokens.expect("fail", "write else fail \"what went wrong\"");
    return new Form(origin, sentence, open, terms.message());
  }

  private Form.@Nullable Open open(Sentence sentence) {
    String fix = "write ', open until EVENT for 30d'";
    if (!tokens.at("open") && !(tokens.at(",") && tokens.peek(1).is("open"))) {
      return null;
    }
    tokens.expect(",", fix);
    Token word = tokens.take();
    if (!(sentence instanceof Form.FollowedBy || sentence instanceof Form.Every)) {
      throw tokens.abandon(
          word,
          "'open until' goes only with 'followed by' and 'every'",
          "take the machine that 'rules explain' prints, and add a line 'on EVENT resolve'");
    }
    tokens.expect("until", fix);
    return new Form.Open(events(), durationAfter("for"));
  }

  private Sentence sentence() {
    Token second = tokens.peek(1);
    if (tokens.at("never") && second.is("both")) {
      words("never", "both");
      Events one = new Events(parser.eventRefs(), null);
      words("and");
      return new Form.NeverBoth(one, events(), durationAfter("within"));
    } else if (tokens.at("no") && second.kind() == Kind.NAME && !VERBS.contains(second.text())) {
      words("no");
      Events banned = events();
      words("after");
      return new Form.NoneAfter(banned, events(), until(), durationAfter("for"));
    }
    Events subject = events();
    if (tokens.accept("followed")) {
      return followedBy(subject);
    } else if (tokens.accept("matched")) {
      return matchedBy(subject);
    } else if (tokens.accept("only")) {
      words("after");
      return new Form.OnlyAfter(subject, events(), durationAfter("within"), until());
    } else if (tokens.accept("at")) {
      return atMost(subject);
    } else if (tokens.accept("every")) {
      long periodNs = terms.timerDurationNs();
      return new Form.Every(subject, periodNs, tokens.accept("from") ? events() : subject, until());
    }
    throw tokens.expected(
        "'followed by', 'matched by', 'only after', 'at most' or 'every'",
        List.of("followed", "matched", "only", "every"),
        FORMS);
  }

  private Sentence followedBy(Events first) {
    words("by");
    Events next = events();
    words("within");
    long withinNs = terms.timerDurationNs();
    if (tokens.peek(1).is("open") || !tokens.accept(",")) {
      return new Form.FollowedBy(first, next, withinNs, false, 0);
    }
    words("never", "both");
    if (next.refs().size() != 2) {
      throw tokens.abandon(
          tokens.previous(), "'never both' needs two outcomes", "write 'followed by B or C'");
    }
    return new Form.FollowedBy(first, next, withinNs, true, durationAfter("for"));
  }

  private Sentence matchedBy(Events one) {
    words("by");
    Events other = events();
    List<Token> fields = new ArrayList<>();
    if (tokens.accept("on")) {
      do {
        Token field = tokens.name("a field");
        if (fields.stream().anyMatch(known -> known.text().equals(field.text()))) {
          throw tokens.abandon(field, field.describe() + " is listed twice", "keep one");
        }
        fields.add(field);
      } while (tokens.accept(","));
    }
    words("within");
    return new Form.MatchedBy(one, other, fields, terms.timerDurationNs());
  }

  private Sentence atMost(Events counted) {
    words("most");
    Token number = tokens.peek();
    if (tokens.accept("once")) {
      return new Form.AtMost(counted, 1, window());
    }
    long limit = count();
    if (tokens.accept("distinct")) {
      if (limit > MAX_DISTINCT) {
        throw tokens.abandon(
            number,
            "at most " + MAX_DISTINCT + " distinct values can be counted",
            "lower the limit");
      }
      return new Form.Distinct(counted, (int) limit, tokens.name("a field"), window());
    }
    words("times");
    long windowNs = window();
    if (windowNs != 0 && limit > MAX_TIMES) {
      throw tokens.abandon(
          number,
          "a sliding window counts to at most a million",
          "use a shorter window with a lower limit, or a token bucket in variables");
    }
    return new Form.AtMost(counted, limit, windowNs);
  }

  /** The duration after an optional {@code in any}, or 0. */
  private long window() {
    if (!tokens.accept("in")) {
      return 0;
    }
    words("any");
    return terms.timerDurationNs();
  }

  private long count() {
    String fix = "write 'at most once', or a whole number above 0 as in 'at most 5 times'";
    Token number = tokens.expect(Kind.NUMBER, "a count", fix);
    if (!number.text().matches("0*[1-9][0-9]{0,17}")) {
      throw tokens.abandon(number, number.describe() + " is not a count", fix);
    }
    return Long.parseLong(number.text());
  }

  private Events until() {
    return tokens.accept("until") ? events() : Events.NONE;
  }

  private Events events() {
    List<EventRef> refs = parser.eventRefs();
    return new Events(refs, tokens.accept("if") ? terms.expression() : null);
  }

  private void words(String... words) {
    for (String word : words) {
      tokens.expect(word, FORMS);
    }
  }

  /** The duration after an optional word, or 0. */
  private long durationAfter(String word) {
    return tokens.accept(word) ? terms.timerDurationNs() : 0;
  }
}
