package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Events with {@code each}. An item that cannot be read is never passed over in silence. */
class EachItemTest {
  private static final RuleSet RULES =
      RuleSet.compile(
          """
          event placed(order: key)
          event line from "placed" each "items"(order: key, sku: key from "items[].sku", note: optional text from "items[].note")
          event tagged each "post.tags"(tag: key from "post.tags[]" like "#{}", by: key from "post.by.id")
          event debit from "booked" each "legs"(kind: text, n: optional int from "legs[].n", first: int from "legs[0].n") if kind == "cash" and has(n) and n < 0
          event taxed each "carts[0].items"(tax: int from sum "carts[0].items[].taxes[].n")
          """);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          placed ; 'order':'o','items':[{'sku':'a','note':'x'},{'sku':7},{'sku':'a'}] ; placed(o) line(o|a|x|true) line(o|7||false) line(o|a||false)
          placed ; 'order':['o'],'items':'[{~'sku~':~'é~'},{~'sku~':1}]'     ; placed(o) line(o|é||false) line(o|1||false)
          placed ; 'order':'o','items':[]                                    ; placed(o)
          placed ; 'order':'o','items':null                                  ; placed(o)
          tagged ; 'post':{'tags':['#a','b','#c'],'by':'{~'id~':1}'}         ; tagged(a|1) tagged(c|1)
          tagged ; 'post':{'tags':['b']}                                     ; ?
          booked ; 'kind':'cash','legs':[{'n':5},{},{'n':-2},null,{'n':-3}]  ; debit(cash|-2|5|true) debit(cash|-3|5|true)
          booked ; 'kind':'card'                                             ; ?
          taxed  ; 'carts':[{'items':[{'taxes':[{'n':1},{'n':2}]},{'taxes':[]}]}] ; taxed(3) taxed(0)
          """)
  void eachItemIsAnEvent(String event, String members, String expected) {
    String rest = "'event':'%s','time':1799056800,%s}\n".formatted(event, members);
    // An escape in a name sends the second line to Jackson.
    String lines = json("{" + rest + "{'\\u0078':0," + rest);

    assertThat(String.join(" ", read(lines))).isEqualTo(expected + " " + expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          placed ; 'order':'o'                              ; field 'items' is missing
          booked ; 'kind':'cash'                            ; field 'legs' is missing
          placed ; 'order':'o','items':{'sku':'a'}          ; is an object, but 'each' needs an array
          placed ; 'order':'o','items':[{}],'items[].sku':1 ; is a member of its own
          placed ; 'order':'o','items':['@unknown']         ; its feed left out
          placed ; 'order':'o','items':[{'sku':'a'},{}]     ; field 'items[1].sku' is missing
          placed ; 'order':'o','items':[{'sku':'a'},'b']    ; field 'items[1]' is a string, but .sku leads into an object
          placed ; 'order':'o','items':[{'sku':1.5}]        ; field 'items[0].sku' is 1.5
          booked ; 'kind':'cash','legs':[{'n':1},{'n':'x'}] ; field 'legs[1].n' is "x"
          """)
  void whatCannotBeReadIsRefused(String event, String members, String message) {
    String line = json("{'event':'%s','time':1799056800,%s}\n".formatted(event, members));

    assertThatThrownBy(() -> read(line)).hasMessageContaining(message);
  }

  @Test
  void aCellMayHoldTheArray() {
    String table =
        """
        event,time,order,items
        placed,1799056800,o1,"[{""sku"":""a""},{""sku"":""b""}]"
        placed,1799056800,o2,[]
        """;

    assertThat(read(table))
        .containsExactly("placed(o1)", "line(o1|a||false)", "line(o1|b||false)", "placed(o2)");
  }

  @Test
  void aWrongRecordIsADropForEachItemOnlyIfAllItsKeysCanBeRead() {
    RecordDecoder decoder = new RecordDecoder(new Declarations(RULES));
    assertThatThrownBy(() -> decoder.decode(placed("{'sku':'a'},{'sku':'b','note':[]}")));
    assertThat(decoder.salvageKeys()).isTrue();
    assertThat(IntStream.range(0, decoder.events().size()))
        .hasSize(3)
        .allMatch(decoder.events()::isLost);

    assertThatThrownBy(() -> decoder.decode(placed("{'sku':'a'},{}")));
    assertThat(decoder.salvageKeys()).isFalse();
    assertThat(decoder.events().size()).isEqualTo(3);
    assertThat(decoder.lastEventNames()).containsExactly("placed", "line");
  }

  @Test
  void theEventsOfOneRecordAreBounded() {
    RecordDecoder decoder = new RecordDecoder(new Declarations(RULES));
    decoder.limitItems(Long.MAX_VALUE);
    decoder.decode(placed("{'sku':1,'note':''},".repeat(40_000) + "{'sku':1}"));
    assertThat(decoder.events().size()).isEqualTo(40_002);

    assertThatThrownBy(() -> decoder.decode(placed("{'sku':1},".repeat(60_000) + "{'sku':1}")))
        .hasMessageContaining("too many items");
    assertThat(decoder.events().size()).isEqualTo(40_002);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          event a each 'x[]'(k: key)                        ; names one array
          event a each 'x'(k: key from 'y[].k')             ; stands for the item
          event a each 'x'(k: key from 'x[].y[].k')         ; stands for the item
          event a each x(k: key)                            ; name the array
          event a each 'x'(k: key) event b from 'a'(k: key) event c from 'a'(k: key) ; spelled like this too
          """)
  void aWrongDeclarationIsRefused(String text, String message) {
    assertThatThrownBy(() -> RuleSet.compile(json(text))).hasMessageContaining(message);
  }

  @Test
  void aDeclarationIsWrittenAsItIsRead() {
    for (EventDeclaration event : RULES.declarations().values()) {
      assertThat(RuleSet.compile("event " + event).declarations().values()).containsExactly(event);
    }
  }

  private static byte[] placed(String items) {
    return json("{'event':'placed','order':'o','items':[" + items + "]}").getBytes(UTF_8);
  }

  private static String json(String text) {
    return text.replace('\'', '"').replace('~', '\\');
  }

  private static List<String> read(String text) {
    return Reading.of(RULES, text.getBytes(UTF_8), TraceOptions.DEFAULT, 999, 1).events().stream()
        .map(each -> each.substring(each.lastIndexOf(' ') + 1))
        .toList();
  }
}
