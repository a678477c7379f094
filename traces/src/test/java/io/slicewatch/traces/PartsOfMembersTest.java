package io.slicewatch.traces;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.slicewatch.rules.RuleSet;
import io.slicewatch.rules.ast.EventDeclaration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Patterns and indexes. What cannot be read is refused, and neither ignored nor absent. */
class PartsOfMembersTest {
  private static final RuleSet RULES =
      RuleSet.compile(
          """
          event refund from "POST"(order: key from "url.path" like "/refund/{}")
          event ship from "POST"(shop: key from "url.path" like "/shops/{}/ship/*", n: int from "url.path" like "/shops/*/ship/{}")
          event said(order: key from "words[1]" like "*order {} is*", by: optional text like "user-{}")
          event moved(payer: key from "legs[0].to.account", amount: decimal from "legs[0].n", fee: optional int from "legs[1].n")
          event last(leg: optional text from "legs[0].account")
          event header(order: key)
          event first(order: key from "a.header.x[0]", next: optional text from "a.header.x[1]")
          event whole(note: text from "a.header.x")
          event user(id: key from "a.header.x" like "user-{}")
          event sizes(total: int from sum "a.metadata.n[]")
          event slow(k: key like "*-*-*-{}-*x")
          """);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          POST   ; 'url.path':'/refund/o1'                         ; refund(o1)
          POST   ; 'url':{'path':'/refund/é?x=/1'}                 ; refund(é)
          POST   ; 'url':'x','url.path':'/shops/s/ship/7'          ; ship(s|7)
          POST   ; 'url.path':'/refund/o1/status'                  ; ?
          POST   ; 'url.path':'/refund/'                           ; ?
          said   ; 'words':['a','the order o1 is in'],'by':'user-u' ; said(o1|u|true)
          said   ; 'words':['a','order o1 is'],'by':'robot'        ; said(o1||false)
          moved  ; 'legs':[{'to':{'account':7},'n':1.50},{'n':2}]  ; moved(7|1.5|2|true)
          moved  ; 'legs':[{'to.account':'a','n':1e2}]             ; moved(a|100|0|false)
          moved  ; 'legs[0].to.account':'a','legs[0]':{'n':1.5}    ; moved(a|1.5|0|false)
          moved  ; 'legs':[{'to':'{\\'account\\':7}','n':1},'']     ; moved(7|1|0|false)
          moved  ; 'legs':['{\\'to.account\\':7,\\'n\\':1}',[]]       ; moved(7|1|0|false)
          last   ; 'legs':''                                       ; last(|false)
          header ; 'order':['o1']                                  ; header(o1)
          first  ; 'a.header.x':['o1']                             ; first(o1||false)
          first  ; 'a.header.x':['o1','o1']                        ; first(o1|o1|true)
          whole  ; 'a.header.x':['o1']                             ; whole(o1)
          whole  ; 'a.header.x':['o1','o1']                        ; whole(o1)
          user   ; 'a.header.x':['user-7']                         ; user(7)
          sizes  ; 'a.metadata.n':[5,5]                            ; sizes(10)
          """)
  void aPartIsRead(String event, String members, String expected) {
    assertThat(read(event, members)).endsWith(" " + expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          POST   ; 'other':1                                         ; field ~url.path~ is missing
          POST   ; 'url.path':7                                      ; 'like' needs a string
          POST   ; 'url.path':'/refund/a','url.path':'/b'            ; given twice
          POST   ; 'url.path':'/shops/s/ship/x'                      ; an int is plain digits
          said   ; 'words':['order o1 is']                           ; is missing
          moved  ; 'legs':{'n':1}                                    ; field ~legs~ is no array, but [0]
          moved  ; 'legs':[{'to.account':7.0,'n':1}]                 ; a key is a string
          moved  ; 'legs':[{'to.account':'a','n':1},3]               ; field ~legs[1]~ is a number, but .n leads into an object
          moved  ; 'legs':[{'to.account':'a','n':1,'n':2}]           ; not a JSON array
          whole  ; 'a.header.x':['o1','o2']                          ; is an array
          header ; 'order':['o1','o2']                               ; a key is a string
          """)
  void whatMayBeThereButCannotBeReadIsRefused(String event, String members, String message) {
    assertThatThrownBy(() -> read(event, members)).hasMessageContaining(message.replace('~', '\''));
  }

  @ParameterizedTest
  @CsvSource({"header,order", "said,words", "POST,url.path"})
  void anUnknownValueIsADropAndNoKey(String event, String member) {
    assertThatThrownBy(() -> read(event, "'%s':['@unknown']".formatted(member)))
        .hasMessageContaining("its feed left out");
  }

  @Test
  void matchingIsBounded() {
    assertThatThrownBy(() -> read("slow", "'k':'%s'".formatted("-".repeat(900))))
        .hasMessageContaining("fewer stars");
  }

  @Test
  void cellsOfATableHavePartsToo() {
    String table =
        """
        event,time,url.path,legs
        POST,1799056800,/refund/o1,
        POST,1799056800,/health,
        moved,1799056800,,"[{""to.account"":""a"",""n"":1.5}]"
        POST,1799056800,/refund/o2,
        """;

    assertThat(readAll(table))
        .map(each -> each.substring(each.lastIndexOf(' ') + 1))
        .containsExactly("refund(o1)", "?", "moved(a|1.5|0|false)", "refund(o2)");
  }

  @Test
  void aDeclarationIsWrittenAsItIsRead() {
    for (EventDeclaration event : RULES.declarations().values()) {
      assertThat(RuleSet.compile("event " + event).declarations().values()).containsExactly(event);
    }
  }

  /** An escape in a name sends the second line to Jackson. */
  private static String read(String event, String members) {
    String rest = "'event':'%s','time':1799056800,%s}\n".formatted(event, members);
    List<String> events =
        readAll(("{" + rest + "{'\\u0078':0," + rest).replace('\'', '"').repeat(2));
    assertThat(events).hasSize(4).containsOnly(events.getFirst());
    return events.getFirst();
  }

  private static List<String> readAll(String text) {
    return Reading.of(RULES, text.getBytes(UTF_8), TraceOptions.DEFAULT, 999, 1).events();
  }
}
