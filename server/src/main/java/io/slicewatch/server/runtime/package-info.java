/** Runs the cluster's actors on real threads, sockets and files. */
@NullMarked
package io.slicewatch.server.runtime;

import org.jspecify.annotations.NullMarked;
