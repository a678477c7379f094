package io.slicewatch.cluster.map;

import io.slicewatch.cluster.runtime.Message;

/** The agent sends this to every actor that it started, each time that it learns a newer map. */
public record MapUpdate(ClusterMap map) implements Message {}
