package io.slicewatch.feeds.logs;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.slicewatch.feeds.PathText;
import io.slicewatch.feeds.RareWarning;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists the files and holds on to each, so that none can go before it has been read. It knows no
 * offsets and needs no cluster, so it goes on while a batch waits, and outlives one that fails.
 */
final class WatchedFiles implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WatchedFiles.class);

  /** With a longer pause between two looks, a file may have come and gone unseen. */
  private static final long UNWATCHED_NS = SECONDS.toNanos(2);

  /** One reason is enough for a gap. The others are only for the agent's log. */
  private static final int MOST_REASONS = 20;

  // Deleted logs that nothing has replaced are held for a quiet writer while that costs no more.
  private static final long SPARED_NS = HOURS.toNanos(1);
  private static final long MOST_SPARED_BYTES = 64 << 20;
  private static final int MOST_SPARED = 64;

  /** A file, its place as {@link PathText}, and the family that it was first seen in. */
  record Sighting(FileId id, String place, String family) {
    Sighting(FileId id, String place) {
      this(id, place, LogNames.familyOf(place));
    }
  }

  /**
   * What has been seen that the cluster's marks do not have. It is saved for a successor.
   *
   * @param folders those that were searched, by their {@link PathText}
   * @param blocked the folders that could not be read, as {@link PathText}
   * @param losses why lines may have been missed
   */
  record Seen(
      List<Sighting> files,
      Map<String, FolderStamp> folders,
      Set<String> blocked,
      List<String> losses) {
    static final Seen NOTHING = new Seen(List.of(), Map.of(), Set.of(), List.of());
  }

  private final FilePatterns patterns;

  /** A pattern may lead through it, and it changes after each look. */
  private final Path stateFolder;

  private final Supplier<DeletedFiles> searchOfProcesses;
  private final LongSupplier nanoTime;
  private final Map<String, WatchedFile> files = new LinkedHashMap<>();
  private final RareWarning unreadable = new RareWarning(LOG);
  private final RareWarning forbidden = new RareWarning(LOG);
  private final RareWarning unwatchable = new RareWarning(LOG);

  final ReleasedFiles released = new ReleasedFiles(this::lose);

  /** The files with no mark that a predecessor saw, or that have got away. */
  private final List<Sighting> unmarked;

  private final Set<String> newLosses = new LinkedHashSet<>();
  private final Set<String> sentLosses = new LinkedHashSet<>();
  private Map<String, FolderStamp> folders;
  private Set<String> blocked;
  private Map<String, Long> forbiddenSizes = Map.of();
  private List<FoundFile> archives = List.of();
  private long lookedNanos;
  private boolean isWhole;

  /** Null until it is needed after the last look. */
  private @Nullable DeletedFiles deleted;

  WatchedFiles(
      FilePatterns patterns,
      Path stateFolder,
      Supplier<DeletedFiles> searchOfProcesses,
      Seen before,
      LongSupplier nanoTime) {
    this.patterns = patterns;
    this.stateFolder = stateFolder;
    this.searchOfProcesses = searchOfProcesses;
    this.nanoTime = nanoTime;
    this.unmarked = new ArrayList<>(before.files);
    this.folders = before.folders;
    this.blocked = before.blocked;
    newLosses.addAll(before.losses);
  }

  /** Finds what has become of the files, and which are new. */
  void look() throws IOException {
    long nowNanos = nanoTime.getAsLong();
    boolean wasUnwatched = nowNanos - lookedNanos > UNWATCHED_NS;
    lookedNanos = nowNanos;
    deleted = null;
    released.look();
    FilePatterns.Listing listing = patterns.list();
    archives = listing.archives();
    noteBlocked(listing.blocked());
    stamp(listing.folders(), wasUnwatched);
    Map<WatchedFile, Long> sizes = new LinkedHashMap<>();
    for (WatchedFile file : List.copyOf(files.values())) {
      sizes.put(file, file.size);
      FoundFile found = listing.files().get(file.id.inode());
      if (found != null && (file.isHeld() || found.id().mayBe(file.id))) {
        file.listedAs(found, nowNanos);
      } else {
        trace(file, wasUnwatched, nowNanos);
      }
    }
    listing
        .files()
        .forEach(
            (inode, found) -> files.computeIfAbsent(inode, _ -> new WatchedFile(found, nowNanos)));
    tellRotated();
    tellUnreplaced(nowNanos);
    hold(nowNanos);
    sizes.forEach((file, size) -> {
      if (file.size < size) {
        lose(file.path() + " has been truncated or rewritten");
      }
    });
  }

  private void noteBlocked(Map<Path, IOException> now) {
    Set<String> places = new TreeSet<>();
    now.forEach((folder, why) -> {
      unreadable.warn("rules wait, since the log files cannot be listed: " + why);
      places.add(PathText.of(folder));
    });
    for (String place : blocked) {
      Path folder = PathText.toPath(place);
      if (Files.notExists(folder)) {
        lose(folder + " was removed before it could be read");
      }
    }
    blocked = places;
    isWhole = places.isEmpty();
  }

  private void stamp(Map<Path, Predicate<String>> searched, boolean wasUnwatched) {
    Map<String, FolderStamp> stamps = new HashMap<>();
    searched.forEach((folder, isLog) -> {
      String place = PathText.of(folder);
      FolderStamp last = folders.get(place);
      FolderStamp now = FolderStamp.of(folder, isLog, last);
      if (now != null && !folder.equals(stateFolder)) {
        stamps.put(place, now);
        if (wasUnwatched
            && last != null
            && now.showsAVisitSince(last)
            && !hasLostLogsBelow(folder)) {
          lose(folder + " has changed unwatched, so a log may have come and gone there");
        }
      }
    });
    folders = stamps;
  }

  /** Whether a folder in it has gone that had logs. Their own marks say whether that is a gap. */
  private boolean hasLostLogsBelow(Path folder) {
    return folders.entrySet().stream()
        .filter(each -> each.getValue().hasLogs())
        .map(each -> PathText.toPath(each.getKey()))
        .filter(inner -> inner.startsWith(folder) && !inner.equals(folder))
        .anyMatch(inner -> Files.notExists(folder.resolve(inner.getName(folder.getNameCount()))));
  }

  private void trace(WatchedFile file, boolean wasUnwatched, long nowNanos) throws IOException {
    Path before = file.path();
    boolean wasExpected = file.isListed && !file.hasEnded(nowNanos);
    try {
      if (!file.trace(nowNanos)) {
        forget(file);
      } else if (wasUnwatched && wasExpected && Files.exists(before)) {
        lose(before + " was rotated out of sight unwatched, and others may have been too");
      }
    } catch (IOException outOfReach) {
      // Its mark says whether that is a loss.
      forget(file);
    }
  }

  /** Numbers alone do not tell, since {@code worker.1.log} may be written beside its neighbours. */
  private void tellRotated() {
    Map<String, Long> newestNs = new HashMap<>();
    Set<String> places = new TreeSet<>();
    for (WatchedFile file : files.values()) {
      if (file.isListed) {
        newestNs.merge(file.family(), file.modifiedNs, Math::max);
        places.add(file.place());
      }
    }
    for (WatchedFile file : files.values()) {
      file.isRotated =
          !file.isMatched
              || (!file.place().equals(file.family())
                  && (places.contains(file.family())
                      || (LogNames.isDated(file.place())
                          && file.modifiedNs < newestNs.getOrDefault(file.family(), 0L))));
    }
  }

  /** A service that has not written to its new log may not have left the old one. */
  private void tellUnreplaced(long nowNanos) {
    Set<String> empty = new HashSet<>();
    Set<String> listed = new HashSet<>();
    Map<String, Long> writtenNs = new HashMap<>();
    for (WatchedFile file : files.values()) {
      if (file.isListed) {
        listed.add(file.place());
      }
      if (file.size > 0) {
        writtenNs.merge(file.family(), file.modifiedNs, Math::max);
      } else if (file.isListed) {
        empty.add(file.place());
      }
    }
    long room = MOST_SPARED_BYTES;
    for (WatchedFile file : files.values()) {
      boolean isLast = file.modifiedNs >= writtenNs.getOrDefault(file.family(), 0L);
      long cost = Math.max(file.size, MOST_SPARED_BYTES / MOST_SPARED);
      boolean isSpared =
          isLast
              && file.isDeleted
              && !listed.contains(file.family())
              && cost <= room
              && nowNanos - file.changedNanos < SPARED_NS;
      room -= isSpared ? cost : 0;
      file.awaitsSuccessor = isSpared || (isLast && empty.contains(file.family()));
    }
  }

  private void hold(long nowNanos) {
    Map<String, Long> sizes = new HashMap<>();
    for (WatchedFile file : List.copyOf(files.values())) {
      try {
        file.hold(nowNanos);
      } catch (WatchedFile.Forbidden link) {
        String why = file.path() + " is not read, since the user whose link leads to it may not";
        forbidden.warn(why);
        if (file.size > forbiddenSizes.getOrDefault(file.id.inode(), 0L)) {
          lose(why);
        }
        sizes.put(file.id.inode(), file.size);
        files.remove(file.id.inode());
      } catch (IOException e) {
        // Whoever reads it finds the same, and waits.
      }
    }
    forbiddenSizes = sizes;
  }

  @Nullable WatchedFile get(FileId id) {
    WatchedFile known = files.get(id.inode());
    return known != null && known.id.mayBe(id) ? known : null;
  }

  /**
   * Finds a file that was seen before: in the listing, where it was, or under any name beside that.
   *
   * @param proof what a file that the patterns do not give must have, to be taken for it
   */
  @Nullable WatchedFile find(Sighting sought, List<HashedBytes> proof) throws IOException {
    if (files.containsKey(sought.id.inode())) {
      return get(sought.id);
    }
    Path path = PathText.toPath(sought.place);
    for (Path entry : FilePatterns.entriesOf(requireNonNull(path.getParent()))) {
      FoundFile found = FoundFile.at(entry, false, Set.of());
      if (found != null
          && found.id().mayBe(sought.id)
          && (sought.id.bornNs() != null || !proof.isEmpty())) {
        return adopt(new WatchedFile(found, nanoTime.getAsLong()), path, proof);
      }
    }
    return null;
  }

  /** Finds a file that was deleted unwatched, among those that processes still have open. */
  @Nullable WatchedFile findDeleted(Sighting sought, List<HashedBytes> proof) {
    boolean isToldByBirth = sought.id.bornNs() != null;
    if (files.containsKey(sought.id.inode()) || (!isToldByBirth && proof.isEmpty())) {
      return null;
    }
    for (Path descriptor : deleted().descriptors().getOrDefault(sought.id.inode(), List.of())) {
      try {
        WatchedFile file = WatchedFile.behind(descriptor, sought.id, nanoTime.getAsLong());
        if (file != null
            && adopt(file, PathText.toPath(sought.place), isToldByBirth ? List.of() : proof)
                != null) {
          var _ = file.trace(nanoTime.getAsLong());
          return file;
        }
      } catch (IOException closed) {
        // Another descriptor may lead to it.
      }
    }
    return null;
  }

  /** Whether a deleted file that was not found may be open in some process all the same. */
  boolean mayBeOpenUnseen(FileId id) {
    return !deleted().isWhole() || deleted().descriptors().containsKey(id.inode());
  }

  private DeletedFiles deleted() {
    deleted = deleted != null ? deleted : searchOfProcesses.get();
    return deleted;
  }

  private @Nullable WatchedFile adopt(WatchedFile file, Path before, List<HashedBytes> proof)
      throws IOException {
    file.isListed = false;
    boolean fits = false;
    try {
      fits = file.has(proof);
    } catch (NoSuchFileException moved) {
      return null;
    } finally {
      if (!fits) {
        file.close();
      }
    }
    if (!fits) {
      return null;
    }
    files.put(file.id.inode(), file);
    if (!file.path().equals(before)) {
      file.changedNanos = nanoTime.getAsLong();
      lose(
          "%s is now %s, which no pattern names, so other files may have been missed"
              .formatted(before, file.path().getFileName()));
    }
    return file;
  }

  /** Lets go of a deleted file that has been read to its end, unless its writes would go unseen. */
  boolean release(WatchedFile file) throws IOException {
    try {
      if (file.hasUnknownWriters()) {
        released.add(file);
      }
    } catch (IOException e) {
      unwatchable.warn("the deleted " + file.path() + " stays open, since " + e.getMessage());
      return false;
    }
    forget(file);
    released.look();
    return true;
  }

  void forget(WatchedFile file) throws IOException {
    files.remove(file.id.inode());
    if (!file.isMarked && !file.hasEnded(nanoTime.getAsLong())) {
      unmarked.add(file.sighting());
    }
    file.close();
  }

  Collection<WatchedFile> all() {
    return files.values();
  }

  List<FoundFile> archives() {
    return archives;
  }

  /** The caller must find each of these, or make a gap, before it calls {@link #taken}. */
  List<Sighting> unmarked() {
    return List.copyOf(unmarked);
  }

  /** Whether the last look could list every folder. */
  boolean isWhole() {
    return isWhole;
  }

  /** Notes why lines may have been missed, since the last promise. */
  void lose(String why) {
    if (newLosses.size() < MOST_REASONS && newLosses.add(why)) {
      LOG.warn("there is a gap, since {}", why.replaceAll("\\p{Cc}+", " "));
    }
  }

  /** Tells whether the batch that is being made must have a gap. */
  boolean sendLosses() {
    released.send();
    sentLosses.addAll(newLosses);
    newLosses.clear();
    return !sentLosses.isEmpty();
  }

  /** Notes that the cluster has taken that batch, which accounts for some sightings. */
  void taken(List<Sighting> accountedFor) {
    released.taken();
    sentLosses.clear();
    unmarked.removeAll(accountedFor);
  }

  Seen seen() {
    Set<Sighting> sightings = new LinkedHashSet<>(unmarked);
    long nowNanos = nanoTime.getAsLong();
    for (WatchedFile file : files.values()) {
      if (!file.isMarked && (file.isHeld() || !file.hasEnded(nowNanos))) {
        sightings.add(file.sighting());
      }
    }
    Set<String> losses = new LinkedHashSet<>(sentLosses);
    losses.addAll(newLosses);
    return new Seen(List.copyOf(sightings), folders, blocked, List.copyOf(losses));
  }

  @Override
  public void close() throws IOException {
    released.close();
    for (WatchedFile file : files.values()) {
      file.close();
    }
  }
}
