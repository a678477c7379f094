/** What the commands that relay logs to a cluster share. */
@NullMarked
package io.slicewatch.feeds;

import org.jspecify.annotations.NullMarked;
