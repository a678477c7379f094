package io.slicewatch.server;

import io.netty.util.NetUtil;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.server.disk.DataFolder;
import io.slicewatch.server.process.Machine;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How a node runs. It is kept in the node's folder, so that the folder alone can start it again.
 *
 * @param host the name or address that others reach it at
 * @param bind the address that it listens on, if that is not {@code host}
 * @param machine null to work it out, with {@link Machine#nameFor}
 * @param zone null if it names none
 * @param cores its share of the machine's cores, or null for all
 * @param memoryBytes its share of the machine's memory, or null for nearly all
 * @param credentials the file with the cluster's key, or null on a cluster that is not secured
 */
public record NodeSettings(
    String host,
    int port,
    @Nullable String bind,
    @Nullable String machine,
    @Nullable String zone,
    @Nullable Integer cores,
    @Nullable Long memoryBytes,
    @Nullable Path credentials) {
  /**
   * A node's heap is a quarter of its memory and this. Queues and windows can fill the first part.
   * The other 64 MiB are for what does not grow with the memory: the libraries' objects, and the
   * lanes' and links' buffers.
   */
  public static final long ADDED_RAM_BYTES = 256L << 20;

  public static final long LEAST_MEMORY_BYTES = 256L << 20;

  private static final String FILE = "settings";
  private static final Pattern LOOPBACK_NAME =
      Pattern.compile("(?i)(.*[.-])?(localhost|loopback)[46]?(\\.localdomain[46]?)?\\.?");

  /** The settings that a folder last ran with, or null if it has never run. */
  public static @Nullable NodeSettings read(Path folder) throws IOException {
    Map<String, String> values = DataFolder.read(folder, FILE);
    if (values == null) {
      return null;
    }
    Function<String, Optional<String>> optional = name -> Optional.ofNullable(values.get(name));
    return new NodeSettings(
        optional.apply("host").orElseThrow(),
        optional.apply("port").map(Integer::valueOf).orElseThrow(),
        values.get("bind"),
        values.get("machine"),
        values.get("zone"),
        optional.apply("cores").map(Integer::valueOf).orElse(null),
        optional.apply("memory").map(Long::valueOf).orElse(null),
        optional.apply("credentials").map(Path::of).orElse(null));
  }

  void write(DataFolder folder) throws IOException {
    Map<String, String> values = new TreeMap<>();
    BiConsumer<String, @Nullable Object> put =
        (name, value) ->
            Optional.ofNullable(value).ifPresent(given -> values.put(name, given.toString()));
    put.accept("host", host);
    put.accept("port", port);
    put.accept("bind", bind);
    put.accept("machine", machine);
    put.accept("zone", zone);
    put.accept("cores", cores);
    put.accept("memory", memoryBytes);
    put.accept("credentials", credentials);
    folder.write(FILE, values);
  }

  /** Its {@code host:port}. */
  public String endpoint() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  /**
   * Where to listen. Debian maps a machine's own name to 127.0.1.1, on that machine alone. So a
   * secured node whose name is a loopback address here listens on every address.
   *
   * @throws UnknownHostException if the name does not resolve, which it may later
   */
  public InetSocketAddress listenAddress() throws UnknownHostException {
    InetAddress address = InetAddress.getByName(bind != null ? bind : host);
    boolean everywhere =
        bind == null && credentials != null && address.isLoopbackAddress() && isMachineName(host);
    return everywhere ? new InetSocketAddress(port) : new InetSocketAddress(address, port);
  }

  /** Whether its address is meant for other machines. */
  public boolean isReachable() {
    return isMachineName(host)
        || (!LOOPBACK_NAME.matcher(host).matches()
            && !InetAddress.ofLiteral(host).isLoopbackAddress());
  }

  private static boolean isMachineName(String host) {
    return !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)
        && !LOOPBACK_NAME.matcher(host).matches();
  }

  /** The node in this folder, as the cluster map will describe it. */
  public Member asMember(int id, Path folder) {
    return Member.of(
            id,
            endpoint(),
            machine != null ? machine : Machine.nameFor(folder),
            cores != null ? cores : Machine.cores(),
            memoryBytes != null ? memoryBytes : defaultMemoryBytes(Machine.memoryBytes()))
        .withZone(zone != null ? zone : "");
  }

  /** With no memory given, the heap is a quarter of the machine's, so it cannot be added to. */
  static long defaultMemoryBytes(long machineBytes) {
    return Math.min(machineBytes, Math.max(LEAST_MEMORY_BYTES, machineBytes - ADDED_RAM_BYTES));
  }
}
