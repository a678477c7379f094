package io.slicewatch.feeds.kafka;

/** Something about Kafka that ends the relay, and that its operator must put right. */
public final class KafkaProblem extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final boolean isBadSetting;

  KafkaProblem(String message, boolean isBadSetting) {
    super(message);
    this.isBadSetting = isBadSetting;
  }

  /** Whether trying again as it is would be no use. */
  public boolean isBadSetting() {
    return isBadSetting;
  }
}
