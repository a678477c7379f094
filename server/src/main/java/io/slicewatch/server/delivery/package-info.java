/** Takes verdicts, and the cluster's own troubles, to webhooks and to Alertmanager. */
@NullMarked
package io.slicewatch.server.delivery;

import org.jspecify.annotations.NullMarked;
