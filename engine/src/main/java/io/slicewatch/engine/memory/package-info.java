/** Memory off the heap: slabs, pages that can go to disk, and a hash index. It knows no rules. */
@NullMarked
package io.slicewatch.engine.memory;

import org.jspecify.annotations.NullMarked;
