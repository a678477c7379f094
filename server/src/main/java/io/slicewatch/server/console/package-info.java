/** The console's pages, which every node serves. */
@NullMarked
package io.slicewatch.server.console;

import org.jspecify.annotations.NullMarked;
