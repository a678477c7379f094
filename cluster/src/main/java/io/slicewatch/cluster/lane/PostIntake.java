package io.slicewatch.cluster.lane;

import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.Hashing;
import io.slicewatch.cluster.clock.ClusterClock;
import io.slicewatch.engine.Sources;
import io.slicewatch.wire.DropReason;
import io.slicewatch.wire.Protocol;
import io.slicewatch.wire.Tag;
import io.slicewatch.wire.Tags;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Takes {@link Post}s into a lane, by playing the part of their sources' emitters.
 *
 * <p>One of the {@link PostedSources} has the numbers of a whole post, however many sources its
 * events name. It is that of the first part.
 */
final class PostIntake {
  /** Stands for the host of a source whose host is not known. */
  static final String HOST = "http";

  /** Undeclared names are awaited, in case a rule comes to use them, up to this many types. */
  static final int MAX_AWAITED_NAMES = 256;

  /** An answer waits out the nodes' clock errors, up to this much of each. */
  private static final long MAX_AWAITED_ERROR_NS = 100_000_000;

  /** A later repeat is no retry, but such as a file that is sent again. */
  private static final long LONGEST_TIMEOUT_NS = 120_000_000_000L;

  private final EntryDraft draft;
  private final ClusterClock clock;
  private final SourceWatch watch;
  private final PostedSources sources;
  private final FrameIntake intake;
  private final PostedTypes postedTypes;
  private final PostTrouble trouble;
  private final PostWatermark watermark;
  private final RefusedPosts refusedPosts;
  private final Relays relays;

  PostIntake(
      EntryDraft draft,
      ClusterClock clock,
      PostedSources sources,
      SourceWatch watch,
      FrameIntake intake,
      PostedTypes postedTypes,
      PostTrouble trouble,
      PostWatermark watermark,
      RefusedPosts refusedPosts) {
    this.draft = draft;
    this.clock = clock;
    this.watch = watch;
    this.sources = sources;
    this.intake = intake;
    this.postedTypes = postedTypes;
    this.trouble = trouble;
    this.watermark = watermark;
    this.refusedPosts = refusedPosts;
    this.relays = new Relays(draft, sources, intake);
  }

  Relays relays() {
    return relays;
  }

  /**
   * Gives the answer, which must wait for the next commit.
   *
   * @param refused whether its node has refused it, so that it is only to become a gap
   * @param mayBeLate what {@link OvertakingCheck} says of it
   */
  LaneMessage take(Post sent, Poster poster, boolean refused, boolean mayBeLate, long admittedNs) {
    if (refused && sent.size() == 0 && !poster.waitedLong()) {
      return new Post.Noted();
    }
    long nowNs = clock.nowNs();
    // A clock that may be behind, as after a suspension, cannot tell yet what is from the future.
    long aheadNs = nowNs + Protocol.MAX_AHEAD_NS;
    boolean isUnsure = !refused && sent.hasTimeIn(aheadNs, aheadNs + clock.errorNs());
    long horizonNs = isUnsure ? 0 : admittedNs;
    if (sent.relay() != null) {
      return relays.take(sent, sent.relay(), nowNs, horizonNs);
    }
    Post post = sent.with(sent.parts().stream().map(this::identify).toList(), sent.arrival());
    Source client = sources.recallClient(post, poster);
    if (refused && post.size() == 0) {
      noteRefusedWait(post, poster, client);
      return new Post.Noted();
    }
    LaneMessage answer = refused ? new Post.Noted() : objectionTo(post, nowNs, horizonNs);
    if (answer == null) {
      return accept(post, poster, mayBeLate, nowNs);
    }
    Source holding = holderOf(post);
    // The horizon may be waiting for this very source, so its promise stands for the post's time.
    long dueNs = holding == null ? nowNs : Math.min(nowNs, holding.promiseNs + 1);
    if (!(answer instanceof Post.Busy) && dueNs <= horizonNs) {
      boolean skips =
          answer instanceof Post.Conflict conflict
              && conflict.cause() == Post.Conflict.Cause.OUT_OF_SEQUENCE;
      Post.Part first = post.parts().getFirst();
      if (skips && find(first) == null && sources.objectionTo(first, nowNs) == null) {
        sources.enrol(first.numbered(first.incarnation(), 0), nowNs);
      }
      Source skipping = skips ? find(first) : null;
      if (skipping != null && skipping.declarations.names.isEmpty()) {
        sources.gather(skipping, post);
      }
      noteRefusedWait(post, poster, client);
      refusedPosts.add(poster.backdate(post), skipping, nowNs);
      if (post.arrival() != null) {
        trouble.postArrived(post, post.arrival().latestNs());
      }
      return answer;
    }
    if (holding != null && !(answer instanceof Post.Busy)) {
      watch.heldBack(holding);
    }
    if (post.arrival() != null) {
      postedTypes.add(awaited(post, newTypes(post)));
    }
    return answer instanceof Post.Busy ? answer : backpressure();
  }

  /** A numbered client's other events may be queued behind a post, even one that is refused. */
  private void noteRefusedWait(Post post, Poster poster, @Nullable Source client) {
    Post.Arrival arrival = post.arrival();
    if (arrival != null && isNumbered(post)) {
      noteWait(post, poster, client, arrival.earliestNs() - arrival.errorNs() - poster.waitedNs());
    }
  }

  /** Makes a gap of a long wait that a post states, or that an earlier one of its client did. */
  private void noteWait(Post post, Poster poster, @Nullable Source client, long sinceNs) {
    long incarnation = post.parts().getFirst().incarnation();
    if (isNumbered(post)) {
      List<String> known = client == null ? List.of() : client.declarations.names;
      trouble.clientAdds(
          incarnation, post.typeNames().stream().filter(type -> !known.contains(type)).toList());
    }
    if (poster.waitedLong()) {
      trouble.clientWasHeld(typesOfClient(post, client), sinceNs, sinceNs, clock.nowNs());
      if (isNumbered(post)) {
        trouble.clientHasBacklog(incarnation, sinceNs);
      }
    }
  }

  private static boolean isNumbered(Post post) {
    return post.parts().getFirst().numbering() == Post.Numbering.CLIENT;
  }

  /**
   * Makes a gap of a post whose node has long given it up, or has died. A link that heals may still
   * bring it. Its client had no 200, and taking it now would put all the time since in doubt.
   */
  boolean dropIfAbandoned(Post post) {
    Post.Arrival arrival = post.arrival();
    long patienceNs = PostDesk.PATIENCE.toNanos();
    // A post that is read again after a change of rules gets its node's patience anew.
    if (arrival == null || clock.nowNs() - arrival.readNs() - arrival.errorNs() < 4 * patienceNs) {
      return false;
    }
    postedTypes.add(awaited(post, newTypes(post)));
    trouble.keptOut(
        new KeptOut(arrival.earliestNs() - arrival.errorNs(), arrival.readNs() + patienceNs));
    return true;
  }

  /** A post's source, if rules are waiting for its own times. */
  private @Nullable Source holderOf(Post post) {
    Post.Part first = post.parts().getFirst();
    Source known = first.ownTimes() == null ? null : find(first);
    return known != null && known.phase == Note.Phase.WATCHED ? known : null;
  }

  /**
   * Equal incarnations never race, so two clients that chose the same text must get different ones.
   * A source that was opened under the text's hash alone, by version 0.1.0, keeps that.
   */
  private Post.Part identify(Post.Part part) {
    if (part.numbering() != Post.Numbering.CLIENT
        || find(part) != null
        || draft.state().receipts().hasForgotten(PostedSources.info(part))) {
      return part;
    }
    long incarnation =
        Hashing.komihash5_0().hashLongLongToLong(part.incarnation(), Post.hash(part.source()));
    return part.numbered(incarnation, part.firstSequence());
  }

  private @Nullable LaneMessage objectionTo(Post post, long nowNs, long horizonNs) {
    Post.Part part = post.parts().getFirst();
    Source known = sources.recall(post, part);
    Post.Conflict.Cause conflict = conflictOf(part, known);
    if (conflict != null) {
      return new Post.Conflict(conflict, known == null ? 0 : known.nextSequence);
    }
    Post.Busy full = known == null ? sources.objectionTo(part, nowNs) : null;
    long earliestNs = PostedSources.earliestNs(part, repeats(part, known), nowNs);
    if (full == null
        && repeats(part, known) < part.lines().size()
        && Math.min(earliestNs, nowNs) > horizonNs) {
      if (part.ownTimes() != null) {
        sources.holdBack(post, part, earliestNs - 1, nowNs);
      }
      return backpressure();
    }
    return full;
  }

  static Post.Busy backpressure() {
    return new Post.Busy("the cluster is behind, and applies backpressure");
  }

  private Post.Conflict.@Nullable Cause conflictOf(Post.Part part, @Nullable Source known) {
    long first = part.firstSequence();
    if (part.numbering() == Post.Numbering.NODE) {
      return null;
    } else if (known == null) {
      Receipts receipts = draft.state().receipts();
      boolean continues = part.numbering() == Post.Numbering.CLIENT && first > 0;
      if (receipts.hasForgotten(PostedSources.info(part)) || (continues && receipts.hasDropped())) {
        return Post.Conflict.Cause.FORGOTTEN;
      }
      return continues ? Post.Conflict.Cause.OUT_OF_SEQUENCE : null;
    } else if (part.numbering() != Post.Numbering.CLIENT) {
      boolean isSameBody = first + part.records() == known.nextSequence;
      return isSameBody ? null : Post.Conflict.Cause.KEY_REUSED;
    } else if (first < known.firstSequence && !part.lines().isEmpty()) {
      return Post.Conflict.Cause.FORGOTTEN;
    }
    return first > known.nextSequence ? Post.Conflict.Cause.OUT_OF_SEQUENCE : null;
  }

  private Post.Taken accept(Post post, Poster poster, boolean mayBeLate, long nowNs) {
    Post.Part first = post.parts().getFirst();
    Source known = find(first);
    int repeats = repeats(first, known);
    int repeated =
        repeats > 0 && first.numbering() != Post.Numbering.CLIENT
            ? post.records()
            : first.recordsOf(repeats);
    boolean hadRefusals = known != null && known.refused > 0;
    Map<Integer, DropReason> before =
        hadRefusals && repeats > 0
            ? draft.state().recentRefusals().find(first, repeated)
            : Map.of();
    boolean doubtful = before == null;
    SortedMap<Integer, DropReason> refused =
        new TreeMap<>(Objects.requireNonNullElse(before, Map.of()));
    if (first.ownTimes() != null) {
      refused.putAll(acceptOwnTimes(post, known, nowNs));
      remember(first, repeats, doubtful, refused);
      return new Post.Taken(repeated, doubtful, refused, tagOf(first, nowNs), 0);
    }
    Set<String> types = newTypes(post);
    if (known != null && repeats > 0) {
      noteLostAnswer(post, poster, known, types.isEmpty(), nowNs);
    }
    long refusedFromNs = types.isEmpty() ? Long.MAX_VALUE : refusedPosts.replace(post);
    // Times of its own already say when a mended post's events happened.
    long firstTryNs = post.hasBatchedTimes() ? Long.MAX_VALUE : refusedFromNs;
    PostStamps stamps = stamp(post, poster, types, firstTryNs, mayBeLate, nowNs);
    Post.Loan loan = loanOf(post, refusedFromNs);
    refused.putAll(acceptStamped(post, known, stamps, loan, nowNs));
    remember(first, repeats, doubtful, refused);
    long settledNs = requireNonNull(find(first)).settledNs;
    long giver = giverOf(post, loan, repeats > 0);
    Tag tag = settledNs > 0 ? new Tag(settledNs, giver) : tagOf(first, nowNs);
    // This post may be late by one node's error, and the next early by another's, on either clock.
    long errorNs = Math.min(watermark.greatestErrorNs(), MAX_AWAITED_ERROR_NS);
    return new Post.Taken(repeated, doubtful, refused, tag, tag.timeNs() + 1 + 4 * errorNs);
  }

  /**
   * Says whose events an accepted post's tag follows. A retry with a key has another loan than its
   * first try, so that try's giver is kept as its source's bookmark. A receipt has none.
   */
  private long giverOf(Post post, Post.Loan loan, boolean isRepeat) {
    Post.Part first = post.parts().getFirst();
    Source source = requireNonNull(find(first));
    long giver =
        post.hasBatchedTimes() && hasNoOrder(first)
            ? Sources.unordered(loan.incarnation())
            : loan.incarnation();
    if (first.numbering() != Post.Numbering.KEY) {
      return giver;
    } else if (!isRepeat) {
      draft.note(new Note.Bookmarked(source.ref(), giver));
    }
    return Objects.requireNonNullElse(source.bookmark, Tags.NOBODY);
  }

  /**
   * A numbered client that repeats a post has had no answer to it, and has kept its later events
   * back meanwhile. If those have no times, that is as if the answer had been slow.
   */
  private void noteLostAnswer(
      Post post, Poster poster, Source client, boolean hasNothingNew, long nowNs) {
    long waitedNs = nowNs - client.lastNs;
    if (post.parts().getFirst().numbering() == Post.Numbering.CLIENT
        && post.arrival() != null
        && !post.hasBatchedTimes()
        && waitedNs > Protocol.MAX_ERROR_NS
        && waitedNs <= LONGEST_TIMEOUT_NS) {
      if (poster.types().isEmpty()) {
        trouble.keptOut(new KeptOut(client.lastNs, nowNs, hasNothingNew));
      } else {
        Set<String> types = typesOfClient(post, client);
        types.addAll(poster.types());
        trouble.clientWasHeld(types, client.lastNs, client.lastNs, nowNs);
      }
    }
  }

  /** Logs a new post's refusals. That it had none is news only if earlier ones are forgotten. */
  private void remember(
      Post.Part first, int repeats, boolean doubtful, SortedMap<Integer, DropReason> refused) {
    if (repeats < first.lines().size()
        && requireNonNull(find(first)).refused > 0
        && (!refused.isEmpty() || !draft.state().recentRefusals().knows(first))) {
      draft.note(RecentRefusals.note(first, doubtful ? first.recordsOf(repeats) : 0, refused));
    }
  }

  /** A source that came back from its receipt has no last time. */
  private Tag tagOf(Post.Part part, long nowNs) {
    long lastNs = requireNonNull(find(part)).lastNs;
    return lastNs > 0 ? new Tag(lastNs, part.incarnation()) : Tag.bare(nowNs);
  }

  private Map<Integer, DropReason> acceptOwnTimes(Post post, @Nullable Source known, long nowNs) {
    Post.Part part = post.parts().getFirst();
    int repeats = repeats(part, known);
    if (repeats < part.lines().size()) {
      refusedPosts.precede(post, repeats);
    }
    refusedPosts.replace(post);
    if (known != null
        && known.ended()
        && repeats == part.lines().size()
        && (repeats > 0
            || part.firstSequence() < known.nextSequence
            || PostedSources.isStale(part, known))) {
      return Map.of();
    }
    PostWriter writer = new PostWriter(draft, intake, post, null, sources.promisedNs(known), nowNs);
    Source source = sources.open(post, part, nowNs);
    long fromNs = afterLastTag(part, source);
    if (repeats < part.lines().size()) {
      long firstNs = part.lines().get(repeats).timeNs();
      long errorNs = requireNonNull(part.ownTimes()).errorNs();
      fromNs = Math.max(fromNs, Bridges.startOf(draft.state(), source, firstNs, errorNs));
    }
    long lastNs = writer.write(part, repeats, fromNs, source);
    // Events that outnumber their records take the next post's numbers, so that must be later.
    lastNs += part.records() < part.lines().size() ? 1 : 0;
    lastNs = repeats == part.lines().size() ? source.lastNs : lastNs;
    sources.wrote(source, writer, part.firstSequence() + part.records(), lastNs, 0);
    sources.finish(part, source, nowNs);
    return writer.refused();
  }

  /**
   * The earliest time for a source's next event. Its last answer's tag proves the order of all its
   * events up to that tag, so one that could race must lie after it.
   */
  private static long afterLastTag(Post.Part part, Source source) {
    boolean races = requireNonNull(part.ownTimes()).errorNs() > 0 && source.lastNs > 0;
    return races ? source.lastNs + 1 : source.lastNs;
  }

  private Map<Integer, DropReason> acceptStamped(
      Post post, @Nullable Source known, PostStamps stamps, Post.Loan loan, long nowNs) {
    Post.Part first = post.parts().getFirst();
    int repeats = repeats(first, known);
    Source source = known != null ? known : sources.enrol(first, nowNs);
    if (repeats == first.lines().size()) {
      return Map.of();
    }
    if (first.numbering() == Post.Numbering.CLIENT) {
      sources.gather(source, post);
    }
    long heldSinceNs = stamps.firstNs() - stamps.earlyNs() - post.reachNs();
    PostWriter writer = new PostWriter(draft, intake, post, stamps, heldSinceNs - 1, nowNs);
    boolean hasTimes = post.hasBatchedTimes();
    long afterLastNs = first.numbering() == Post.Numbering.CLIENT ? source.lastNs + 1 : 0;
    long fromNs = hasTimes ? afterLastNs : stamps.firstNs();
    long lastNs = fromNs;
    for (Post.Part part : post.parts()) {
      Post.Part numbered = part.numbered(loan.incarnation(), loan.firstSequence());
      numbered = hasTimes ? onItsOwnClock(numbered, first, stamps) : numbered;
      lastNs = Math.max(lastNs, writer.write(numbered, repeats, fromNs, source));
    }
    long next = first.firstSequence() + first.records();
    sources.wrote(source, writer, next, lastNs, lastNs);
    return writer.refused();
  }

  /**
   * Events of one incarnation never race. That suits those which one node has stamped, but sources
   * that give times have a clock each, and so may all the lines that name no source.
   */
  private static Post.Part onItsOwnClock(Post.Part part, Post.Part first, PostStamps stamps) {
    if (hasNoOrder(part)) {
      return part.unordered(stamps::timeNs);
    }
    long own =
        Hashing.komihash5_0().hashLongLongToLong(part.incarnation(), Post.hash(part.source()));
    return part.source().equals(first.source()) ? part : part.numbered(own, part.firstSequence());
  }

  private static boolean hasNoOrder(Post.Part part) {
    return part.source().isEmpty() && part.numbering() != Post.Numbering.CLIENT;
  }

  /**
   * The incarnation and numbers of a post's events. Events that were refused before may be older
   * than others that have had the loan, so they get an incarnation that proves no order.
   */
  private static Post.Loan loanOf(Post post, long refusedFromNs) {
    Post.Part first = post.parts().getFirst();
    Post.Loan loan = post.loan();
    if (loan == null) {
      return new Post.Loan(first.incarnation(), first.firstSequence(), 0);
    }
    long own = Hashing.komihash5_0().hashLongLongToLong(loan.incarnation(), loan.firstSequence());
    return refusedFromNs > loan.afterNs() ? loan : new Post.Loan(own, 0, 0);
  }

  /**
   * Decides the times of a post that has none. Its events may have waited in the cluster, and
   * before that in their client. What an error bound cannot cover becomes a gap: of the first wait
   * for all posted types, and of the second for the client's.
   */
  private PostStamps stamp(
      Post post,
      Poster poster,
      Set<String> types,
      long refusedFromNs,
      boolean mayBeLate,
      long nowNs) {
    Post.Arrival arrival =
        Objects.requireNonNullElse(post.arrival(), new Post.Arrival(nowNs, nowNs, clock.errorNs()));
    long latestOpenNs = draft.state().frontier().ofAny(List.copyOf(types)) + 1;
    Source known = find(post.parts().getFirst());
    long leastNs = Math.max(latestOpenNs, known == null ? 0 : known.lastNs + 1);
    leastNs = Math.max(leastNs, post.loan() == null ? 0 : post.loan().afterNs() + 1);
    long firstNs = Math.max(leastNs, Math.min(arrival.readNs(), nowNs));
    // However wrong the node's clock is, it had got this far when it let the frontier pass.
    long openNs = draft.state().frontier().ofAll(types) + 1;
    long arrivedNs = arrival.earliestNs() - arrival.errorNs();
    long earliestNs = Math.clamp(openNs, arrivedNs, arrival.earliestNs());
    long heldSinceNs =
        Math.min(refusedFromNs, poster.waitedNs() > 0 ? arrivedNs - poster.waitedNs() : earliestNs);
    noteWait(post, poster, known, heldSinceNs);
    if (post.arrival() == null || types.isEmpty()) {
      return new PostStamps(post, firstNs, earliestNs, arrival.latestNs(), mayBeLate, nowNs);
    }
    // A type's first post is a newcomer's, and puts only its own keys in doubt.
    boolean wasAwaited = types.stream().noneMatch(postedTypes::isNew);
    postedTypes.add(awaited(post, types));
    if ((mayBeLate && wasAwaited && earliestNs < latestOpenNs)
        || firstNs - earliestNs > Protocol.MAX_ERROR_NS) {
      trouble.keptOut(new KeptOut(earliestNs, nowNs));
    }
    trouble.postArrived(post, arrival.latestNs());
    if (heldSinceNs < earliestNs && !poster.waitedLong()) {
      // A stamp early in the post's arrival leaves its bound the most room for the client's wait.
      long fitsNs = heldSinceNs + Protocol.MAX_ERROR_NS - post.size();
      if (fitsNs
          >= Math.max(leastNs, Math.max(earliestNs, arrival.latestNs() - Protocol.MAX_ERROR_NS))) {
        firstNs = Math.min(firstNs, fitsNs);
        earliestNs = heldSinceNs;
      } else {
        trouble.clientWasHeld(typesOfClient(post, known), heldSinceNs, heldSinceNs, nowNs);
      }
    }
    if (trouble.covers(types, earliestNs)) {
      // The gap stands for the wait, so the bound need not.
      earliestNs = Math.max(earliestNs, Math.max(latestOpenNs, firstNs - arrival.errorNs()));
    }
    boolean isLate = mayBeLate || (wasAwaited && refusedFromNs < latestOpenNs);
    return new PostStamps(post, firstNs, earliestNs, arrival.latestNs(), isLate, nowNs);
  }

  /**
   * The types of the events that may have waited in a post's client. Numbers show which others it
   * sends, and those may be queued behind this post.
   */
  private static Set<String> typesOfClient(Post post, @Nullable Source client) {
    Set<String> types = new TreeSet<>(client == null ? List.of() : client.declarations.names);
    types.addAll(post.typeNames());
    return types;
  }

  /** The types of the events that are not repeats. */
  private Set<String> newTypes(Post post) {
    Post.Part first = post.parts().getFirst();
    int repeats = repeats(first, find(first));
    Set<String> types = new TreeSet<>();
    for (Post.Part part : repeats < first.lines().size() ? post.parts() : List.<Post.Part>of()) {
      part.lines().stream()
          .skip(repeats)
          .forEach(line -> types.add(post.schemas().get(line.schema()).name()));
    }
    return types;
  }

  /** Those of a post's types that rules are to wait for. */
  private Set<String> awaited(Post post, Set<String> types) {
    Set<String> posted = draft.state().postedNs().keySet();
    Set<String> awaited = new TreeSet<>(types);
    if (posted.size() >= MAX_AWAITED_NAMES) {
      post.schemas().stream()
          .filter(schema -> schema.fields().isEmpty() && !posted.contains(schema.name()))
          .forEach(schema -> awaited.remove(schema.name()));
    }
    return awaited;
  }

  private @Nullable Source find(Post.Part part) {
    return draft.state().find(PostedSources.info(part), 0);
  }

  private static int repeats(Post.Part part, @Nullable Source known) {
    return known == null ? 0 : part.linesOf(Math.max(0, known.nextSequence - part.firstSequence()));
  }
}
