package io.slicewatch.cluster.map;

import io.slicewatch.cluster.runtime.Message;

/**
 * What a lane has cost its primary lately. The lane sends this to its node's agent every second or
 * two, for the balancer.
 *
 * @param cpuCores CPU time divided by elapsed time
 * @param kernelShare the share of the node's cores that all its packets take outside the process,
 *     or 0 from an earlier release
 * @param lagNs how far its committed frontier is behind the clock, beyond the period at which its
 *     sources send, or 0 from an earlier release
 */
public record LaneLoad(
    int lane,
    double cpuCores,
    double eventsPerSecond,
    int connections,
    double kernelShare,
    long lagNs)
    implements Message {}
