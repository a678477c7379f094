package io.slicewatch.emitter.host;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;

/**
 * The folder of another process, which may belong to another user while this one runs as root. That
 * user can put a link in place of the folder or of any file at any time, so every file is reached
 * from the folder's descriptor, and no link is followed. Only the folder's parent is trusted.
 */
public record UntrustedFolder(Path path) {
  /** Returns the names of its entries. */
  public List<String> list() throws IOException {
    try (DirectoryStream<Path> folder = enter()) {
      List<String> names = new ArrayList<>();
      folder.forEach(entry -> names.add(String.valueOf(entry.getFileName())));
      return names;
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  /** Opens a plain file. It is opened for writing too, since then not even a pipe can block. */
  public FileChannel open(String name) throws IOException {
    Path file = path.resolve(name);
    BasicFileAttributes found =
        Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
    // Another user's file is there by a hard link, unless it is an empty one from create().
    if (!found.isRegularFile() || (found.size() > 0 && !isOwners(name))) {
      throw new IOException(file + " is not a plain file of its folder's owner");
    }
    return channel(name, READ);
  }

  /** Returns whether its files are in memory, and so are of this boot. */
  public boolean isInMemory() throws IOException {
    return Files.getFileStore(path).type().equals("tmpfs");
  }

  /** Returns whether an entry is no symbolic link, and belongs to the folder's owner. */
  private boolean isOwners(String name) throws IOException {
    Path file = path.resolve(name);
    return !Files.isSymbolicLink(file)
        && Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(path, NOFOLLOW_LINKS));
  }

  /** Reads the start of a plain file. */
  public byte[] read(String name, int mostBytes) throws IOException {
    try (FileChannel file = open(name)) {
      ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(file.size(), mostBytes));
      while (bytes.hasRemaining() && file.read(bytes) > 0) {
        // Each read moves the buffer's position.
      }
      return Arrays.copyOf(bytes.array(), bytes.position());
    }
  }

  /** Makes an empty file, unless something has that name. */
  public void create(String name) throws IOException {
    try {
      channel(name, CREATE_NEW).close();
    } catch (FileAlreadyExistsException made) {
      // Only the name matters.
    }
  }

  public void delete(String name) throws IOException {
    try (DirectoryStream<Path> folder = enter()) {
      if (folder instanceof SecureDirectoryStream<Path> secure) {
        secure.deleteFile(Path.of(name));
      } else {
        Files.delete(path.resolve(name));
      }
    } catch (NoSuchFileException gone) {
      // That is the aim.
    }
  }

  /** Deletes its files, and then the folder. */
  public void deleteAll() throws IOException {
    for (String name : list()) {
      delete(name);
    }
    Files.deleteIfExists(path);
  }

  private FileChannel channel(String name, OpenOption how) throws IOException {
    Set<OpenOption> options = Set.of(how, WRITE, NOFOLLOW_LINKS);
    try (DirectoryStream<Path> folder = enter()) {
      // Java has such streams on Linux, which is the only system where users share a spool folder.
      return folder instanceof SecureDirectoryStream<Path> secure
          ? (FileChannel) secure.newByteChannel(Path.of(name), options)
          : FileChannel.open(path.resolve(name), options);
    }
  }

  /**
   * Opens the folder, and makes sure that it is the one that has the name, and no link's target.
   */
  @SuppressWarnings("StreamResourceLeak") // The callers close it.
  private DirectoryStream<Path> enter() throws IOException {
    BasicFileAttributes named =
        Files.readAttributes(path, BasicFileAttributes.class, NOFOLLOW_LINKS);
    if (!named.isDirectory()) {
      throw new NotDirectoryException(path.toString());
    }
    // With the dot, a pipe that has just taken the folder's place fails and does not block.
    DirectoryStream<Path> folder = Files.newDirectoryStream(path.resolve("."));
    try {
      if (folder instanceof SecureDirectoryStream<Path> secure) {
        BasicFileAttributeView opened = secure.getFileAttributeView(BasicFileAttributeView.class);
        if (!named.fileKey().equals(opened.readAttributes().fileKey())) {
          throw new NotDirectoryException(path.toString());
        }
      }
      return folder;
    } catch (IOException e) {
      folder.close();
      throw e;
    }
  }
}
