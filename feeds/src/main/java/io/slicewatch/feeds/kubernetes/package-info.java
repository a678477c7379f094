/** Asks a Kubernetes API server for proof that the hosts of silent sources are gone. */
@NullMarked
package io.slicewatch.feeds.kubernetes;

import org.jspecify.annotations.NullMarked;
