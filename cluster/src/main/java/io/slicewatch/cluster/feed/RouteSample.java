package io.slicewatch.cluster.feed;

import io.slicewatch.cluster.runtime.Message;

/**
 * Where a lane's latest events went. A busy feed tells the controller's leader this about twice a
 * second, so a range is cut up as its load arrives, not once it has fallen behind.
 *
 * @param positions of a sample of the steps that the events cause, in no order
 */
public record RouteSample(int lane, double stepsPerSecond, long[] positions) implements Message {}
