package io.slicewatch.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.cluster.lane.Post;
import io.slicewatch.cluster.lane.PostDesk;
import org.junit.jupiter.api.Test;

class PostWarmUpTest {
  @Test
  void itTakesAnEventOfADeclaredTypeAllTheWayToItsLanesMessage() {
    Post post = ((PostDesk.Forward) PostWarmUp.run()).post();

    assertThat(post.schemas()).singleElement().matches(schema -> schema.fields().size() == 2);
    assertThat(post.parts().getFirst().lines()).hasSize(1);
  }
}
