/**
 * Lanes: they take events from sources, log them, acknowledge them and keep the frontiers. Start at
 * {@link io.slicewatch.cluster.lane.LanePrimary}.
 *
 * <p>Events come in an emitter's frames, or in a <em>post</em>, which is the events of one HTTP
 * request. A <em>post without times</em> leaves it to the cluster to stamp them. A source is
 * <em>overdue</em> when its promises have fallen behind the others', and it is not yet silent. A
 * causal tag <em>lifts</em> an event when it raises the event's time to just after its own. A
 * <em>term</em> is one node's unbroken time as a lane's primary.
 */
@NullMarked
package io.slicewatch.cluster.lane;

import org.jspecify.annotations.NullMarked;
