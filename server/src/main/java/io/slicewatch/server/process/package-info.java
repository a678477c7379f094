/** What a node needs from its operating system process. */
@NullMarked
package io.slicewatch.server.process;

import org.jspecify.annotations.NullMarked;
