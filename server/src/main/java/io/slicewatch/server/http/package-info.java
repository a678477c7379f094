/** HTTP on Netty, with blocking handlers. It knows nothing of the cluster. */
@NullMarked
package io.slicewatch.server.http;

import org.jspecify.annotations.NullMarked;
