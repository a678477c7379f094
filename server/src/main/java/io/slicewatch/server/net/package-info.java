/** A node's one port, its links to peers, and its emitters' connections. */
@NullMarked
package io.slicewatch.server.net;

import org.jspecify.annotations.NullMarked;
