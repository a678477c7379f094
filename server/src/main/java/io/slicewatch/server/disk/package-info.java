/** The data folder, and the actors' disk on real files. */
@NullMarked
package io.slicewatch.server.disk;

import org.jspecify.annotations.NullMarked;
