package io.slicewatch.server.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * The keys with which a webhook's requests are signed, each of which gives one signature.
 *
 * <p>In Standard Webhooks a secret is {@code whsec_} and the key in Base64. Any other secret is
 * used as it stands, in UTF-8.
 */
public final class SigningKeys {
  private static final String PREFIX = "whsec_";
  private static final String HMAC = "HmacSHA256";

  private final List<byte[]> keys;

  private SigningKeys(List<byte[]> keys) {
    this.keys = keys;
  }

  /** Makes a random secret in the form of Standard Webhooks. */
  public static String newSecret() {
    byte[] key = new byte[32];
    new SecureRandom().nextBytes(key);
    return PREFIX + Base64.getEncoder().encodeToString(key);
  }

  static SigningKeys of(String secret) {
    Optional<byte[]> standard =
        secret.startsWith(PREFIX) ? decode(secret.substring(PREFIX.length())) : Optional.empty();
    return new SigningKeys(List.of(standard.orElse(secret.getBytes(UTF_8))));
  }

  /**
   * The standard's verifiers also decode a secret that lacks the prefix. For such a secret, this
   * gives both readings. It is not the first choice, since a verifier that was written by hand may
   * expect a single signature.
   */
  static Optional<SigningKeys> bothReadingsOf(String secret) {
    return decode(secret).map(key -> new SigningKeys(List.of(secret.getBytes(UTF_8), key)));
  }

  /** The value of the header {@code Webhook-Signature}. */
  String sign(String id, long seconds, byte[] body) {
    byte[] prefix = (id + "." + seconds + ".").getBytes(UTF_8);
    return keys.stream()
        .map(key -> "v1," + Base64.getEncoder().encodeToString(hmac(key, prefix, body)))
        .collect(Collectors.joining(" "));
  }

  private static Optional<byte[]> decode(String base64) {
    try {
      return Optional.of(Base64.getDecoder().decode(base64)).filter(key -> key.length > 0);
    } catch (IllegalArgumentException notBase64) {
      return Optional.empty();
    }
  }

  private static byte[] hmac(byte[] key, byte[] prefix, byte[] body) {
    try {
      Mac mac = Mac.getInstance(HMAC);
      mac.init(new SecretKeySpec(key, HMAC));
      mac.update(prefix);
      return mac.doFinal(body);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("every JDK has " + HMAC, e);
    }
  }
}
