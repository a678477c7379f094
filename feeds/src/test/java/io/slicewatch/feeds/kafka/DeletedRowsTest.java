package io.slicewatch.feeds.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.slicewatch.traces.TraceOptions;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DeletedRowsTest {
  @ParameterizedTest
  @ValueSource(strings = {"{'id':7}", "{'schema':{},'payload':{'id':7}}"})
  void withoutSchemasOnlyTheKeyOfADeletedRowIsKnown(String key) {
    RecordReader reader =
        new RecordReader(
            new TopicFormat(List.of(), true, false, null, 0, false), TraceOptions.DEFAULT, null);
    String delete =
        "{'op':'d','before':{'id':7,'status':'open'},'source':{'connector':'postgresql','ts_ms':1}}";

    byte[] json =
        reader.readOrWait(new ConsumerRecord<>("t", 0, 0, utf8(key), utf8(delete))).json();

    assertThat(new String(json, UTF_8).replace('"', '\''))
        .contains("'row':{'id':7,'status':['@unknown'],");
  }

  private static byte[] utf8(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }
}
