package io.slicewatch.server.http;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.HttpHeaders;
import io.slicewatch.rules.program.Renames;
import io.slicewatch.server.security.AccessToken;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** A request that has arrived whole, and has passed the node's checks. */
public final class Call {
  private final Map<String, List<String>> query;
  private final HttpHeaders headers;
  private final byte[] body;
  private final HttpBudget.Lease memory;
  private Arrivals.@Nullable Arrival arrival;
  private @Nullable HttpFailure flaw;
  private boolean hasBody = true;
  private @Nullable AccessToken token;
  private boolean mayHaveHadEffect;

  Call(Map<String, List<String>> query, HttpHeaders headers, byte[] body, HttpBudget.Lease memory) {
    this.query = query;
    this.headers = headers;
    this.body = body;
    this.memory = memory;
  }

  /**
   * Makes this a post of events. {@code refusal} is what was wrong with it as HTTP, if anything.
   */
  Call arrived(Arrivals.@Nullable Arrival when, @Nullable HttpFailure refusal, boolean isBodyRead) {
    arrival = when;
    flaw = refusal;
    hasBody = isBodyRead;
    return this;
  }

  void setToken(@Nullable AccessToken checked) {
    token = checked;
  }

  /** The caller's token, or null on a node without credentials. */
  public @Nullable AccessToken token() {
    return token;
  }

  public boolean mayEmit(String type, Renames renames) {
    return token == null || token.mayEmit(type, renames);
  }

  /** Refuses a source of these types, or with null of any type, unless the token allows it. */
  public void requireMayEmit(@Nullable Collection<String> types, Renames renames) {
    String objection = token == null ? null : token.objectionTo(types, renames);
    if (objection != null) {
      throw new HttpFailure(403, objection);
    }
  }

  /** When a post of events reached the node. */
  public Arrivals.Arrival arrival() {
    return requireNonNull(arrival);
  }

  /** A post of events reaches its handler even if it is malformed or too large, to leave a gap. */
  public boolean hasBody() {
    return hasBody;
  }

  public void requireWhole() {
    if (flaw != null) {
      throw flaw;
    }
  }

  /**
   * Says whether the request may have had an effect that a retry would repeat. An error status
   * promises that it had none, so while that is so, an error closes the connection with no answer.
   */
  public void setMayHaveHadEffect(boolean isSo) {
    mayHaveHadEffect = isSo;
  }

  boolean mustNotGet(Answer answer) {
    return mayHaveHadEffect && answer.status() >= 400;
  }

  public Map<String, List<String>> query() {
    return query;
  }

  public HttpHeaders headers() {
    return headers;
  }

  public byte[] body() {
    return body;
  }

  /**
   * Takes memory for making the answer from the node's budget, until the answer has been sent. It
   * waits a moment for room, and then refuses the call with a 429. Reserve all at once, since calls
   * that each hold some and wait for more hold each other up.
   */
  public void reserve(long bytes) {
    memory.reserve(bytes);
  }

  /** Gives back all that has been reserved, as before a long wait. */
  public void unreserve() {
    memory.keepReserved(0);
  }

  /** The most that one call should plan to use. More is not counted. */
  public long maxReservableBytes() {
    return memory.maxReservableBytes();
  }

  /** Refuses any other parameter, since a misspelt one would silently change the answer. */
  public void allowOnly(List<String> names) {
    for (String name : query.keySet()) {
      if (!names.contains(name)) {
        throw HttpFailure.badRequest(
            "there is no parameter " + name + "; the parameters are " + names);
      }
    }
  }

  public @Nullable String parameter(String name) {
    List<String> values = query.get(name);
    return values == null ? null : values.getLast();
  }

  /** A parameter that is true or false, and false if it is left out. */
  public boolean flag(String name) {
    String text = parameter(name);
    if (text != null && !text.matches("true|false")) {
      throw HttpFailure.badRequest(name + " must be true or false");
    }
    return "true".equals(text);
  }

  /** A parameter that is a whole number from 0 to {@code max}. */
  public long number(String name, long ifAbsent, long max) {
    String text = parameter(name);
    if (text == null) {
      return ifAbsent;
    }
    if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) > max) {
      throw HttpFailure.badRequest(name + " must be a whole number from 0 to " + max);
    }
    return Long.parseLong(text);
  }

  /** The body as a record. An unknown member is an error, since it may be a misspelt option. */
  public <T> T json(Class<T> type) {
    try {
      T value =
          body.length == 0 ? Answer.JSON.readValue("{}", type) : Answer.JSON.readValue(body, type);
      if (value == null) {
        throw HttpFailure.badRequest("the body must be a JSON object");
      }
      return value;
    } catch (tools.jackson.databind.exc.UnrecognizedPropertyException e) {
      throw HttpFailure.badRequest(
          "unknown member \""
              + e.getPropertyName()
              + "\"; the members are "
              + e.getKnownPropertyIds());
    } catch (JacksonException e) {
      String member = e.getPath().isEmpty() ? null : e.getPath().getFirst().getPropertyName();
      throw HttpFailure.badRequest(
          member == null
              ? "the body must be a JSON object"
              : "\"" + member + "\" is malformed or of the wrong type");
    }
  }

  /** Refuses a body that lacks a member. */
  public static <T> T required(@Nullable T value, String member) {
    if (value == null) {
      throw HttpFailure.badRequest("\"" + member + "\" is missing");
    }
    return value;
  }
}
