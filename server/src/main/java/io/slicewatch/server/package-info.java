/** A node on real sockets and disks, with its HTTP interface. */
@NullMarked
package io.slicewatch.server;

import org.jspecify.annotations.NullMarked;
