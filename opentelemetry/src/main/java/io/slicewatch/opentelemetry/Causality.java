package io.slicewatch.opentelemetry;

import io.opentelemetry.api.baggage.Baggage;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.context.propagation.TextMapSetter;
import io.slicewatch.emitter.CausalTag;
import io.slicewatch.emitter.Emitter;
import io.slicewatch.emitter.Event;
import io.slicewatch.emitter.EventType;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Orders an emitter's events after those of the services that called it, and names their trace.
 *
 * <pre>{@code
 * Causality causality = new Causality(emitter);
 * TextMapPropagator propagator = causality.propagator(theUsualPropagator);
 * causality.event(SHIPPED).set("order", id).emit();
 * }</pre>
 *
 * <p>Baggage runs only from caller to callee. For a response, pass {@link Emitter#tag} by hand.
 */
public final class Causality {
  /** The baggage entry that holds the tag, as {@link CausalTag} writes it. */
  public static final String BAGGAGE_KEY = "slicewatch.after";

  private final Emitter emitter;

  public Causality(Emitter emitter) {
    this.emitter = emitter;
  }

  /** Starts an event that follows the current context's tag and has its trace ID. */
  public Event event(EventType type) {
    return event(type, Context.current());
  }

  /** Starts an event that follows a context's tag and has its trace ID. */
  public Event event(EventType type, Context context) {
    String traceId = Span.fromContext(context).getSpanContext().getTraceId();
    return emitter.event(type).after(tagOf(context)).trace(traceId);
  }

  /**
   * Returns the context with a tag that follows both its own and this emitter's events so far. So a
   * service that emits nothing for a request still passes on the order that it was given.
   */
  public Context carry(Context context) {
    long received = CausalTag.parse(tagOf(context));
    long tag = emitter.tagAfter(received);
    if (tag == received && tag != CausalTag.NONE) {
      // Its number has no proof if this process has had many tags since it was made.
      return context;
    }
    return context.with(
        Baggage.fromContext(context).toBuilder().put(BAGGAGE_KEY, CausalTag.format(tag)).build());
  }

  /**
   * Wraps a propagator of baggage, so that each outgoing request carries the tag of that moment.
   */
  public TextMapPropagator propagator(TextMapPropagator delegate) {
    return new TextMapPropagator() {
      @Override
      public Collection<String> fields() {
        return delegate.fields();
      }

      @Override
      public <C> void inject(Context context, @Nullable C carrier, TextMapSetter<C> setter) {
        delegate.inject(carry(context), carrier, setter);
      }

      @Override
      public <C> Context extract(Context context, @Nullable C carrier, TextMapGetter<C> getter) {
        return delegate.extract(context, carrier, getter);
      }
    };
  }

  private static @Nullable String tagOf(Context context) {
    return Baggage.fromContext(context).getEntryValue(BAGGAGE_KEY);
  }
}
