/** Relays the logs that Python and Node emitters write on this host. */
@NullMarked
package io.slicewatch.feeds.clients;

import org.jspecify.annotations.NullMarked;
