/** The HTTP interface of a node: each class holds the routes about one subject. */
@NullMarked
package io.slicewatch.server.api;

import org.jspecify.annotations.NullMarked;
