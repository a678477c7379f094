package io.slicewatch.server.delivery;

/**
 * An alert that stands for those of a rule's violations between two cursors that have none of their
 * own. It has all the labels that are needed to end it. The verdict log stores it as JSON.
 */
record GroupedAlert(String rule, String owner, String severity, String id, long from, long until) {
  /** The same for two that Alertmanager takes for one. */
  String key() {
    return id + " " + until;
  }
}
