/** Relays the logs that Python, Node and Go emitters write on this host. */
@NullMarked
package io.slicewatch.feeds.clients;

import org.jspecify.annotations.NullMarked;
