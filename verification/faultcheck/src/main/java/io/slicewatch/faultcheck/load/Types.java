package io.slicewatch.faultcheck.load;

import io.slicewatch.emitter.EventType;

/** The events of faultcheck.rules. */
final class Types {
  static final EventType TICK = EventType.named("tick").key("counter").integer("n");
  static final EventType PROBE = EventType.named("probe").key("counter");
  static final EventType BEAT = EventType.named("beat").key("counter").integer("n");
  static final EventType AUDIT = EventType.named("audit").key("counter");
  static final EventType HOLD = EventType.named("hold").key("account").key("hold");
  static final EventType CAPTURE = EventType.named("capture").key("hold");
  static final EventType RELEASE = EventType.named("release").key("hold");
  static final EventType CLOSE = EventType.named("close").key("account");
  static final EventType ASK = EventType.named("ask").key("request");
  static final EventType ANSWER = EventType.named("answer").key("request");
  static final EventType LOCK = EventType.named("lock").key("door");
  static final EventType ENTER = EventType.named("enter").key("door");
  static final EventType KNOCK = EventType.named("knock").key("door");
  static final EventType BADGE = EventType.named("badge").key("gate");
  static final EventType PASS = EventType.named("pass").key("gate");
  static final EventType ORDER = EventType.named("order").key("order");
  static final EventType LEND = EventType.named("lend").key("loan");
  static final EventType DISPATCH = EventType.named("dispatch").key("parcel");
  static final EventType DELIVER = EventType.named("deliver").key("parcel");
  static final EventType GIVE = EventType.named("give").key("baton");
  static final EventType TAKE = EventType.named("take").key("baton");

  private Types() {}
}
