package io.slicewatch.emitter.host;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;

/** Credentials that follow their file, so that a token can be replaced without a restart. */
public final class CredentialsFile {
  private static final long CHECK_EVERY_NS = 1_000_000_000;

  private final Path file;
  private Credentials credentials;
  private FileTime modified;
  private long checkedNs = System.nanoTime();

  public CredentialsFile(Path file) {
    this.file = file;
    try {
      modified = Files.getLastModifiedTime(file);
      credentials = Credentials.read(file);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the credentials: " + e, e);
    }
  }

  public synchronized Credentials current() {
    if (System.nanoTime() - checkedNs > CHECK_EVERY_NS) {
      checkedNs = System.nanoTime();
      try {
        FileTime now = Files.getLastModifiedTime(file);
        credentials = now.equals(modified) ? credentials : Credentials.read(file);
        modified = now;
      } catch (IOException e) {
        WarningLog.warn("keeping the old credentials: " + e, null);
      }
    }
    return credentials;
  }
}
