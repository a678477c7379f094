package io.slicewatch.feeds.kafka;

import static io.slicewatch.feeds.kafka.RecordReader.Repetition.BEYOND_WINDOW;
import static io.slicewatch.feeds.kafka.RecordReader.Repetition.NONE;
import static io.slicewatch.feeds.kafka.RecordReader.Repetition.NO_ID;
import static io.slicewatch.feeds.kafka.RecordReader.Repetition.REPEAT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Any;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.type.Money;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.Span;
import io.slicewatch.traces.ExactJson;
import io.slicewatch.traces.TraceOptions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Records from Avro's and Protobuf's own writers, with a stand-in for a registry's HTTP API. */
@Timeout(60)
class RecordReaderTest {
  private static final String MONEY =
      """
      {"type":"record","name":"Money","fields":[
        {"name":"amount","type":{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}}]}\
      """;
  private static final String PAYMENT =
      """
      {"type":"record","name":"Payment","fields":[
        {"name":"id","type":["null","string"]},
        {"name":"time","type":{"type":"long","logicalType":"timestamp-micros"}},
        {"name":"state","type":{"type":"enum","name":"State","symbols":["HELD","PAID"]}},
        {"name":"parts","type":{"type":"array","items":"Money"}},
        {"name":"tags","type":{"type":"map","values":"double"}}]}\
      """;

  private final HttpServer server;
  private final Map<String, Map<String, Object>> answers = new ConcurrentHashMap<>();
  private final Map<RecordReader, PartitionIds> partitions = new HashMap<>();
  private final AtomicInteger outages = new AtomicInteger();

  RecordReaderTest() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::serve);
    server.start();
    answers.put("/schemas/ids/1", Map.of("schema", PAYMENT, "references", reference("Money")));
    answers.put("/subjects/Money/versions/3?deleted=true", Map.of("schema", MONEY));
  }

  @AfterEach
  void stop() {
    server.stop(0);
  }

  @Test
  void avroIsPlainJsonOnceTheRegistryIsBack() throws IOException {
    outages.set(2);
    RecordReader reader = reader("a:b", false, null);
    ConsumerRecord<byte[], byte[]> record = record(null, payment());

    assertThatThrownBy(() -> reader.read(record, null)).isInstanceOf(SchemaRegistry.Awaited.class);
    assertThat(json(reader.readOrWait(record)))
        .isEqualTo(
            "{'id':'é1','time':'2027-01-04T10:00:00.000001Z','state':'PAID','parts':[{'amount':2.58}],'tags':{'fee':0.1}}");
  }

  @Test
  void theTypesOfAChangesColumnsComeFromItsAvroSchema() throws IOException {
    String envelope =
        """
        {"type":"record","name":"Envelope","fields":[
          {"name":"after","type":["null",{"type":"record","name":"Value","fields":[
            {"name":"code","type":["null",{"type":"string",
              "connect.parameters":{"__debezium.source.column.type":"BPCHAR"}}]},
            {"name":"amount","type":["null",
              {"type":"bytes","logicalType":"decimal","precision":9,"scale":2}]}]}]},
          {"name":"source","type":{"type":"record","name":"Source","fields":[
            {"name":"connector","type":"string"},{"name":"ts_ms","type":"long"}]}},
          {"name":"op","type":"string"}]}\
        """;
    answers.put("/schemas/ids/3", Map.of("schema", envelope));
    String change =
        """
        {"after":{"Value":{"code":{"string":"AB  "},"amount":null}},
         "source":{"connector":"postgresql","ts_ms":1},"op":"c"}\
        """;
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    RecordReader reader =
        new RecordReader(
            new TopicFormat(urls, true, false, null, 0, false),
            TraceOptions.DEFAULT,
            new SchemaRegistry(urls, Map.of("basic.auth.user.info", "a:b")));
    byte[] value = framed(3, avro(new Schema.Parser().parse(envelope), change));

    assertThat(json(reader.readOrWait(record(null, value))))
        .contains("'row':{'code':'AB','amount':['@unknown'],'@partial':true}");
  }

  @Test
  void aColumnThatProtobufLeavesUnsetIsNull() {
    String envelope =
        """
        syntax = "proto3";
        message Envelope {
          message Value { int32 id = 1; optional string note = 2; }
          message Source { string connector = 1; int64 ts_ms = 2; }
          Value after = 1;
          Source source = 2;
          string op = 3;
        }
        """;
    Map<String, Object> answer = Map.of("schemaType", "PROTOBUF", "schema", envelope);
    answers.put("/schemas/ids/2", answer);
    answers.put("/schemas/ids/2?format=serialized", answer);
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
    RecordReader reader =
        new RecordReader(
            new TopicFormat(urls, true, false, null, 0, false),
            TraceOptions.DEFAULT,
            new SchemaRegistry(urls, Map.of("basic.auth.user.info", "a:b")));
    byte[] insertOfSeven = {0x0a, 2, 0x08, 7, 0x12, 2, 0x10, 1, 0x1a, 1, 'c'};

    assertThat(json(reader.readOrWait(record(null, framed(2, new byte[1], insertOfSeven)))))
        .contains("'row':{'id':7,'note':null,");
  }

  @Test
  void protobufFindsANestedMessageAndKeepsDefaultValues() {
    String imported = KeyValue.getDescriptor().getFile().getName();
    answers.put("/schemas/ids/2", Map.of("schemaType", "PROTOBUF", "schema", "syntax = ..."));
    answers.put(
        "/schemas/ids/2?format=serialized",
        Map.of("schema", serialized(Span.getDescriptor()), "references", reference(imported)));
    answers.put(
        "/subjects/" + imported.replace("/", "%2F") + "/versions/3?deleted=true&format=serialized",
        Map.of("schema", serialized(KeyValue.getDescriptor())));
    byte[] indexes = {
      4,
      (byte) (2 * Span.getDescriptor().getIndex()),
      (byte) (2 * Span.Event.getDescriptor().getIndex())
    };
    Span.Event event =
        Span.Event.newBuilder()
            .setTimeUnixNano(7)
            .addAttributes(KeyValue.newBuilder().setKey("k"))
            .build();

    assertThat(
            json(
                reader("a:b", false, null)
                    .readOrWait(record(null, framed(2, indexes, event.toByteArray())))))
        .contains(
            "'time_unix_nano':'7'", "'attributes':[{'key':'k'", "'dropped_attributes_count':0");
  }

  @Test
  void aRegistryMayGiveProtobufsSchemasOnlyAsText() {
    String value =
        """
        syntax = "proto3";
        package shop.common;
        message Value { oneof kind { string text = 1; int64 number = 3; } }
        """;
    String span =
        """
        // A span, as far as it is used.
        syntax = "proto3";
        package shop;
        import "value.proto";
        option java_package = "com.example";
        message First {}
        message Span {
          map<string, common.Value> attributes = 9;
          enum Kind { NONE = 0; INTERNAL = 1; SERVER = 2; }
          message Link { optional string state = 3; fixed32 flags = 6; }
          Kind kind = 6 [deprecated = true];
          optional string name = 5;
          optional string state = 3;
          repeated Link links = 13;
          fixed64 end = 8;
          reserved 20 to 30;
        }
        """;
    Map<String, Object> answer =
        Map.of("schemaType", "PROTOBUF", "schema", span, "references", reference("value.proto"));
    answers.put("/schemas/ids/2", answer);
    answers.put("/schemas/ids/2?format=serialized", answer);
    answers.put(
        "/subjects/value.proto/versions/3?deleted=true&format=serialized", Map.of("schema", value));
    Span.Builder sent = Span.newBuilder().setName("pay").setKind(Span.SpanKind.SPAN_KIND_SERVER);
    sent.addAttributesBuilder().setKey("n").getValueBuilder().setIntValue(7);
    Span.Link link = sent.addLinksBuilder().setFlags(1).build();
    RecordReader reader = reader("a:b", false, null);

    assertThat(
            json(
                reader.readOrWait(
                    record(null, framed(2, new byte[] {2, 2}, sent.build().toByteArray())))))
        .isEqualTo(
            "{'attributes':{'n':{'number':'7'}},'kind':'SERVER','name':'pay','links':[{'flags':1}],'end':'0'}");
    assertThat(
            json(
                reader.readOrWait(
                    record(null, framed(2, new byte[] {4, 2, 0}, link.toByteArray())))))
        .isEqualTo("{'flags':1}");
  }

  @Test
  void aSchemaThatIsNoProtobufStopsTheCommand() {
    Map<String, Object> answer = Map.of("schemaType", "PROTOBUF", "schema", "message A { int }");
    answers.put("/schemas/ids/2", answer);
    answers.put("/schemas/ids/2?format=serialized", answer);

    assertThatThrownBy(
            () -> reader("a:b", false, null).readOrWait(record(null, framed(2, new byte[1]))))
        .hasCauseInstanceOf(KafkaProblem.class)
        .hasMessageContainingAll("schema 2", "Syntax error");
  }

  @Test
  void aDamagedRecordOrAnUnknownSchemaIsAGapThatSaysWhy() throws IOException {
    RecordReader reader = reader("a:b", false, null);
    byte[] whole = payment();
    assertThat(reader.readOrWait(record(null, framed(9))).problem())
        .contains("schema 9", "no such schema");
    for (int length = 5; length < whole.length + 3; length++) {
      RecordReader.Content content = reader.readOrWait(record(null, Arrays.copyOf(whole, length)));
      assertThat(content.problem() == null).isEqualTo(length == whole.length);
    }
    Random random = new Random(1);
    for (int i = 0; i < 5000; i++) {
      byte[] damaged = whole.clone();
      random.ints(3, 5, whole.length).forEach(at -> damaged[at] = (byte) random.nextInt());
      RecordReader.Content content = reader.readOrWait(record(null, damaged));
      assertThat(content.json().length == 0).isEqualTo(content.problem() != null);
    }
  }

  @Test
  void aWrongPasswordStopsTheCommandAndAMissingRegistryIsNamed() throws IOException {
    ConsumerRecord<byte[], byte[]> record = record(null, payment());

    assertThatThrownBy(() -> reader("a:c", false, null).readOrWait(record))
        .hasCauseInstanceOf(KafkaProblem.class)
        .hasMessageContaining("basic.auth.user.info");
    RecordReader without =
        new RecordReader(
            new TopicFormat(List.of(), false, false, null, 0, false), TraceOptions.DEFAULT, null);
    assertThat(without.readOrWait(record).problem()).contains("--schema-registry");
  }

  @Test
  void theTopicKeyAndHeadersBecomeMembers() throws IOException {
    RecordReader reader = reader("a:b", true, "@header.ce_id");
    ConsumerRecord<byte[], byte[]> record = record("007".getBytes(UTF_8), utf8("{'n':1.10}"));
    record.headers().add("ce_id", utf8("e1")).add("empty", null);

    assertThat(json(reader.readOrWait(record)))
        .isEqualTo("{'n':1.10,'@topic':'pay','@key':'007','@header':{'ce_id':'e1','empty':null}}");
    assertThat(reader.readOrWait(record, idsOf(reader)).repetition()).isEqualTo(NONE);
    assertThat(json(reader.readOrWait(record(utf8("{'id':4}"), utf8("{}")))))
        .contains("'@key':{'id':4}");
    assertThat(json(reader.readOrWait(record(payment(), utf8("{}")))))
        .contains("'@key':{'id':'é1'");
  }

  @Test
  void aRepeatIsKnownByItsIdWithinTheWindow() {
    RecordReader reader = reader("a:b", false, "meta.id");
    assertThat(search(reader, 0, "{'meta':{'id':42}}")).isEqualTo(NONE);
    assertThat(search(reader, 1, "{'meta':{'id':'042'}}")).isEqualTo(NONE);
    assertThat(search(reader, 10, "{'meta.id':'42','try':2}")).isEqualTo(REPEAT);
    assertThat(search(reader, 12, "{'meta':{'id':'042'}}")).isEqualTo(BEYOND_WINDOW);
    for (String none : List.of("{}", "{'meta':{'id':null}}", "{'meta':{'id':''}}")) {
      assertThat(search(reader, 13, none)).isEqualTo(NO_ID);
    }
  }

  @Test
  void cloudEventsOfTwoSourcesMayHaveOneId() {
    RecordReader reader = reader("a:b", false, "id");

    assertThat(
            Stream.of("a", "b", "a")
                .map(source ->
                    search(reader, 0, "{'specversion':'1.0','id':'1','source':'" + source + "'}")))
        .containsExactly(NONE, NONE, REPEAT);
  }

  @Test
  void eachWrappedEventMayHaveItsOwnId() {
    RecordReader reader =
        new RecordReader(
            new TopicFormat(List.of(), false, false, "id", 10, false),
            new TraceOptions(
                "event", "time", null, null, null, null, null, false, null, "e", null, Set.of()),
            null);

    assertThat(search(reader, 0, "{'e':{'id':1}}")).isEqualTo(NONE);
    assertThat(search(reader, 1, "{'e':{'id':1}}")).isEqualTo(REPEAT);
    assertThat(
            json(reader.readOrWait(record(null, utf8("{'e':[{'id':1},{'id':2}]}")), idsOf(reader))))
        .isEqualTo("{'e':[{'id':2}]}");
  }

  @Test
  void aProtobufNumberThatIsNotSetIsNoId() {
    protobuf(2, Money.getDescriptor().getFile().toProto());
    RecordReader reader = reader("a:b", false, "units");

    assertThat(
            LongStream.of(0, 0, 7, 7)
                .mapToObj(units ->
                    reader
                        .readOrWait(
                            record(
                                null,
                                framed(
                                    2,
                                    new byte[1],
                                    Money.newBuilder().setUnits(units).build().toByteArray())),
                            idsOf(reader))
                        .repetition()))
        .containsExactly(NO_ID, NO_ID, NONE, REPEAT);
  }

  @Test
  void protobufsUsualImportsAreKnownAndAFieldSpoilsOnlyItself() throws IOException {
    FileDescriptorProto.Builder file =
        FileDescriptorProto.newBuilder()
            .setSyntax("proto3")
            .addAllDependency(
                List.of(
                    "google/type/money.proto",
                    "google/type/dayofweek.proto",
                    "confluent/type/decimal.proto",
                    "google/protobuf/any.proto",
                    "ours.proto"));
    DescriptorProto.Builder pay = file.addMessageTypeBuilder().setName("Pay");
    for (String type :
        List.of(
            "google.type.Money",
            "google.type.DayOfWeek",
            "confluent.type.Decimal",
            "google.protobuf.Any",
            "ours.Card")) {
      int number = pay.getFieldCount() + 1;
      pay.addFieldBuilder().setName("f" + number).setNumber(number).setTypeName("." + type);
    }
    protobuf(2, file.build());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    out.writeMessage(1, Money.newBuilder().setCurrencyCode("EUR").setUnits(12).build());
    out.writeEnum(2, 1);
    out.writeByteArray(3, new byte[] {10, 2, 4, (byte) 0xD2, 24, 2});
    out.writeMessage(4, Any.newBuilder().setTypeUrl("type.googleapis.com/ours.Card").build());
    out.writeByteArray(5, new byte[] {8, 1});
    out.flush();

    assertThat(
            json(
                reader("a:b", false, null)
                    .readOrWait(record(null, framed(2, new byte[1], bytes.toByteArray())))))
        .isEqualTo(
            "{'f1':{'currency_code':'EUR','units':'12','nanos':0},'f2':'MONDAY','f3':12.34,'f4':['@unknown'],'f5':['@unknown']}");
  }

  @Test
  void aSchemaIsThatOfItsTopicsContextAndALocalTimeHasNoZone() {
    answers.put(
        "/schemas/ids/1?subject=pay-value",
        Map.of(
            "schema",
            "{'type':'record','name':'R','fields':[{'name':'at','type':{'type':'long','logicalType':'local-timestamp-millis'}}]}"
                .replace('\'', '"')));

    assertThat(json(reader("a:b", false, null).readOrWait(record(null, framed(1, new byte[] {2})))))
        .isEqualTo("{'at':'1970-01-01T00:00:00.001'}");
  }

  @Test
  void aReplicaThatIsBehindOrStopsInAnAnswerIsAskedAgain() {
    protobuf(2, Money.getDescriptor().getFile().toProto());
    AtomicInteger asked = new AtomicInteger();
    server.createContext(
        "/schemas/ids/2",
        exchange -> {
          int turn =
              exchange.getRequestURI().toString().contains("serialized")
                  ? asked.incrementAndGet()
                  : 0;
          if (turn == 1 || turn == 2) {
            exchange.sendResponseHeaders(404, 0);
            exchange.getResponseBody().write(utf8("{'error_code':40403}"));
            exchange.getResponseBody().flush();
            if (turn == 2) {
              exchange.close();
            }
          } else {
            serve(exchange);
          }
        });

    assertThat(json(reader("a:b", false, null).readOrWait(record(null, framed(2, new byte[1])))))
        .contains("'units':'0'");
  }

  @Test
  void theRegistrysOwnSettingsAreRead() {
    assertThatThrownBy(() ->
            new SchemaRegistry(
                List.of(), Map.of("schema.registry.ssl.truststore.location", "no-such-file")))
        .isInstanceOf(KafkaProblem.class)
        .hasMessageContaining("no-such-file");
  }

  @Test
  void aNumberOfEightBytesIsAKeyThoughItSeemsToNameASchema() {
    RecordReader without =
        new RecordReader(
            new TopicFormat(List.of(), false, true, null, 0, false), TraceOptions.DEFAULT, null);
    for (long number : new long[] {42, 99L << 24}) {
      ConsumerRecord<byte[], byte[]> record =
          record(ByteBuffer.allocate(8).putLong(number).array(), utf8("{}"));
      assertThat(json(reader("a:b", true, null).readOrWait(record)))
          .isEqualTo(json(without.readOrWait(record)));
    }
  }

  @Test
  void aPartitionKeepsTheRecordsBeforeOneThatWaitsAndAsksForAllTheirSchemas()
      throws InterruptedException {
    CountDownLatch asked = new CountDownLatch(50);
    server.createContext(
        "/schemas",
        exchange -> {
          if (exchange.getRequestURI().getQuery() != null) {
            asked.countDown();
          }
          serve(exchange);
        });
    Partition partition = new PartitionTest().open(false, 0, reader("a:b", false, null));
    List<ConsumerRecord<byte[], byte[]>> records =
        IntStream.rangeClosed(0, 50)
            .mapToObj(n ->
                new ConsumerRecord<>(
                    "pay", 0, n, new byte[0], n == 0 ? utf8("{}") : framed(100 + n)))
            .toList();

    assertThat(partition.add(records, new OffsetAndMetadata(51), 0)).isFalse();
    assertThat(partition.fetchedUntil().offset()).isOne();
    asked.await();
  }

  @Test
  void aPartitionThatAwaitsSchemasIsNotSilentWhileTheRegistryAnswers() throws InterruptedException {
    server.createContext("/schemas/ids/100", HttpExchange::close);
    RecordReader reader = reader("a:b", false, null);
    PartitionTest nodes = new PartitionTest();
    Partition partition = nodes.open(false, 0, reader);
    ConsumerRecord<byte[], byte[]> later =
        new ConsumerRecord<>("pay", 0, 1, new byte[0], framed(101));
    partition.add(List.of(record(null, framed(100)), later), new OffsetAndMetadata(2), 0);
    var _ = reader.readOrWait(later);

    PartitionTest.advanceUntil(partition, () -> nodes.taken.size() >= 2);
    assertThat(nodes.taken)
        .extracting(batch -> batch.header().backlogNs() != null)
        .startsWith(true, false);
  }

  private void protobuf(int id, FileDescriptorProto file) {
    answers.put("/schemas/ids/" + id, Map.of("schemaType", "PROTOBUF", "schema", "syntax = ..."));
    answers.put(
        "/schemas/ids/" + id + "?format=serialized",
        Map.of("schema", Base64.getEncoder().encodeToString(file.toByteArray())));
  }

  private PartitionIds idsOf(RecordReader reader) {
    return partitions.computeIfAbsent(reader, _ -> reader.newIds(0, () -> 0));
  }

  private RecordReader.Repetition search(RecordReader reader, long offset, String json) {
    return reader
        .readOrWait(new ConsumerRecord<>("pay", 0, offset, new byte[0], utf8(json)), idsOf(reader))
        .repetition();
  }

  private static byte[] payment() throws IOException {
    Schema.Parser parser = new Schema.Parser();
    parser.parse(MONEY);
    Schema schema = parser.parse(PAYMENT);
    String json =
        """
        {"id":{"string":"é1"},"time":1799056800000001,"state":"PAID","parts":[{"amount":"\\u0001\\u0002"}],"tags":{"fee":0.1}}\
        """;
    return framed(1, avro(schema, json));
  }

  private static byte[] avro(Schema schema, String json) throws IOException {
    Object value =
        new GenericDatumReader<>(schema).read(null, DecoderFactory.get().jsonDecoder(schema, json));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(value, EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }

  private static byte[] framed(int id, byte[]... parts) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.writeBytes(ByteBuffer.allocate(5).putInt(1, id).array());
    Arrays.stream(parts).forEach(bytes::writeBytes);
    return bytes.toByteArray();
  }

  private static String serialized(Descriptor message) {
    return Base64.getEncoder().encodeToString(message.getFile().toProto().toByteArray());
  }

  private static List<Map<String, Object>> reference(String name) {
    return List.of(Map.of("name", name, "subject", name, "version", 3));
  }

  private RecordReader reader(String userInfo, boolean addsMetadata, @Nullable String id) {
    List<URI> urls = List.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/"));
    return new RecordReader(
        new TopicFormat(urls, false, addsMetadata, id, 10, false),
        TraceOptions.DEFAULT,
        new SchemaRegistry(urls, Map.of("basic.auth.user.info", userInfo)));
  }

  private void serve(HttpExchange exchange) throws IOException {
    Map<String, Object> known = answers.get(exchange.getRequestURI().toString());
    int status = known != null ? 200 : 404;
    if (outages.getAndDecrement() > 0) {
      status = 503;
    } else if (!"Basic YTpi".equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      status = 401;
    }
    exchange.sendResponseHeaders(status, 0);
    ExactJson.MAPPER.writeValue(
        exchange.getResponseBody(), status == 200 ? known : Map.of("error_code", status * 100 + 3));
    exchange.close();
  }

  private static ConsumerRecord<byte[], byte[]> record(byte @Nullable [] key, byte[] value) {
    return new ConsumerRecord<>("pay", 0, 0, key, value);
  }

  private static byte[] utf8(String json) {
    return json.replace('\'', '"').getBytes(UTF_8);
  }

  private static String json(RecordReader.Content content) {
    assertThat(content.problem()).isNull();
    return new String(content.json(), UTF_8).replace('"', '\'');
  }
}
