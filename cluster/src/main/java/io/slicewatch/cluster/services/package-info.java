/** What all the actors of one node share: its clock, compiled rules, memory, disk and cores. */
@NullMarked
package io.slicewatch.cluster.services;

import org.jspecify.annotations.NullMarked;
