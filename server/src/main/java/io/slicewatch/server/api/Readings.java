package io.slicewatch.server.api;

import io.slicewatch.cluster.map.Change;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.rules.program.Program;
import io.slicewatch.rules.program.Renames;
import io.slicewatch.traces.Declarations;
import io.slicewatch.traces.TraceOptions;
import io.slicewatch.traces.TypeReading;
import io.slicewatch.wire.EventSchema;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The declarations by which a node reads JSON events, as of the newest change that it knows. */
final class Readings {
  /** A post is given up sooner, so after this none that is stamped can be older than a change. */
  private static final long RECENT_NS = Duration.ofSeconds(15).toNanos();

  /** By the files' spellings. */
  final List<TypeReading> spelt;

  /** By the events' and fields' own names, as the Python and Node emitters write them. */
  final List<TypeReading> plain;

  /** See {@link DeclarationHistory#outspelt}. */
  final List<List<TypeReading>> outspelt;

  /** {@link #spelt}, for posts. */
  final Declarations posted;

  /**
   * The types that a rule may want now from any sender, each with the fields that it is first tried
   * with.
   */
  final Map<String, EventSchema> present = new LinkedHashMap<>();

  private final Program program;
  private final Change change;
  private final boolean isRecent;

  /** When spellings last changed, which may be {@link Change#UNDECIDED}. */
  private final long respeltNs;

  /** The program is that of the change, which is the newest that the node knows. */
  Readings(Program program, Change change, long nowNs) {
    this.program = program;
    this.change = change;
    this.isRecent = isRecent(change, nowNs);
    long pendingNs = change.effectiveNs() == Change.UNDECIDED ? nowNs : change.effectiveNs();
    boolean logsAttempts = change.level() >= Release.THIRD_LEVEL;
    List<SpellingFamily> families = SpellingFamily.allOf(program);
    List<DeclarationHistory> histories =
        families.stream()
            .map(family ->
                new DeclarationHistory(
                    program, family, pendingNs, isRecent, logsAttempts, UnaryOperator.identity()))
            .toList();
    long lastNs =
        histories.stream().mapToLong(DeclarationHistory::respeltNs).max().orElse(Long.MIN_VALUE);
    boolean isGuess = change.effectiveNs() == Change.UNDECIDED && lastNs >= pendingNs;
    respeltNs = isGuess ? Change.UNDECIDED : lastNs;
    spelt = histories.stream().flatMap(history -> history.readings().stream()).toList();
    outspelt = DeclarationHistory.outspelt(histories);
    plain =
        families.stream()
            .map(family ->
                new DeclarationHistory(
                    program,
                    family,
                    pendingNs,
                    isRecent,
                    logsAttempts,
                    event -> Declarations.plain(event.schema())))
            .flatMap(history -> history.readings().stream())
            .toList();
    posted = Declarations.of(spelt, TraceOptions.DEFAULT);
    Stream.concat(spelt.stream(), outspelt.stream().flatMap(List::stream))
        .filter(reading -> reading.untilNs() == Long.MAX_VALUE)
        .forEach(reading -> present.putIfAbsent(reading.type().name(), reading.type().schema()));
  }

  private static boolean isRecent(Change change, long nowNs) {
    return !change.inForce() || nowNs - change.effectiveNs() < RECENT_NS;
  }

  boolean holdFor(Program newest, Change last, long nowNs) {
    return program.equals(newest)
        && change.number() == last.number()
        && change.effectiveNs() == last.effectiveNs()
        && isRecent == isRecent(last, nowNs);
  }

  /**
   * Whether spellings are about to change. Nothing may be read until they have, since nobody can
   * tell yet on which side of the change an event will fall.
   */
  boolean areAboutToChange(long earliestNowNs) {
    return earliestNowNs < respeltNs;
  }

  /** The time by which to read the lines without one, in a post that arrived at this time. */
  long untimedNs(long arrivalNs) {
    return arrivalNs < respeltNs ? arrivalNs : TypeReading.NEWEST_NS;
  }

  int change() {
    return change.number();
  }

  Renames renames() {
    return program.renames();
  }

  /** The types of a sender of JSON that lists these, with the others that rules know them by. */
  List<String> widen(List<String> listed) {
    return renames().isEmpty()
        ? listed
        : Stream.concat(
                listed.stream(),
                present.keySet().stream().filter(type -> renames().covers(listed, type)))
            .distinct()
            .toList();
  }

  /** The names of those of some types that a rule file has ever had. The others are ignored. */
  List<String> knownAmong(List<EventSchema> schemas) {
    return schemas.stream()
        .map(EventSchema::name)
        .filter(type -> !program.typesNamed(type).isEmpty())
        .toList();
  }

  /** What a source declares for a type that it names, or null if no file has ever had it. */
  @Nullable EventSchema schemaOf(String type) {
    return renames().wasEverDeclared(type)
        ? present.getOrDefault(type, EventSchema.of(type))
        : null;
  }
}
