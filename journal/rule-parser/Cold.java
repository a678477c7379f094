import io.slicewatch.rules.RuleSet;
import java.nio.file.Files;
import java.nio.file.Path;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;

/** Times one parse in a new JVM: java Cold (antlr | ours) FILE. Ours also checks every rule. */
public class Cold {
  public static void main(String[] args) throws Exception {
    String text = Files.readString(Path.of(args[1]));
    long startNs = System.nanoTime();
    if (args[0].equals("antlr")) {
      new RulesParser(new CommonTokenStream(new RulesLexer(CharStreams.fromString(text)))).file();
    } else {
      RuleSet.compile(text);
    }
    System.out.println((System.nanoTime() - startNs) / 1_000_000);
  }
}
