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
    URI parts = withHyphens(url);
    String host = url.getRawAuthority().substring(0, parts.getHost().length());
    String address =
        NetUtil.toSocketAddressString(
            InetAddress.getByName(host).getHostAddress(),
            parts.getPort() < 0 ? 80 : parts.getPort());
    return HttpRequest.newBuilder(withAuthority(url, address))
        .header("Host", url.getRawAuthority());
  }

  private static URI withAuthority(URI url, String authority) {
    String query = url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
    return URI.create(url.getScheme() + "://" + authority + url.getRawPath() + query);
  }
}
