package io.slicewatch.simulator.cluster;

import io.slicewatch.cluster.runtime.Actor;
import io.slicewatch.cluster.runtime.Address;
import io.slicewatch.cluster.runtime.Message;
import java.util.function.Consumer;

/** An actor that only takes messages. */
public record MessageInbox(Consumer<Message> listener) implements Actor {
  @Override
  public void start() {}

  @Override
  public void receive(Address from, Message message) {
    listener.accept(message);
  }
}
