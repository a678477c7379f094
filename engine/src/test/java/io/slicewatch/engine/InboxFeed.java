package io.slicewatch.engine;

import io.slicewatch.engine.order.Inbox;
import io.slicewatch.engine.order.Router;
import io.slicewatch.engine.order.SourceNames;
import io.slicewatch.reference.TraceEvent;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.RoutedType;
import java.util.ArrayList;
import java.util.List;

/** Routes readable events into batches, as one lane does, and puts those in an engine's inbox. */
public final class InboxFeed {
  public final Inbox inbox;
  public final Router router;
  private final Program program;
  private final SourceNames names = new SourceNames();
  private final List<String> sources = new ArrayList<>();

  public InboxFeed(EngineDriver driver) {
    program = driver.engine.program();
    inbox = new Inbox(program, driver.engine.sources(), null);
    router = new Router(program, List.of(driver.engine.range()), names);
  }

  /** Introduces a source. One that is first met in an event has the incarnation 0. */
  public void addSource(String name, long incarnation) {
    names.put(sources.size(), name, incarnation);
    sources.add(name);
  }

  /**
   * Adds an event to the next batch.
   *
   * @param flags those of an {@link EventBlock}
   * @param ownNs when a late event happened
   */
  public void route(TraceEvent event, long sequence, int flags, long placeNs, long ownNs) {
    for (RoutedType type : program.typesNamed(event.type())) {
      if (!sources.contains(event.source())) {
        addSource(event.source(), 0);
      }
      int source = sources.indexOf(event.source());
      byte[] fields = event.encode(type.schema(), flags != 0);
      router.route(
          type.index(), flags, placeNs, ownNs, source, sequence, fields, 0, fields.length, -1);
    }
  }

  /** Puts what has been routed in the inbox, as the lane's entry at an offset. */
  public void deliver(long offset) {
    byte[] batch = router.take(0);
    router.clear();
    if (batch != null) {
      inbox.add(0, offset, batch);
    }
  }
}
