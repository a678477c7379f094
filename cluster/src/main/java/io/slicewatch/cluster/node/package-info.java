/** The agent that makes a node do what the cluster map says. */
@NullMarked
package io.slicewatch.cluster.node;

import org.jspecify.annotations.NullMarked;
