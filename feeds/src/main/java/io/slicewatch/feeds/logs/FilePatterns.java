package io.slicewatch.feeds.logs;

import io.slicewatch.feeds.RareWarning;
import io.slicewatch.feeds.logs.LogLinks.Resolved;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemLoopException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the files that some patterns name, and what rotation has made of such files. A file may be
 * rotated before it was ever seen under its own name.
 */
final class FilePatterns {
  private static final Logger LOG = LoggerFactory.getLogger(FilePatterns.class);
  private static final Pattern GLOB = Pattern.compile("[*?\\[{\\\\]");

  /** Of several ways to one file, a user's link must not be the one that counts. */
  private static final Comparator<FoundFile> BEST_WAY_FIRST =
      Comparator.<FoundFile>comparingInt(file -> file.linkOwners().size())
          .thenComparing(file -> !file.isMatched());

  /** One name of a pattern. */
  private record Step(String text, boolean isGlob, PathMatcher matcher) {
    static Step of(Path name) {
      String text = name.toString();
      return new Step(
          text, GLOB.matcher(text).find(), FileSystems.getDefault().getPathMatcher("glob:" + text));
    }

    /** Java has no path for the character that stands for bytes outside the locale's encoding. */
    boolean matches(String name) {
      return matcher.matches(Path.of(name.replace('\uFFFD', '?')));
    }
  }

  /**
   * What was there at about one moment.
   *
   * @param files by their inodes
   * @param archives the compressed files, which are not read
   * @param folders those that were searched for a pattern's name, or for a glob, each with the
   *     names that a log may have there
   * @param blocked the folders and links that could not be read, with the reasons
   */
  record Listing(
      Map<String, FoundFile> files,
      List<FoundFile> archives,
      Map<Path, Predicate<String>> folders,
      Map<Path, IOException> blocked) {}

  private final List<List<Step>> patterns = new ArrayList<>();
  private final RareWarning loops = new RareWarning(LOG);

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

  Listing list() {
    Listing listing =
        new Listing(new LinkedHashMap<>(), new ArrayList<>(), new HashMap<>(), new HashMap<>());
    Map<Resolved, Set<String>> targets = new LinkedHashMap<>();
    patterns.forEach(steps -> walk(Resolved.ROOT, steps, targets, listing));
    // A link's target is rotated where it lies, and may be missing for a moment.
    targets.forEach((folder, names) -> {
      listing.folders.computeIfPresent(
          folder.path(), (_, isLog) -> isLog.or(name -> isLog(name, names::contains)));
      try {
        for (Path entry : entriesOf(folder.path())) {
          add(entry, folder.owners(), names::contains, listing);
        }
      } catch (IOException e) {
        listing.blocked.put(folder.path(), e);
      }
    });
    return listing;
  }

  private void walk(
      Resolved folder, List<Step> steps, Map<Resolved, Set<String>> targets, Listing listing) {
    Step step = steps.getFirst();
    boolean isLast = steps.size() == 1;
    boolean isSearched = step.isGlob || isLast;
    if (isSearched) {
      listing.folders.merge(
          folder.path(), name -> isLast && isLog(name, step::matches), Predicate::or);
    }
    try {
      for (Path entry :
          isSearched ? entriesOf(folder.path()) : List.of(folder.path().resolve(step.text))) {
        boolean isLeaf = isLast && add(entry, folder.owners(), step::matches, listing);
        Resolved inner =
            !isLeaf && step.matches(entry.getFileName().toString()) ? resolve(folder, entry) : null;
        if (inner != null && !isLast) {
          walk(inner, steps.subList(1, steps.size()), targets, listing);
        } else if (inner != null
            && !inner.path().equals(entry)
            && inner.path().getParent() != null) {
          targets
              .computeIfAbsent(
                  new Resolved(inner.path().getParent(), inner.owners()), _ -> new HashSet<>())
              .add(inner.path().getFileName().toString());
        }
      }
    } catch (IOException e) {
      listing.blocked.put(folder.path(), e);
    }
  }

  /** Null for a link that leads nowhere. */
  private @Nullable Resolved resolve(Resolved folder, Path entry) throws IOException {
    try {
      return LogLinks.resolve(folder, entry.getFileName());
    } catch (FileSystemLoopException loop) {
      loops.warn(entry + " is passed over, since its links go round in a circle");
      return null;
    } catch (NoSuchFileException removed) {
      return null;
    }
  }

  /** Adds an entry if it is a file with one of the names, or a rotation of one, and tells so. */
  private static boolean add(
      Path entry, Set<Integer> linkOwners, Predicate<String> names, Listing listing)
      throws IOException {
    String name = entry.getFileName().toString();
    String plain = LogNames.unpacked(name);
    FoundFile file = isLog(name, names) ? FoundFile.at(entry, names.test(plain), linkOwners) : null;
    if (file != null && plain.equals(name)) {
      listing.files.merge(file.id().inode(), file, BinaryOperator.minBy(BEST_WAY_FIRST));
    } else if (file != null) {
      listing.archives.add(file);
    }
    return file != null;
  }

  private static boolean isLog(String name, Predicate<String> names) {
    return names.test(LogNames.unpacked(name)) || names.test(LogNames.familyOf(name));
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
