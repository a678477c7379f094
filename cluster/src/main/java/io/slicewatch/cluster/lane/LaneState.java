package io.slicewatch.cluster.lane;

import io.slicewatch.cluster.entries.LaneFrontier;
import io.slicewatch.cluster.entries.LaneSource;
import io.slicewatch.cluster.entries.RefusedEvent;
import io.slicewatch.cluster.map.Member;
import io.slicewatch.cluster.runtime.Codec;
import io.slicewatch.cluster.runtime.CompactForm;
import io.slicewatch.engine.gaps.GapNotice;
import io.slicewatch.engine.order.SourceNames;
import io.slicewatch.wire.EventSchema;
import io.slicewatch.wire.SourceInfo;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What a lane's log adds up to: its sources, the event types used so far, and its frontier. */
final class LaneState implements RecordSink {
  private static final int HEAD_VERSION = 5;

  /**
   * Sources that post and have ended are kept whole up to this weight. One weighs {@link
   * #SOURCE_WEIGHT}, and one more for each of its types.
   */
  private static final int MOST_IDLE_WEIGHT = 1 << 17;

  private static final int SOURCE_WEIGHT = 16;

  /** The most recently retired emitters are kept whole, and the others leave {@link Receipts}. */
  private static final int REMEMBERED_RETIRED = 10_000;

  private record Identity(String name, long incarnation, int visit) {}

  private final Map<Integer, Source> byRef = new LinkedHashMap<>();
  private final Map<Identity, Source> byIdentity = new HashMap<>();
  private final Map<List<EventSchema>, DeclaredTypes> declarations = new LinkedHashMap<>();
  private final FirstUses firstUses = new FirstUses();
  private final SequencedMap<Long, Note.Backlog> backlogs = new LinkedHashMap<>();
  private final Map<String, Long> postedNs = new TreeMap<>();

  /** In front of {@link #byRef}, whose nodes and boxed keys miss the cache on every frame. */
  private @Nullable Source[] recent = new Source[16];

  /** The values of {@link #byRef}. Each tick visits all, and in an array their misses overlap. */
  private @Nullable List<Source> listed;

  private final NoticePlaces noticePlaces = new NoticePlaces();
  private final Map<Integer, Long> leases = new TreeMap<>();
  private final Map<Integer, Note.NodeEnded> endedNodes = new TreeMap<>();
  private final Map<String, Note.SenderDelay> senderDelays = new TreeMap<>();
  private final GapsAhead gapsAhead = new GapsAhead();
  private final LastTimes lastTimes = new LastTimes();
  private final RecentRefusals recentRefusals = new RecentRefusals();
  private DeclaredTypes passingTypes = new DeclaredTypes(List.of());
  private @Nullable Source passing;
  private Receipts receipts = new Receipts();
  private Note.Voters voters = Note.Voters.UNKNOWN;
  private Note.Unsettled unsettled = new Note.Unsettled(Map.of());
  private Note.Trouble trouble = Note.Trouble.NONE;
  private Note.PostGap postGap = Note.PostGap.NONE;
  private Note.@Nullable Judged judged;
  private LaneFrontier frontier;
  private int nextRef;
  private int lastPostedRef;
  private int openSources;
  private long idleWeight;
  private long accepted;
  private long greatestNs;
  private long beganNs;
  private long guessedAtNs;
  private long shardsAtNs;
  private long offset;

  /** The state of an empty lane that accepts nothing before {@code fromNs}. */
  LaneState(long fromNs) {
    frontier = new LaneFrontier(Math.max(0, fromNs - 1), Map.of(), 0, 0);
  }

  static LaneState fromHead(byte[] bytes) {
    LaneHead head = Codec.unpack(bytes, LaneHead.class);
    if (head.version() > HEAD_VERSION) {
      throw new IllegalStateException("a lane's head has the unknown version " + head.version());
    }
    return of(head);
  }

  byte[] toHead() {
    return Codec.pack(head(true));
  }

  LaneState copy() {
    return of(head(false));
  }

  void apply(long entryOffset, byte[] entry) {
    offset = entryOffset;
    EntryFormat.read(entry, this);
  }

  /** Tells the state the offset of the entry that the next records belong to. */
  void writingAt(long entryOffset) {
    offset = entryOffset;
  }

  /** Forgets the sources that ended before every entry that can still be read, and lists them. */
  List<Integer> trim(long trimOffset) {
    List<Integer> refs = new ArrayList<>();
    List<Source> retired = new ArrayList<>();
    for (Source source : byRef.values()) {
      if (source.ref() < 0 || !source.ended()) {
        continue;
      }
      if (source.phase == Note.Phase.RETIRED && !source.info.host().equals(PostIntake.HOST)) {
        retired.add(source);
      } else if (source.phaseOffset < trimOffset) {
        refs.add(source.ref());
      }
    }
    retired.stream()
        .sorted(Comparator.comparingLong(source -> source.phaseOffset))
        .limit(Math.max(0, retired.size() - REMEMBERED_RETIRED))
        .filter(source -> source.phaseOffset < trimOffset)
        .forEach(source -> refs.add(source.ref()));
    forget(refs);
    return refs;
  }

  /**
   * No entry needs a source that posts, so these go whether or not the log is trimmed. Later notes
   * name those that stay, so every replay must choose the same.
   */
  private void forgetIdle() {
    List<Source> idle =
        byRef.values().stream()
            .filter(source -> idleWeightOf(source) > 0)
            .sorted(
                Comparator.<Source>comparingLong(source -> source.phaseOffset)
                    .thenComparingInt(source -> -source.ref()))
            .toList();
    List<Integer> refs = new ArrayList<>();
    for (long weight = idleWeight; weight > MOST_IDLE_WEIGHT / 2; ) {
      Source source = idle.get(refs.size());
      refs.add(source.ref());
      weight -= idleWeightOf(source);
    }
    forget(refs);
  }

  private static int idleWeightOf(Source source) {
    return source.ref() < 0 && source.ended()
        ? SOURCE_WEIGHT + source.declarations.names.size()
        : 0;
  }

  void forget(List<Integer> refs) {
    List<Source> leaving = refs.stream().map(this::source).toList();
    receipts.add(
        leaving.stream().filter(source -> source.phase == Note.Phase.RETIRED).toList(),
        frontier.commonNs());
    for (Source source : leaving) {
      byRef.remove(source.ref());
      listed = null;
      byIdentity.remove(identityOf(source.info, source.visit), source);
      idleWeight -= idleWeightOf(source);
      release(source.declarations);
    }
    Arrays.fill(recent, null);
  }

  Source source(int ref) {
    int slot = ref & (recent.length - 1);
    Source source = recent[slot];
    if (source == null || source.ref() != ref) {
      if (ref == LaneSource.PASSING) {
        return Objects.requireNonNull(passing);
      }
      source =
          Objects.requireNonNull(byRef.get(ref), "the log names a source that it never opened");
      recent[slot] = source;
    }
    return source;
  }

  GapsAhead gapsAhead() {
    return gapsAhead;
  }

  LastTimes lastTimes() {
    return lastTimes;
  }

  @Nullable Source find(SourceInfo info, int visit) {
    return byIdentity.get(identityOf(info, visit));
  }

  Receipts receipts() {
    return receipts;
  }

  RecentRefusals recentRefusals() {
    return recentRefusals;
  }

  /** See {@link Note.Guessed}. */
  long guessedAtNs() {
    return guessedAtNs;
  }

  /** See {@link Note.ShardsAt}. */
  long shardsAtNs() {
    return shardsAtNs;
  }

  /** See {@link Note.Began}. It is 0 for other lanes. */
  long beganNs() {
    return beganNs;
  }

  Note.Voters voters() {
    return voters;
  }

  Note.Unsettled unsettled() {
    return unsettled;
  }

  List<Source> sources() {
    listed = listed == null ? List.copyOf(byRef.values()) : listed;
    return listed;
  }

  int openSources() {
    return openSources;
  }

  Collection<DeclaredTypes> declarations() {
    return declarations.values();
  }

  boolean declares(List<EventSchema> schemas) {
    return declarations.containsKey(schemas);
  }

  Map<String, Long> firstUseNs() {
    return firstUses.byType();
  }

  FirstUses firstUses() {
    return firstUses;
  }

  /** By incarnation. */
  Map<Long, Note.Backlog> backlogs() {
    return backlogs;
  }

  /** By type, about when an event was last posted without a time. */
  Map<String, Long> postedNs() {
    return postedNs;
  }

  /** Whether a post has ever left anything here. It never becomes false again. */
  boolean hasHadPosts() {
    return lastPostedRef != 0 || !postedNs.isEmpty();
  }

  /** By node, the process that holds a {@link Note.Lease}. */
  Map<Integer, Long> leases() {
    return leases;
  }

  Map<Integer, Note.NodeEnded> endedNodes() {
    return endedNodes;
  }

  Map<String, Note.SenderDelay> senderDelays() {
    return senderDelays;
  }

  Note.Trouble trouble() {
    return trouble;
  }

  Note.PostGap postGap() {
    return postGap;
  }

  /** The events in the log since the lane began. */
  long accepted() {
    return accepted;
  }

  /** The number for a new emitter. It comes round again only to those that shards never keep. */
  int nextRef() {
    int ref = nextRef;
    while (ref == LaneSource.PASSING || byRef.containsKey(ref)) {
      ref = ref == LaneSource.PASSING ? SourceNames.FIRST_PASSING : ref + 1;
    }
    return ref;
  }

  /** The number for a new source that posts. */
  int nextPostedRef() {
    int ref = lastPostedRef;
    do {
      ref = ref == Integer.MIN_VALUE ? -1 : ref - 1;
    } while (byRef.containsKey(ref));
    return ref;
  }

  /** The greatest time of any record so far. */
  long greatestNs() {
    return Math.max(greatestNs, frontier.commonNs());
  }

  LaneFrontier frontier() {
    return frontier;
  }

  /** The time after which none of a source's events is late. */
  long floorNs(Source source) {
    return frontier.ofAny(source.awaitedTypes());
  }

  @Override
  public void frontier(LaneFrontier next) {
    frontier = next;
    lastTimes.passed(next);
    if (idleWeight > MOST_IDLE_WEIGHT) {
      forgetIdle();
    } else if (receipts.isFull()) {
      receipts.age(next.commonNs());
    }
  }

  @Override
  public void events(
      int ref, long firstSequence, int count, long lastNs, byte[] bytes, int from, int length) {
    Source source = source(ref);
    source.nextSequence = firstSequence + count;
    accepted += count;
    source.lastNs = lastNs;
    greatestNs = Math.max(greatestNs, lastNs);
  }

  @Override
  public void refused(int ref, RefusedEvent event) {
    Source source = source(ref);
    source.nextSequence = event.sequence() + 1;
    source.refused += event.wasEvent() ? 1 : 0;
    if (ref != LaneSource.PASSING) {
      source.lastNs = Math.max(source.lastNs, event.originalNs());
    }
    greatestNs = Math.max(greatestNs, event.placeNs());
  }

  @Override
  public void gap(GapNotice notice) {
    greatestNs = Math.max(greatestNs, notice.atNs());
    gapsAhead.take(notice, greatestNs());
    noticePlaces.take(notice);
  }

  NoticePlaces noticePlaces() {
    return noticePlaces;
  }

  @Override
  public void note(Note note) {
    switch (note) {
      case Note.Opened opened -> {
        Source source =
            add(
                opened.ref(),
                SourceInfo.decode(opened.info(), 0, opened.info().length),
                opened.visit());
        source.firstSequence = opened.firstSequence();
        source.nextSequence = opened.nextSequence();
        source.lastNs = opened.earliestNs();
        if (opened.ref() < 0) {
          lastPostedRef = opened.ref();
        } else {
          nextRef = opened.ref() + 1;
        }
      }
      case Note.Types types -> passingTypes = new DeclaredTypes(types.schemas());
      case Note.Passing next -> {
        SourceInfo info =
            new SourceInfo(next.name(), next.incarnation(), PostIntake.HOST, 0, true, List.of());
        passing = new Source(LaneSource.PASSING, info, 0, passingTypes);
        passing.nextSequence = next.nextSequence();
      }
      case Note.Wrote wrote -> {
        Source source = source(wrote.ref());
        source.nextSequence = wrote.nextSequence();
        source.taken += wrote.taken();
        source.refused += wrote.refused();
        source.lastNs = wrote.lastNs();
        source.settledNs = wrote.settledNs();
        source.phaseOffset = offset;
      }
      case Note.Declared declared -> {
        declare(source(declared.ref()), declared.types().stream().map(EventSchema::of).toList());
        source(declared.ref()).listing = declared.listing();
      }
      case Note.Widened wider -> widen(source(wider.ref()), wider.added());
      case Note.Rehosted moved -> source(moved.ref()).rehost(moved.host());
      case Note.Bookmarked marked -> source(marked.ref()).bookmark = marked.bookmark();
      case Note.RefusedLines lines -> recentRefusals.put(lines);
      case Note.Obsolete _, Note.Claimed _ -> {}
      case Note.Silent silent -> source(silent.ref()).silentNs = silent.forNs();
      case Note.Returned returned -> source(returned.ref()).isBack = returned.isBack();
      case Note.BackWithoutNews back -> source(back.ref()).isBackWithoutNews = back.isSo();
      case Note.ActsOnceAccepted acts -> source(acts.ref()).actsOnceAccepted = true;
      case Note.Paused paused -> source(paused.ref()).isPaused = paused.isPaused();
      case Note.AwaitedOnAll all -> source(all.ref()).allTypes = all.types();
      case Note.Reached reached -> lastTimes.put(reached.incarnation(), reached.lastNs());
      case Note.Skipped skipped -> {
        Source source = source(skipped.ref());
        source.nextSequence = skipped.nextSequence();
        source.firstSequence = skipped.elsewhere() ? source.nextSequence : source.firstSequence;
        source.refused += skipped.refused();
      }
      case Note.Standing standing ->
          stand(
              source(standing.ref()),
              standing.phase(),
              standing.gapId(),
              standing.sinceNs(),
              offset);
      case Note.Posted posted -> postedNs.put(posted.type(), posted.atNs());
      case Note.Lease over when over.bootId() == Member.NO_BOOT -> leases.remove(over.node());
      case Note.Lease lease -> leases.put(lease.node(), lease.bootId());
      case Note.NodeEnded back when back.bootId() == Member.NO_BOOT ->
          endedNodes.remove(back.node());
      case Note.NodeEnded end -> endedNodes.put(end.node(), end);
      case Note.SenderDelay none when none.delayNs() == 0 -> senderDelays.remove(none.type());
      case Note.SenderDelay delay -> senderDelays.put(delay.type(), delay);
      case Note.Trouble newer -> trouble = newer;
      case Note.PostGap newer -> postGap = newer;
      case Note.Promised promised -> source(promised.ref()).postedPromiseNs = promised.promiseNs();
      case Note.PromisedBeforeGuess kept ->
          source(kept.ref()).promiseBeforeGuessNs = kept.promiseNs();
      case Note.Began began -> beganNs = began.atNs();
      case Note.Guessed guessed -> guessedAtNs = guessed.atNs();
      case Note.ShardsAt shards -> shardsAtNs = shards.progressNs();
      case Note.Voters newer -> voters = newer;
      case Note.Unsettled newer -> unsettled = newer;
      case Note.Lost lost -> accepted -= lost.records();
      case Note.TypeUsed used -> firstUses.byType().merge(used.type(), used.firstNs(), Math::min);
      case Note.FirstEvent first -> firstUses.eventsByType().put(first.type(), first.firstNs());
      case Note.Backlog backlog -> keep(backlog);
      case Note.Judged newer -> mark(newer);
    }
  }

  private void mark(Note.Judged newer) {
    judged = newer;
    newer.refs().stream()
        .filter(byRef::containsKey)
        .forEach(ref -> source(ref).judgedUntilNs = newer.untilNs());
  }

  private void keep(Note.Backlog backlog) {
    backlogs.putLast(backlog.incarnation(), backlog);
    if (backlogs.size() > Note.Backlog.MOST) {
      backlogs.pollFirstEntry();
    }
  }

  private void stand(Source source, Note.Phase phase, long gapId, long sinceNs, long atOffset) {
    openSources -= source.ended() ? 0 : 1;
    idleWeight -= idleWeightOf(source);
    source.phase = phase;
    source.gapId = gapId;
    source.isBack &= source.hasOpenGap();
    source.sinceNs = sinceNs;
    source.phaseOffset = atOffset;
    openSources += source.ended() ? 0 : 1;
    idleWeight += idleWeightOf(source);
  }

  private void declare(Source source, List<EventSchema> schemas) {
    idleWeight -= idleWeightOf(source);
    release(source.declarations);
    source.declare(share(schemas));
    idleWeight += idleWeightOf(source);
  }

  private void widen(Source source, List<EventSchema> added) {
    declare(source, Stream.concat(source.info.schemas().stream(), added.stream()).toList());
    source.viewAllTypes();
  }

  private DeclaredTypes share(List<EventSchema> schemas) {
    DeclaredTypes shared = declarations.computeIfAbsent(schemas, DeclaredTypes::new);
    shared.users++;
    return shared;
  }

  private void release(DeclaredTypes shared) {
    if (--shared.users == 0) {
      declarations.remove(shared.schemas);
    }
  }

  private Source add(int ref, SourceInfo info, int visit) {
    Source source = new Source(ref, info, visit, share(info.schemas()));
    byRef.put(ref, source);
    listed = null;
    if (2 * byRef.size() > recent.length) {
      recent = new Source[2 * recent.length];
    }
    byIdentity.put(identityOf(info, visit), source);
    openSources++;
    return source;
  }

  private static Identity identityOf(SourceInfo info, int visit) {
    return new Identity(info.name(), info.incarnation(), visit);
  }

  private LaneHead head(boolean isCompact) {
    Map<DeclaredTypes, Integer> indexes = new HashMap<>();
    declarations.values().forEach(each -> indexes.put(each, indexes.size()));
    List<LaneHead.StoredSource> stored = new ArrayList<>();
    for (Source s : byRef.values()) {
      stored.add(LaneHead.StoredSource.of(s, Objects.requireNonNull(indexes.get(s.declarations))));
    }
    return new LaneHead(
        HEAD_VERSION,
        nextRef,
        accepted,
        greatestNs,
        frontier,
        firstUses.byType(),
        postedNs,
        List.copyOf(declarations.keySet()),
        isCompact ? List.of() : stored,
        voters,
        unsettled,
        receipts.stored(),
        beganNs,
        lastPostedRef,
        lastTimes.stored(),
        noticePlaces.stretches(),
        guessedAtNs,
        sources().stream().filter(source -> source.isBack).map(Source::ref).toList(),
        leases,
        List.copyOf(endedNodes.values()),
        trouble,
        postGap,
        gapsAhead.stored(),
        List.copyOf(senderDelays.values()),
        recentRefusals.stored(),
        isCompact ? CompactForm.encode(new LaneHead.SourceList(stored)) : null,
        shardsAtNs,
        firstUses.eventsByType(),
        List.copyOf(backlogs.values()),
        judged);
  }

  private static LaneState of(LaneHead head) {
    LaneState state = new LaneState(0);
    state.nextRef = head.nextRef();
    state.accepted = head.accepted();
    state.greatestNs = head.greatestNs();
    state.frontier = head.frontier();
    state.firstUses.byType().putAll(head.firstUseNs());
    state
        .firstUses
        .eventsByType()
        .putAll(Objects.requireNonNullElse(head.firstEventNs(), Map.of()));
    if (head.backlogs() != null) {
      head.backlogs().forEach(state::note);
    }
    state.postedNs.putAll(Objects.requireNonNullElse(head.postedNs(), Map.of()));
    state.leases.putAll(Objects.requireNonNullElse(head.leases(), Map.of()));
    state.trouble = Objects.requireNonNullElse(head.trouble(), state.trouble);
    state.postGap = Objects.requireNonNullElse(head.postGap(), state.postGap);
    if (head.endedNodes() != null) {
      head.endedNodes().forEach(state::note);
    }
    if (head.senderDelays() != null) {
      head.senderDelays().forEach(state::note);
    }
    if (head.recentRefusals() != null) {
      head.recentRefusals().forEach(state::note);
    }
    state.gapsAhead.restore(Objects.requireNonNullElse(head.gapsAhead(), List.of()));
    state.shardsAtNs = head.shardsAtNs();
    state.beganNs = head.beganNs();
    state.guessedAtNs = head.guessedAtNs();
    Set<Integer> returned =
        head.returnedRefs() == null ? Set.of() : Set.copyOf(head.returnedRefs());
    state.voters = Objects.requireNonNullElse(head.voters(), state.voters);
    state.unsettled = Objects.requireNonNullElse(head.unsettled(), state.unsettled);
    state.receipts = head.receipts() == null ? state.receipts : new Receipts(head.receipts());
    state.lastPostedRef = head.lastPostedRef();
    state.noticePlaces.restore(head);
    if (head.lastTimes() != null) {
      state.lastTimes.restore(head.lastTimes());
    }
    for (LaneHead.StoredSource s : head.allSources()) {
      List<EventSchema> schemas = head.declarations().get(s.declarations());
      List<EventSchema> logged = Objects.requireNonNullElse(s.logged(), schemas);
      Source source =
          state.add(
              s.ref(),
              new SourceInfo(s.name(), s.incarnation(), s.host(), s.pid(), s.ownTimes(), logged),
              s.visit());
      if (s.logged() != null) {
        state.declare(source, schemas);
      }
      source.settledNs = s.settledNs();
      source.silentNs = s.silentNs();
      source.isBack = returned.contains(s.ref());
      source.listing = s.listing();
      source.bookmark = s.bookmark();
      source.isPaused = s.paused();
      source.isBackWithoutNews = s.backWithoutNews();
      source.actsOnceAccepted = s.actsOnceAccepted();
      source.allTypes = s.allTypes();
      source.promiseBeforeGuessNs = s.promiseBeforeGuessNs();
      source.firstSequence = s.first();
      source.nextSequence = s.next();
      source.taken = s.taken();
      source.refused = s.refused();
      source.lastNs = s.lastNs();
      source.postedPromiseNs = s.postedPromiseNs();
      state.stand(source, s.phase(), s.gap(), s.sinceNs(), s.phaseOffset());
    }
    if (head.judged() != null) {
      state.note(head.judged());
    }
    return state;
  }
}
