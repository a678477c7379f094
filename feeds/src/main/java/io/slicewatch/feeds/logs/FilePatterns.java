package io.slicewatch.feeds.logs;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Lists the files that some patterns name, and what rotation has made of such files. A file may be
 * rotated before it was ever seen under its own name.
 */
final class FilePatterns {
  /** What rotation adds to a name: at its end, or as a date or a number before its extension. */
  private static final Pattern ROTATION =
      Pattern.compile("[._-]\\d[-\\d._T:]*$|(?:[._-]20\\d\\d[-\\d._T:]*|\\.\\d+)(?=\\.[A-Za-z]+$)");

  private static final Pattern COMPRESSED =
      Pattern.compile("(.*)\\.(gz|zip|zst|xz|bz2|lz4)(\\.tmp)?");
  private static final Pattern GLOB = Pattern.compile("[*?\\[{\\\\]");

  /** One name of a pattern. */
  private record Step(String text, boolean isGlob, PathMatcher matcher) {
    static Step of(Path name) {
      String text = name.toString();
      return new Step(
          text, GLOB.matcher(text).find(), FileSystems.getDefault().getPathMatcher("glob:" + text));
    }
  }

  private final List<List<Step>> patterns = new ArrayList<>();

  /**
   * Takes absolute paths.
   *
   * @throws IllegalArgumentException if one is malformed
   */
  FilePatterns(List<String> texts) {
    for (String text : texts) {
      List<Step> steps = new ArrayList<>();
      Path.of(text).forEach(name -> steps.add(Step.of(name)));
      if (text.contains("**") || steps.isEmpty() || Files.isDirectory(Path.of(text))) {
        throw new IllegalArgumentException(
            text
                + " must name files, with one * for each level of folders, as in /var/log/*/*.log");
      }
      patterns.add(steps);
    }
  }

  /**
   * By their IDs.
   *
   * @throws IOException if a folder cannot be read, so that the list would not be whole
   */
  Map<String, FoundFile> list() throws IOException {
    Map<String, FoundFile> found = new LinkedHashMap<>();
    for (List<Step> steps : patterns) {
      List<Path> folders = List.of(Path.of("/"));
      for (Step step : steps.subList(0, steps.size() - 1)) {
        folders = inside(folders, step);
      }
      for (Path folder : folders) {
        addFiles(folder, steps.getLast().matcher::matches, found);
      }
    }
    return found;
  }

  private static List<Path> inside(List<Path> folders, Step step) throws IOException {
    List<Path> inner = new ArrayList<>();
    for (Path folder : folders) {
      if (step.isGlob) {
        entriesOf(folder).stream()
            .filter(entry -> step.matcher.matches(entry.getFileName()))
            .forEach(inner::add);
      } else {
        inner.add(folder.resolve(step.text));
      }
    }
    return inner;
  }

  private static void addFiles(Path folder, Predicate<Path> names, Map<String, FoundFile> found)
      throws IOException {
    Map<Path, List<Path>> targetsByFolder = new HashMap<>();
    for (Path entry : entriesOf(folder)) {
      if (add(entry, names, found) && Files.isSymbolicLink(entry)) {
        try {
          Path target = entry.toRealPath();
          targetsByFolder
              .computeIfAbsent(target.getParent(), _ -> new ArrayList<>())
              .add(target.getFileName());
        } catch (NoSuchFileException rotated) {
          // The next listing finds what has become of it.
        }
      }
    }
    // A link's target is rotated where it lies.
    for (Map.Entry<Path, List<Path>> targets : targetsByFolder.entrySet()) {
      for (Path entry : entriesOf(targets.getKey())) {
        add(entry, targets.getValue()::contains, found);
      }
    }
  }

  /** Tells whether an entry is a file that has one of the names itself. */
  private static boolean add(Path entry, Predicate<Path> names, Map<String, FoundFile> found)
      throws IOException {
    String name = entry.getFileName().toString();
    boolean isMatched = names.test(entry.getFileName());
    boolean isWanted = isMatched || names.test(Path.of(ROTATION.matcher(name).replaceFirst("")));
    FoundFile file =
        isWanted && !COMPRESSED.matcher(name).matches() ? FoundFile.at(entry, isMatched) : null;
    if (file != null) {
      found.merge(file.id(), file, (first, other) -> first.isMatched() ? first : other);
    }
    return file != null && isMatched;
  }

  /**
   * Whether one of a file's rotated ones was made and written after the file itself was made. A
   * renamed one is older than its successor, so this one is a copy.
   *
   * @param withCompressed whether to count those too, though a renamed file may have become one
   */
  static boolean hasBeenCopied(Path file, boolean withCompressed) throws IOException {
    Path target = file.toRealPath();
    FileTime made = Files.readAttributes(target, BasicFileAttributes.class).creationTime();
    for (Path entry : entriesOf(requireNonNull(target.getParent()))) {
      String name = entry.getFileName().toString();
      String plain = withCompressed ? COMPRESSED.matcher(name).replaceFirst("$1") : name;
      if (ROTATION.matcher(plain).replaceFirst("").equals(target.getFileName().toString())) {
        BasicFileAttributes copy = Files.readAttributes(entry, BasicFileAttributes.class);
        if (!entry.equals(target)
            && copy.creationTime().compareTo(made) > 0
            && copy.lastModifiedTime().compareTo(made) > 0) {
          return true;
        }
      }
    }
    return false;
  }

  /** In order of name. It is empty if there is no such folder. */
  static List<Path> entriesOf(Path folder) throws IOException {
    List<Path> entries = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(folder)) {
      stream.forEach(entries::add);
    } catch (NoSuchFileException | NotDirectoryException none) {
      return List.of();
    } catch (DirectoryIteratorException e) {
      throw new IOException(folder + " cannot be listed", e);
    }
    entries.sort(null);
    return entries;
  }
}
