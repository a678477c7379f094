package io.slicewatch.cluster.control.balance;

import io.slicewatch.cluster.control.balance.Loads.RangeLoad;
import io.slicewatch.cluster.map.LaneLoad;
import io.slicewatch.cluster.map.LogChain;

/**
 * What something takes from the node that it runs on. Everything weighs a little even when idle, so
 * that an idle cluster is spread by count and noise in small figures moves nothing.
 */
record Weight(double cores, double bytes, double connections) {
  static final Weight NOTHING = new Weight(0, 0, 0);

  private static final double IDLE_CORES = 0.03;

  private static final double BACKUP_SHARE = 0.25;

  /** Sources may come to any lane at any moment, so room is kept for some. */
  private static final int EXPECTED_CONNECTIONS = 1_000;

  static Weight of(RangeLoad load) {
    return ofCopy(load.cores(), (double) load.bytes());
  }

  static Weight ofCopy(double cores, double bytes) {
    return new Weight(cores + IDLE_CORES, bytes, 0);
  }

  static Weight ofPrimary(LaneLoad load) {
    int expected = load.lane() == LogChain.VERDICTS ? 0 : EXPECTED_CONNECTIONS;
    return new Weight(load.cpuCores() + IDLE_CORES, 0, Math.max(expected, load.connections()));
  }

  static Weight ofBackup(LaneLoad load) {
    return new Weight(load.cpuCores() * BACKUP_SHARE + IDLE_CORES / 10, 0, 0);
  }

  /** Whether this is less than any copy or lane weighs. */
  boolean isNoWork() {
    return cores < 0.9 * IDLE_CORES;
  }

  Weight plus(Weight other) {
    return new Weight(cores + other.cores, bytes + other.bytes, connections + other.connections);
  }

  Weight times(double factor) {
    return new Weight(cores * factor, bytes * factor, connections * factor);
  }
}
