package io.slicewatch.engine.gaps;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.engine.Binding;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import io.slicewatch.wire.Keys;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BindingMapTest {
  private static final String RULES = "event a(k: key) rule r per k { expect a at most once }";

  private final Room room = new Room();

  @Test
  void chosenBindingsWaitOffTheHeapAndComeInOrderWhileTheMapChanges() {
    BindingMap map = new BindingMap(room, Program.of(RuleSet.compile(RULES)), new int[0]);
    IntStream.range(0, 200).forEach(i -> map.put(binding(i), new byte[] {(byte) (i - 100)}, 0));
    long beforeBytes = room.usedBytes();

    Stream<Binding> chosen =
        map.choose((_, value) -> value[0] < 0 ? BindingMap.UNCHOSEN : -value[0]);
    assertThat(room.usedBytes()).isGreaterThan(beforeBytes);
    List<Binding> taken = new ArrayList<>();
    chosen.forEach(binding -> {
      taken.add(binding);
      map.remove(binding);
    });

    assertThat(taken).isEqualTo(IntStream.range(0, 100).mapToObj(i -> binding(199 - i)).toList());
    map.clear();
    assertThat(room.usedBytes()).isZero();
  }

  /** Maps outlive edits of the rules, and each program holds every version that there has been. */
  @Test
  void aMapKeepsNoProgramInMemory() {
    List<Program> only = new ArrayList<>(List.of(Program.of(RuleSet.compile(RULES))));
    BindingMap map = new BindingMap(room, only.getFirst(), new int[0]);
    WeakReference<Program> program = new WeakReference<>(only.removeFirst());

    System.gc();

    assertThat(program.get()).isNull();
    assertThat(map.has(binding(0))).isFalse();
  }

  private static Binding binding(int number) {
    return new Binding(1, Keys.pack("k" + number));
  }
}
