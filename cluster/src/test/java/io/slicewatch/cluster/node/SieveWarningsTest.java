package io.slicewatch.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.program.Program;
import org.junit.jupiter.api.Test;

class SieveWarningsTest {
  private static final String RUNNING =
      """
      event open(account: key, id: key)
      event close(account: key)
      rule own per id { state start { on open -> open } state open { after 1m -> done } }
      rule old per id { var seen: int = 0  state start { on open set seen = time } }
      """;

  @Test
  void newVersionsAreWarnedOfAndRunningOnesAreNot() {
    String added =
        """
        rule child per account, id { state start { on open -> open } state open { on close -> done } }
        rule last per account { var id0: key = ""  state start { on open set id0 = id } }
        """;

    assertThat(
            SieveWarnings.of(
                Program.of(RuleSet.compile(RUNNING)), RuleSet.compile(RUNNING + added)))
        .containsExactly(
            "warning: child: it is placed by 'id', so event 'close' goes to every shard: fine if it is rare",
            "warning: last: the sieve takes none of its steps, since its variable id0 is not a number or a bool");
  }
}
