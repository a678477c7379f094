/** What passes between a node and a command that relays a log of JSON records to it. */
@NullMarked
package io.slicewatch.traces.relay;

import org.jspecify.annotations.NullMarked;
