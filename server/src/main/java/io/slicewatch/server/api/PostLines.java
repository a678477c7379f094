package io.slicewatch.server.api;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.wire.EventSchema;
import java.util.List;
import java.util.Map;

/** The events of a post's body, in the form that a {@link Post} has them. */
interface PostLines {
  List<EventSchema> schemas();

  Map<String, List<Post.Line>> linesBySource();

  byte[] values();
}
