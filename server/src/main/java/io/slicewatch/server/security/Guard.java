package io.slicewatch.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.OpenSslSessionTicketKey;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.util.Arrays;
import java.util.Collections;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * Decides, on a secured node, whether a connection is a peer's and what a token allows.
 *
 * <p>When a lane moves, thousands of emitters shake hands with one node at once. So TLS runs in
 * BoringSSL where that loads, which needs no warming up, and every node takes the others' session
 * tickets, which spares the emitter a signature check.
 */
public final class Guard {
  private static final String TLS = "TLSv1.3";

  private static final int TICKET_KEY_BYTES = 16;

  private final ClusterKey key;
  private final SslContext accepting;
  private final SslContext connecting;
  private final Set<String> revoked = ConcurrentHashMap.newKeySet();

  public Guard(ClusterKey key) throws SSLException {
    this.key = key;
    SslProvider provider = OpenSsl.isAvailable() ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK;
    accepting =
        SslContextBuilder.forServer(key.key(), key.certificate())
            .sslProvider(provider)
            .trustManager(key.certificate())
            .clientAuth(ClientAuth.OPTIONAL)
            .protocols(TLS)
            .sessionCacheSize(1024)
            .build();
    if (accepting.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setTicketKeys(
          new OpenSslSessionTicketKey(
              ticketKey("name"), ticketKey("signing"), ticketKey("encryption")));
    }
    connecting =
        SslContextBuilder.forClient()
            .sslProvider(provider)
            .keyManager(key.key(), key.certificate())
            .trustManager(key.certificate())
            .endpointIdentificationAlgorithm(null)
            .protocols(TLS)
            .build();
  }

  public SslHandler newServerHandler(ByteBufAllocator allocator) {
    return accepting.newHandler(allocator);
  }

  public SslHandler newPeerHandler(ByteBufAllocator allocator) {
    return connecting.newHandler(allocator);
  }

  /** Whether the other end proved that it holds the cluster's key. */
  public boolean isPeer(SSLSession session) {
    try {
      return key.certificate().equals(session.getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException noCertificate) {
      return false;
    }
  }

  /** The token that this text stands for, or null if it is forged or revoked. */
  public @Nullable AccessToken check(String text) {
    AccessToken token = key.verify(text);
    return token == null || isRevoked(token) ? null : token;
  }

  public boolean isRevoked(AccessToken token) {
    return revoked.contains(token.id());
  }

  /** The IDs of the revoked tokens, as a view that follows them. */
  public Set<String> revoked() {
    return Collections.unmodifiableSet(revoked);
  }

  /** Refuses these tokens from now on, and tells whether any of them was good until now. */
  public boolean revoke(Set<String> ids) {
    return revoked.addAll(ids);
  }

  private byte[] ticketKey(String use) {
    return Arrays.copyOf(key.derive("ticket " + use), TICKET_KEY_BYTES);
  }
}
