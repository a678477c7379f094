package io.slicewatch.cli;

import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The programs of {@code clients/scripted}. */
final class ScriptedClients {
  private static final Path SCRIPTS = Path.of("../clients/scripted");

  private ScriptedClients() {}

  /** Gives the command for each language that is installed. Go's is built into the folder. */
  static Map<String, List<String>> commands(Path folder) {
    Map<String, List<String>> commands = new LinkedHashMap<>();
    if (Processes.isInstalled("python3")) {
      commands.put("python", List.of("python3", "-B", SCRIPTS + "/scripted.py"));
    }
    if (Processes.isInstalled("node")) {
      commands.put("node", List.of("node", SCRIPTS + "/scripted.js"));
    }
    if (Processes.isInstalled("go")) {
      String program = folder.resolve("scripted").toString();
      ProcessBuilder build = new ProcessBuilder("go", "build", "-buildvcs=false", "-o", program);
      build.environment().put("CGO_ENABLED", "0");
      Processes.run(build.directory(SCRIPTS.resolve("go").toFile()), "").outIfOk();
      commands.put("go", List.of(program));
    }
    return commands;
  }
}
