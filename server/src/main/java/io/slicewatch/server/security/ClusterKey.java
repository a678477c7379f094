package io.slicewatch.server.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.util.NetUtil;
import io.slicewatch.rules.syntax.TeamNames;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.CertificateEncodingException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The secret that makes a process a node of a secured cluster: one private key with its self-signed
 * certificate. Nodes prove to each other and to clients that they hold it, and it signs tokens, so
 * any node can check a token without asking another.
 */
public final class ClusterKey {
  private static final Pattern PEM =
      Pattern.compile("-----BEGIN ([A-Z ]+)-----([^-]*)-----END \\1-----");
  private static final String ALIAS = "slicewatch";
  private static final String VALID_DAYS = "7300";

  private final PrivateKey key;
  private final X509Certificate certificate;
  private final SecretKeySpec signingKey;

  /** The texts of the tokens that have passed. It holds no more than were issued. */
  private final Map<AccessToken, byte[]> verified = new ConcurrentHashMap<>();

  private ClusterKey(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
    this.key = key;
    this.certificate = certificate;
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    digest.update("slicewatch tokens".getBytes(US_ASCII));
    this.signingKey = new SecretKeySpec(digest.digest(key.getEncoded()), "HmacSHA256");
  }

  /**
   * Makes a new key with the JDK's keytool, since the JDK has no API that makes certificates.
   *
   * @param hosts names and addresses for the certificate, which only browsers and curl check
   */
  public static ClusterKey generate(List<String> hosts) throws IOException {
    Path folder = Files.createTempDirectory("slicewatch-key");
    Path file = folder.resolve("key.p12");
    String password = UUID.randomUUID().toString();
    String names =
        Stream.concat(Stream.of(ALIAS, "localhost", "127.0.0.1"), hosts.stream())
            .distinct()
            .map(host ->
                (NetUtil.createByteArrayFromIpAddressString(host) == null ? "dns:" : "ip:") + host)
            .collect(Collectors.joining(","));
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-groupname", "secp256r1"));
    command.addAll(List.of("-alias", ALIAS, "-dname", "CN=" + ALIAS, "-ext", "san=" + names));
    command.addAll(List.of("-startdate", "-30d", "-validity", VALID_DAYS));
    command.addAll(List.of("-keystore", file.toString(), "-storepass:env", "KEY_PASSWORD"));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("KEY_PASSWORD", password);
    try {
      Process keytool = builder.start();
      String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
      if (keytool.onExit().join().exitValue() != 0) {
        throw new IOException("keytool failed: " + output.strip());
      }
      KeyStore store = KeyStore.getInstance(file.toFile(), password.toCharArray());
      return new ClusterKey(
          (PrivateKey) store.getKey(ALIAS, password.toCharArray()),
          (X509Certificate) store.getCertificate(ALIAS));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read the new key", e);
    } finally {
      Files.deleteIfExists(file);
      Files.delete(folder);
    }
  }

  /** Whether a credentials file is a node's, and not a client's. */
  public static boolean isIn(Path file) throws IOException {
    return new String(Files.readAllBytes(file), US_ASCII).contains("-----BEGIN PRIVATE KEY-----");
  }

  /** Reads what {@link #nodeFile} gave. No message quotes the file. */
  public static ClusterKey read(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a folder. Name the node.credentials in it");
    }
    Map<String, String> blocks = new HashMap<>();
    for (Matcher block = PEM.matcher(new String(Files.readAllBytes(file), US_ASCII));
        block.find(); ) {
      blocks.put(block.group(1), block.group(2));
    }
    Base64.Decoder base64 = Base64.getMimeDecoder();
    try {
      return new ClusterKey(
          KeyFactory.getInstance("EC")
              .generatePrivate(
                  new PKCS8EncodedKeySpec(base64.decode(blocks.getOrDefault("PRIVATE KEY", "")))),
          (X509Certificate)
              CertificateFactory.getInstance("X.509")
                  .generateCertificate(
                      new ByteArrayInputStream(
                          base64.decode(blocks.getOrDefault("CERTIFICATE", "")))));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          file + " is not the node.credentials that 'slicewatch credentials create' makes", e);
    }
  }

  /** The text of a node's credentials file. */
  public String nodeFile() {
    return pem("PRIVATE KEY", key.getEncoded()) + certificateFile();
  }

  /** The text of a client's credentials file. */
  public String clientFile(AccessToken token) {
    return "token=" + sign(token) + "\n" + certificateFile();
  }

  public String certificateFile() {
    try {
      return pem("CERTIFICATE", certificate.getEncoded());
    } catch (CertificateEncodingException e) {
      throw new IllegalStateException(e);
    }
  }

  public static AccessToken newToken(Role role) {
    return newToken(role, TeamNames.NONE, "", List.of());
  }

  public static AccessToken newToken(Role role, String team, String name, List<String> types) {
    return new AccessToken(
        role, HexFormat.of().toHexDigits(new SecureRandom().nextLong()), team, name, types);
  }

  public String sign(AccessToken token) {
    return token.unsignedText() + HexFormat.of().formatHex(derive(token.unsignedText()));
  }

  /** A secret that only this key gives, and that differs for each text. */
  byte[] derive(String text) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(signingKey);
      return mac.doFinal(text.getBytes(US_ASCII));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The token that this text stands for, or null unless this key signed it. */
  @Nullable AccessToken verify(String text) {
    AccessToken token = AccessToken.claimedBy(text);
    if (token == null) {
      return null;
    }
    byte[] known = verified.get(token);
    byte[] genuine = known != null ? known : sign(token).getBytes(US_ASCII);
    if (!MessageDigest.isEqual(genuine, text.getBytes(US_ASCII))) {
      return null;
    }
    verified.putIfAbsent(token, genuine);
    return token;
  }

  /** For a server on the JDK's own sockets. */
  public SSLContext serverContext() {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setKeyEntry(ALIAS, key, new char[0], new X509Certificate[] {certificate});
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(store, new char[0]);
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys.getKeyManagers(), null, null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException(e);
    }
  }

  PrivateKey key() {
    return key;
  }

  X509Certificate certificate() {
    return certificate;
  }

  private static String pem(String label, byte[] bytes) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }
}
