package io.slicewatch.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.emitter.EmitterStats;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class StartingSourcesTest {
  private final List<CompletableFuture<Boolean>> started = new ArrayList<>();

  @Test
  void onlyAConnectionMakesRoomForAnotherSource() {
    StartingSources sources = new StartingSources(2, Duration.ofMillis(1));
    sources.start(this::source);
    sources.start(this::source);

    assertThatThrownBy(() -> sources.start(this::source)).hasMessageEndingWith("no answer");
    started.getLast().complete(true);
    sources.start(this::source);

    assertThat(started).hasSize(3);
  }

  private LoadSource source() {
    CompletableFuture<Boolean> connected = new CompletableFuture<>();
    started.add(connected);
    EmitterStats stats = new EmitterStats(0, 0, 0, 0, "no answer");
    return (LoadSource)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {LoadSource.class},
            (_, method, _) -> method.getName().equals("stats") ? stats : connected);
  }
}
