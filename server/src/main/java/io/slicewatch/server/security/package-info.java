/** Who may connect: the cluster's key, and the tokens that it signs. */
@NullMarked
package io.slicewatch.server.security;

import org.jspecify.annotations.NullMarked;
