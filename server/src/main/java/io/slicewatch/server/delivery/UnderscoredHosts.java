package io.slicewatch.server.delivery;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.URI;
import java.net.UnknownHostException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;

/**
 * Reaches hosts such as Docker's {@code stack_service}. Java takes such a URL for one with no host,
 * so the request goes to the host's address, and names it in the {@code Host} header.
 */
final class UnderscoredHosts {
  private UnderscoredHosts() {}

  static HttpClient.Builder clientBuilder() {
    System.setProperty("jdk.httpclient.allowRestrictedHeaders", "host");
    return HttpClient.newBuilder();
  }

  /** Gives a URL whose parts Java can tell apart. It is the same one if that is so already. */
  static URI withHyphens(URI url) {
    String authority = url.getRawAuthority();
    return url.getHost() != null || authority == null
        ? url
        : withAuthority(url, authority.replace('_', '-'));
  }

  static HttpRequest.Builder requestTo(URI url) throws UnknownHostException {
    if (url.getHost() != null) {
      return HttpRequest.newBuilder(url);
    }
    return requestTo(url, addressesOf(url)[0]);
  }

  static InetAddress[] addressesOf(URI url) throws UnknownHostException {
    return InetAddress.getAllByName(
        url.getRawAuthority().substring(0, withHyphens(url).getHost().length()));
  }

  /**
   * A request that goes to this very address. One with TLS goes by name, which its certificate
   * proves.
   */
  static HttpRequest.Builder requestTo(URI url, InetAddress host) {
    if (url.getScheme().equals("https")) {
      return HttpRequest.newBuilder(url);
    }
    int port = withHyphens(url).getPort();
    String address = NetUtil.toSocketAddressString(host.getHostAddress(), port < 0 ? 80 : port);
    return HttpRequest.newBuilder(withAuthority(url, address))
        .header("Host", url.getRawAuthority());
  }

  private static URI withAuthority(URI url, String authority) {
    String query = url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
    return URI.create(url.getScheme() + "://" + authority + url.getRawPath() + query);
  }
}
