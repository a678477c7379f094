package io.slicewatch.cluster.map;

/** A voter of the controller. A seat belongs to one process, so a restart gives it up. */
public record VoterSeat(int node, long bootId) {}
