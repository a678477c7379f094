/** Checked rules as plain values: names are resolved, types are known, shorthands are expanded. */
@NullMarked
package io.slicewatch.rules.ast;

import org.jspecify.annotations.NullMarked;
