/** Follows JSON log files through rotation and restarts, and relays each line once. */
@NullMarked
package io.slicewatch.feeds.logs;

import org.jspecify.annotations.NullMarked;
