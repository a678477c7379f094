/** What the controller has decided, and the requests that change it. */
@NullMarked
package io.slicewatch.cluster.map;

import org.jspecify.annotations.NullMarked;
