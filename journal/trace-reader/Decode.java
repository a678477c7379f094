package io.slicewatch.traces;

import io.slicewatch.engine.Sources;
import io.slicewatch.rules.RuleSet;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import tools.jackson.databind.json.JsonMapper;

/** CPU nanoseconds a line for three ways to read JSON Lines: java Decode RULES TRACE. */
public class Decode {
  public static void main(String[] args) throws Exception {
    var declared = new Declarations(RuleSet.compile(Files.readString(Path.of(args[0]))));
    byte[] file = Files.readAllBytes(Path.of(args[1]));
    byte[] bytes = Arrays.copyOf(file, file.length + Pieces.PADDING);
    bytes[file.length] = '\n';
    var decoder = new EventDecoder(declared, new Sources(), new Ignored(false), true);
    var clock = ManagementFactory.getThreadMXBean();
    for (String way : new String[] {"short cut", "jackson", "jackson tree, no decoding"}) {
      long best = Long.MAX_VALUE;
      for (int round = 0; round < 12; round++) {
        long startNs = clock.getCurrentThreadCpuTime();
        long lines = 0;
        var scanner = new JsonScanner(decoder.line, true);
        var general = new GeneralJson(decoder.line);
        scanner.start(bytes, file.length);
        if (way.contains("tree")) {
          for (var trees = JsonMapper.shared().readerFor(Object.class).readValues(file); trees.hasNext(); trees.next()) {
            lines++;
          }
        } else {
          for (int at = 0; at < file.length; lines++) {
            if (way.equals("jackson")) {
              at = general.read(bytes, at, file.length) + 1;
            } else {
              scanner.next();
              at = scanner.at + 1;
            }
            decoder.events.size = 0;
            decoder.decode(0);
          }
        }
        best = Math.min(best, (clock.getCurrentThreadCpuTime() - startNs) / lines);
      }
      System.out.println(way + ": " + best);
    }
  }
}
