package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.runtime.Message;
import org.jspecify.annotations.Nullable;

/**
 * One frame of an emitter's connection, between the node that passes it on and the lane's primary.
 * Messages can be lost where a connection's bytes cannot, so a missing number ends the connection.
 *
 * @param number counts from 0 in each direction
 * @param payload empty to show that the connection is still open, and null when it has ended
 */
public record DetourFrame(long connection, long number, byte @Nullable [] payload)
    implements Message {}
