/** Test support: a naive interpreter of the rule language, and random rules and traces. */
@NullMarked
package io.slicewatch.reference;

import org.jspecify.annotations.NullMarked;
