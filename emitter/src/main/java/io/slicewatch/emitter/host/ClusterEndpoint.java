package io.slicewatch.emitter.host;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where events go and by what means. Emitters that agree on this share a sender. */
public record ClusterEndpoint(
    List<String> seeds, @Nullable Path credentials, @Nullable Path spoolDirectory) {
  private static final Pattern ADDRESS =
      Pattern.compile("(?:\\[([0-9A-Za-z:.%]+)]|([^\\s:/\\[\\]]+)):([0-9]{1,5})");

  /**
   * Fills in from the environment what is null.
   *
   * @throws IllegalArgumentException if there is no cluster, or an address is malformed
   */
  public static ClusterEndpoint of(
      @Nullable String cluster, @Nullable Path credentials, @Nullable Path spoolDirectory) {
    String addresses = cluster != null ? cluster : System.getenv("SLICEWATCH_CLUSTER");
    if (addresses == null) {
      throw new IllegalArgumentException("give a cluster, or set SLICEWATCH_CLUSTER");
    }
    List<String> seeds = Arrays.stream(addresses.split(",", -1)).map(String::strip).toList();
    seeds.forEach(ClusterEndpoint::parse);
    return new ClusterEndpoint(
        seeds,
        orVariable(credentials, Credentials.VARIABLE),
        orVariable(spoolDirectory, "SLICEWATCH_SPOOL_DIR"));
  }

  private static @Nullable Path orVariable(@Nullable Path given, String variable) {
    String value = System.getenv(variable);
    return given != null || value == null || value.isEmpty() ? given : Path.of(value);
  }

  /** Splits {@code host:port}, without resolving the host. */
  public static InetSocketAddress parse(String address) {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new IllegalArgumentException("\"" + address + "\" is not HOST:PORT");
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(3)));
  }

  /** Gives any one of a name's addresses, so that a dead one cannot keep a client out. */
  public static InetSocketAddress resolve(InetSocketAddress name) {
    return resolve(name, ThreadLocalRandom.current().nextInt());
  }

  /**
   * Gives the one of a name's addresses that a number chooses, or an unresolved address. It keeps
   * to the family that the resolver prefers, since a node listens on only one address of {@code
   * localhost}.
   */
  public static InetSocketAddress resolve(InetSocketAddress name, int choice) {
    try {
      InetAddress[] all = InetAddress.getAllByName(name.getHostString());
      List<InetAddress> choices =
          Arrays.stream(all)
              .filter(each -> each.getClass() == all[0].getClass())
              .sorted(Comparator.comparing(InetAddress::getHostAddress))
              .toList();
      return new InetSocketAddress(
          choices.get(Math.floorMod(choice, choices.size())), name.getPort());
    } catch (UnknownHostException notYet) {
      return InetSocketAddress.createUnresolved(name.getHostString(), name.getPort());
    }
  }
}
