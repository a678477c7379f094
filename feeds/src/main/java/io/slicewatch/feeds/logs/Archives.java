package io.slicewatch.feeds.logs;

import io.slicewatch.feeds.PathText;
import io.slicewatch.feeds.logs.FileMark.Trait;
import io.slicewatch.feeds.logs.WatchedFiles.Sighting;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The compressed files. Each new one must have been made of a file that was followed. Otherwise it
 * is the only trace of one that came and went unseen.
 */
final class Archives {
  /** A listing can miss a file that is renamed meanwhile, so those before it count too. */
  private static final int EARLIER_LISTINGS = 3;

  private final Deque<List<Sighting>> earlier = new ArrayDeque<>();

  /** Null until the first listing, if the marks had none. */
  private @Nullable List<Sighting> known;

  Archives(@Nullable List<Sighting> known) {
    this.known = known;
  }

  static List<Sighting> sightingsOf(List<FoundFile> archives) {
    return archives.stream()
        .map(each -> new Sighting(each.id(), PathText.of(each.path())))
        .toList();
  }

  @Nullable List<Sighting> known() {
    return known;
  }

  /** Whether a file has the name that one of them would get by being unpacked. */
  boolean unpackTo(String place) {
    return known != null
        && known.stream().anyMatch(each -> LogNames.unpacked(each.place()).equals(place));
  }

  /**
   * Takes a new listing.
   *
   * @param sources the files that are followed, and those that were until this listing
   */
  void account(List<FoundFile> listed, List<LogFile> sources, Consumer<String> lose) {
    List<Sighting> now = sightingsOf(listed);
    if (known != null && !now.equals(known)) {
      Map<String, FileId> before = new HashMap<>();
      earlier.forEach(all -> all.forEach(each -> before.put(each.id().inode(), each.id())));
      known.forEach(each -> before.put(each.id().inode(), each.id()));
      List<FoundFile> unexplained = new ArrayList<>();
      for (FoundFile archive : listed) {
        FileId same = before.get(archive.id().inode());
        if ((same == null || !same.mayBe(archive.id())) && !claim(archive, sources, true)) {
          unexplained.add(archive);
        }
      }
      unexplained.stream()
          .filter(archive -> !claim(archive, sources, false))
          .forEach(archive -> lose.accept(archive.path() + " may have lines that were not read"));
    }
    earlier.add(known == null ? List.of() : known);
    if (earlier.size() > EARLIER_LISTINGS) {
      earlier.remove();
    }
    known = now;
  }

  /**
   * Finds what an archive was made of, and tells whether there is such a file. That is no younger,
   * and has its name or its time, or else has just gone while it was in use, or has the name that
   * Logback gives it meanwhile.
   */
  private static boolean claim(FoundFile archive, List<LogFile> sources, boolean isExact) {
    String name = LogNames.unpacked(PathText.of(archive.path()));
    String family = LogNames.familyOf(name);
    Optional<LogFile> source =
        sources.stream()
            .filter(file -> !file.is(Trait.ARCHIVED) && file.families.contains(family))
            .filter(file -> !file.id.isYoungerThan(archive.id()))
            .filter(file -> {
              WatchedFile watched = file.watched;
              return isExact
                  ? file.place.equals(name)
                      || ((watched == null || !watched.isListed)
                          && archive.modifiedNs()
                              == (watched == null ? file.modifiedNs : watched.modifiedNs))
                  : !file.is(Trait.FINISHED)
                      && (watched == null || watched.isDeleted || file.place.endsWith(".tmp"));
            })
            // A name may have been that of several in turn.
            .reduce((one, other) -> other.id.isYoungerThan(one.id) ? other : one);
    source.ifPresent(file -> file.set(Trait.ARCHIVED, true));
    return source.isPresent();
  }
}
