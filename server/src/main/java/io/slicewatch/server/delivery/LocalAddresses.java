package io.slicewatch.server.delivery;

import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.Arrays;

/**
 * The addresses that only a node's own machine reaches. Services there often trust any caller, so a
 * team may not have nodes post to them.
 */
final class LocalAddresses {
  static final String REFUSAL =
      "is a loopback or link-local address. Only an operator may add such a destination, with --team";

  private LocalAddresses() {}

  static boolean include(InetAddress... addresses) {
    return Arrays.stream(addresses)
        .anyMatch(
            one -> one.isLoopbackAddress() || one.isAnyLocalAddress() || one.isLinkLocalAddress());
  }

  /** Whether a URL's host is one at present. Its name may stand for others at each delivery. */
  static boolean isKnownAs(URI url) {
    try {
      return include(UnderscoredHosts.addressesOf(url));
    } catch (UnknownHostException _) {
      return false;
    }
  }
}
