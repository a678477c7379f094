package io.slicewatch.emitter;

/** The event type that most tests use. */
final class Holds {
  static final EventType HOLD = EventType.named("hold").key("hold").integer("amount");

  private Holds() {}

  /** Describes a source with the smallest spool. */
  static EmitterBuilder source() {
    return Emitter.builder("auth").declare(HOLD).bufferBytes(1).maxEventBytes(100).knownDrops(50);
  }

  static Event hold(Emitter emitter, String id) {
    return emitter.event(HOLD).set("hold", id).set("amount", 1);
  }
}
