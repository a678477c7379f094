package io.slicewatch.emitter.host;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * What a client needs for a secured cluster, from a file with a line {@code token=…} and then the
 * cluster's CA as a PEM certificate.
 */
public final class Credentials {
  /** The environment variable that names the file. */
  public static final String VARIABLE = "SLICEWATCH_CREDENTIALS";

  private static final Pattern TOKEN = Pattern.compile("(?m)^token=([!-~]+)\\s*$");
  private static final String CERTIFICATE = "-----BEGIN CERTIFICATE-----";

  private final String token;
  private final SSLContext sslContext;

  private Credentials(String token, SSLContext sslContext) {
    this.token = token;
    this.sslContext = sslContext;
  }

  /** Reads a credentials file. No error message quotes its contents. */
  public static Credentials read(Path file) throws IOException {
    try {
      return parse(new String(Files.readAllBytes(file), US_ASCII));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /**
   * Reads the text of a credentials file.
   *
   * @throws IllegalArgumentException if it is not one
   */
  public static Credentials parse(String text) {
    Matcher token = TOKEN.matcher(text);
    int pem = text.indexOf(CERTIFICATE);
    if (!token.find() || pem < 0) {
      throw new IllegalArgumentException("credentials need a line token=... and a certificate");
    }
    try {
      return new Credentials(token.group(1), trusting(text.substring(pem).getBytes(US_ASCII)));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("the certificate in the credentials is damaged", e);
    }
  }

  private static SSLContext trusting(byte[] pem) throws GeneralSecurityException, IOException {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    trusted.setCertificateEntry(
        "cluster",
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(pem)));
    TrustManagerFactory trust =
        TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(trusted);
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }

  public String token() {
    return token;
  }

  /** Returns a context that trusts the cluster's CA and nothing else. */
  public SSLContext sslContext() {
    return sslContext;
  }
}
