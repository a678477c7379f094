/** Teams, their quotas, and who owns which event types. */
@NullMarked
package io.slicewatch.cluster.teams;

import org.jspecify.annotations.NullMarked;
