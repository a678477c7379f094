package io.slicewatch.cli;

import io.slicewatch.engine.paths.Families;
import io.slicewatch.engine.paths.RuleFamily;
import io.slicewatch.engine.paths.SieveObstacles;
import io.slicewatch.engine.rows.Footprint;
import io.slicewatch.rules.Diagram;
import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.Rule;
import io.slicewatch.rules.ast.RuleText;
import io.slicewatch.rules.program.AppliedRules;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Route;
import io.slicewatch.rules.program.RuleVersion;
import io.slicewatch.rules.program.RuleWarnings;
import io.slicewatch.rules.syntax.Spelling;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Says what rules compile to, and what they will cost. */
@Command(
    name = "explain",
    description = "Show each rule's machine, routes, memory and warnings, as Markdown.")
final class ExplainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", arity = "1..*", description = "The rule files.")
  List<Path> files = List.of();

  @Option(names = "--rule", paramLabel = "NAME", description = "Explain only this rule.")
  @Nullable String only;

  @Override
  public Integer call() throws IOException {
    RuleSet rules = RuleFiles.compile(files);
    if (only != null && rules.rule(only).isEmpty()) {
      List<String> names = rules.rules().stream().map(Rule::name).toList();
      throw CommandFailure.badInput(
          ("there is no rule '" + only + "'. " + Spelling.suggest(only, names, "")).strip());
    }
    StringJoiner out = new StringJoiner("\n");
    AppliedRules applied = AppliedRules.always(rules).placingByOwnKey(true);
    Families families = new Families(Program.of(List.of(applied), 0));
    for (RuleVersion rule : families.program().rules()) {
      if (only == null || only.equals(rule.name())) {
        out.add(explain(rule, families));
      }
    }
    Terminal.print(out.toString());
    return 0;
  }

  private static String explain(RuleVersion version, Families families) {
    Rule rule = version.rule();
    StringBuilder out = new StringBuilder("## ").append(rule.name()).append("\n\n");
    if (!rule.info().about().isEmpty()) {
      out.append(Terminal.safe(rule.info().about())).append("\n\n");
    }
    out.append("```\n").append(RuleText.rule(rule)).append("```\n\n");
    out.append("```mermaid\n").append(Diagram.mermaid(rule)).append("```\n\n");
    TextTable routes = new TextTable().add("| Event", "| Binds", "| Goes to", "|");
    routes.add("| ---", "| ---", "| ---", "|");
    for (Route route : version.routes()) {
      String event = RuleText.trigger(rule.triggers().get(route.trigger()));
      routes.add("| " + event, "| " + names(rule, route.mask()), "| " + destination(route), "|");
    }
    out.append(routes.render("")).append('\n');
    for (int level : version.levels()) {
      out.append(
          level == 0 ? "- Its one instance" : "- An instance for each " + names(rule, level));
      out.append(" takes about ");
      out.append(Footprint.instanceBytes(version, level)).append(" bytes with UUID keys.\n");
    }
    if (version.hasWindows()) {
      out.append(
          "- Its windows also keep a time, and any value, for each event that is in them.\n");
    }
    rule.lookups()
        .forEach(lookup ->
            out.append("- It sees %s %s.\n".formatted(lookup.event(), RuleText.lookup(lookup))));
    sieve(version, families).forEach(line -> out.append("- ").append(line).append(".\n"));
    out.append("- Version ").append(version.version()).append(".\n");
    RuleWarnings.of(rule).forEach(warning -> out.append("- ").append(warning).append('\n'));
    return out.toString();
  }

  private static List<String> sieve(RuleVersion version, Families families) {
    RuleFamily family = families.of(version.index());
    if (family == null) {
      return List.of(
          "The sieve takes none of its steps, since " + families.whyNot(version.index()));
    }
    int others = family.size() - 1;
    String other = family.rule(families.member(version.index()) == 0 ? others : 0).name();
    String company = others > 1 ? "%s and %d more".formatted(other, others - 1) : other;
    List<String> lines = new ArrayList<>();
    lines.add(
        "The sieve can take its steps that do not fail"
            + (others == 0 ? "" : ", in one row with " + company));
    SieveObstacles.ofSteps(family, families.member(version.index()))
        .forEach(step -> lines.add("The engine takes " + step));
    return lines;
  }

  private static String destination(Route route) {
    RuleVersion rule = route.rule();
    int leading = 0;
    for (int i = 0; i < route.leadingFields().length; i++) {
      leading |= 1 << rule.layout().order()[i];
    }
    String keys = names(rule.rule(), leading);
    return switch (route.kind()) {
      case POINT -> "one shard";
      case RANGE -> "the shards of its " + keys + ": one, unless that is hot and has been split";
      case READER -> "any one of the shards of its " + keys + ", since it only reads";
      case EVERYWHERE -> "every shard";
    };
  }

  private static String names(Rule rule, int mask) {
    return mask == 0 ? "no key" : String.join(", ", rule.parameters(mask));
  }
}
