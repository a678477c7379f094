package io.slicewatch.cluster.runtime;

import io.slicewatch.engine.ByteReader;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How values of one type are written without names: a record's components in their order, numbers
 * as varints, and arrays, text, collections and maps behind their sizes. Each value that could be
 * null has a byte before it that says whether it is.
 */
public final class CompactForm {
  private static final ClassValue<CompactForm> OF_RECORDS =
      new ClassValue<>() {
        @Override
        protected CompactForm computeValue(Class<?> type) {
          return ofRecord(type);
        }
      };

  private static final CompactForm BOOLEAN =
      new CompactForm(
          (value, out) -> out.fields().writeByte((Boolean) value ? 1 : 0),
          in -> in.readByte() != 0);
  private static final CompactForm INT =
      new CompactForm(
          (value, out) -> out.fields().writeSigned((Integer) value), in -> (int) in.readSigned());
  private static final CompactForm LONG =
      new CompactForm(
          (value, out) -> out.fields().writeSigned((Long) value), ByteReader::readSigned);
  private static final CompactForm TEXT =
      new CompactForm(
          (value, out) -> out.fields().writeString((String) value), ByteReader::readString);
  private static final CompactForm BYTES =
      new CompactForm(
          (value, out) -> {
            out.fields().writeVarint(((byte[]) value).length);
            out.writeRaw((byte[]) value);
          },
          ByteReader::readBytes);

  private static final Map<Type, CompactForm> SIMPLE =
      Map.of(
          boolean.class, BOOLEAN,
          int.class, INT,
          Integer.class, INT,
          long.class, LONG,
          Long.class, LONG,
          String.class, TEXT,
          byte[].class, BYTES);

  private final BiConsumer<Object, PartsWriter> writer;
  private final Function<ByteReader, Object> reader;

  private CompactForm(BiConsumer<Object, PartsWriter> writer, Function<ByteReader, Object> reader) {
    this.writer = writer;
    this.reader = reader;
  }

  /**
   * Gives the form of a type.
   *
   * @throws IllegalArgumentException if it has a part of a kind that has none
   */
  static CompactForm of(Type type) {
    if (type instanceof Class<?> plain && plain.isRecord()) {
      return OF_RECORDS.get(plain);
    } else if (type instanceof Class<?> plain && plain.isEnum()) {
      Object[] constants = plain.getEnumConstants();
      return new CompactForm(
          (value, out) -> out.fields().writeVarint(((Enum<?>) value).ordinal()),
          in -> constants[in.readCount()]);
    } else if (type instanceof ParameterizedType list && list.getRawType().equals(List.class)) {
      return ofCollection(of(list.getActualTypeArguments()[0]), ArrayList::new);
    } else if (type instanceof ParameterizedType set && set.getRawType().equals(Set.class)) {
      return ofCollection(of(set.getActualTypeArguments()[0]), LinkedHashSet::new);
    } else if (type instanceof ParameterizedType map && map.getRawType().equals(Map.class)) {
      return ofMap(of(map.getActualTypeArguments()[0]), of(map.getActualTypeArguments()[1]));
    }
    CompactForm simple = SIMPLE.get(type);
    if (simple == null) {
      throw new IllegalArgumentException(type + " has no compact form");
    }
    return simple;
  }

  public static byte[] encode(Record value) {
    PartsWriter out = new PartsWriter();
    OF_RECORDS.get(value.getClass()).write(value, out);
    return out.joined();
  }

  public static <T> T decode(ByteReader in, Class<T> type) {
    return type.cast(OF_RECORDS.get(type).read(in));
  }

  void write(Object value, PartsWriter out) {
    writer.accept(value, out);
  }

  Object read(ByteReader in) {
    return reader.apply(in);
  }

  private static CompactForm ofCollection(CompactForm item, Supplier<Collection<Object>> empty) {
    return new CompactForm(
        (value, out) -> {
          out.fields().writeVarint(((Collection<?>) value).size());
          for (Object each : (Collection<?>) value) {
            item.write(each, out);
          }
        },
        in -> {
          Collection<Object> items = empty.get();
          for (int left = in.readCount(); left > 0; left--) {
            items.add(item.read(in));
          }
          return items;
        });
  }

  private static CompactForm ofMap(CompactForm keys, CompactForm values) {
    return new CompactForm(
        (value, out) -> {
          out.fields().writeVarint(((Map<?, ?>) value).size());
          for (Map.Entry<?, ?> each : ((Map<?, ?>) value).entrySet()) {
            keys.write(each.getKey(), out);
            values.write(each.getValue(), out);
          }
        },
        in -> {
          Map<Object, Object> map = new LinkedHashMap<>();
          for (int left = in.readCount(); left > 0; left--) {
            map.put(keys.read(in), values.read(in));
          }
          return map;
        });
  }

  private static CompactForm ofRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    Component[] parts = Arrays.stream(components).map(Component::of).toArray(Component[]::new);
    Constructor<?> constructor = reflect(() -> type.getDeclaredConstructor(types));
    constructor.setAccessible(true);
    return new CompactForm(
        (value, out) -> {
          for (Component part : parts) {
            part.write(value, out);
          }
        },
        in -> {
          @Nullable Object[] values = new Object[parts.length];
          for (int i = 0; i < parts.length; i++) {
            values[i] = parts[i].read(in);
          }
          return reflect(() -> constructor.newInstance(values));
        });
  }

  private record Component(Method accessor, boolean mayBeNull, CompactForm form) {
    static Component of(RecordComponent component) {
      Method accessor = component.getAccessor();
      accessor.setAccessible(true);
      return new Component(
          accessor, !component.getType().isPrimitive(), CompactForm.of(component.getGenericType()));
    }

    void write(Object owner, PartsWriter out) {
      Object value = CompactForm.<@Nullable Object>reflect(() -> accessor.invoke(owner));
      if (mayBeNull) {
        out.fields().writeByte(value == null ? 0 : 1);
      }
      if (value != null) {
        form.write(value, out);
      }
    }

    @Nullable Object read(ByteReader in) {
      return mayBeNull && in.readByte() == 0 ? null : form.read(in);
    }
  }

  private interface Reflection<T extends @Nullable Object> {
    T run() throws ReflectiveOperationException;
  }

  private static <T extends @Nullable Object> T reflect(Reflection<T> call) {
    try {
      return call.run();
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(e);
    }
  }
}
