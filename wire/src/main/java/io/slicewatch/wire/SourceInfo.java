package io.slicewatch.wire;

import java.util.List;

/**
 * What a source says about itself. Within an incarnation, only the schemas of a {@link
 * SourceKind#BRIDGE_OF_ANY_TYPE} change, by growing at their end.
 *
 * @param incarnation random, and new each time that an emitter is created
 * @param ownTimes whether the caller gives times and promises, in place of the cluster's clock
 * @param schemas its event types, which its blocks refer to by index
 */
public record SourceInfo(
    String name,
    long incarnation,
    String host,
    long pid,
    boolean ownTimes,
    List<EventSchema> schemas) {
  private static final int TYPE = 0x40;
  private static final int MOST_BYTES = Protocol.MAX_FRAME_BYTES - 128;

  public SourceInfo {
    schemas = List.copyOf(schemas);
  }

  public SourceInfo withSchemas(List<EventSchema> others) {
    return new SourceInfo(name, incarnation, host, pid, ownTimes, others);
  }

  public boolean fitsInHello() {
    return schemas.size() <= Protocol.MAX_EVENT_TYPES && encode().length <= MOST_BYTES;
  }

  /** Returns a checksummed form for storage. */
  public byte[] encode() {
    FrameWriter out = new FrameWriter(TYPE);
    write(out);
    return out.finish();
  }

  /**
   * Reads what {@link #encode} wrote.
   *
   * @throws WireException if it is damaged or over the protocol's limits
   */
  public static SourceInfo decode(byte[] bytes, int offset, int length) {
    FrameReader in = new FrameReader(bytes, offset, length);
    if (in.index() != TYPE) {
      throw new WireException("not the description of a source");
    }
    return in.finish(read(in));
  }

  void write(FrameWriter out) {
    out.text(name).int64(incarnation).text(host).varint(pid).flag(ownTimes);
    out.list(schemas, schema -> writeSchema(schema, out));
  }

  private static void writeSchema(EventSchema schema, FrameWriter out) {
    out.text(schema.name()).list(schema.fields(), f -> out.text(f.name()).choice(f.type()));
  }

  static SourceInfo read(FrameReader in) {
    return new SourceInfo(
        in.name(),
        in.int64(),
        in.name(),
        in.count(),
        in.flag(),
        in.list(Protocol.MAX_EVENT_TYPES, () -> readSchema(in)));
  }

  private static EventSchema readSchema(FrameReader in) {
    return new EventSchema(
        in.name(),
        in.list(
            Protocol.MAX_FIELDS,
            () -> new EventSchema.Field(in.name(), in.choice(FieldType.values()))));
  }
}
