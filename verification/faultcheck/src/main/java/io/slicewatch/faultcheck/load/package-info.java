/** The clients: emitters, HTTP posters and followers, which write a history. */
@NullMarked
package io.slicewatch.faultcheck.load;

import org.jspecify.annotations.NullMarked;
