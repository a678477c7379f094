/** The feed: the part of a lane's primary that routes its log to the shards that subscribe. */
@NullMarked
package io.slicewatch.cluster.feed;

import org.jspecify.annotations.NullMarked;
