package io.slicewatch.cluster.shard;

import io.slicewatch.cluster.map.LogChain;
import io.slicewatch.cluster.map.Release;
import io.slicewatch.cluster.runtime.Context;
import io.slicewatch.cluster.runtime.Message;
import io.slicewatch.cluster.verdicts.VerdictBatch;
import io.slicewatch.cluster.verdicts.VerdictMessage.FindSince;
import io.slicewatch.cluster.verdicts.VerdictMessage.Page;
import io.slicewatch.cluster.verdicts.VerdictMessage.Read;
import io.slicewatch.cluster.verdicts.VerdictMessage.ReadRange;
import io.slicewatch.cluster.verdicts.VerdictMessage.ReadRules;
import io.slicewatch.cluster.verdicts.VerdictMessage.Span;
import io.slicewatch.engine.ByteReader;
import io.slicewatch.engine.ByteWriter;
import io.slicewatch.engine.gaps.LateNews;
import io.slicewatch.engine.gaps.Withdrawer;
import io.slicewatch.engine.lookups.Lookups;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Withdraws the violations that late events could have averted. The engine describes such events as
 * {@link LateNews}, and this searches the verdict log for the violations that they bear on.
 *
 * <p>The copy that gets the news is one that reported those violations, so it first waits until its
 * own verdicts are stored. News stays here, and in checkpoints, until its search has ended. A
 * search may thus run twice, and on both twins, and the log stores each verdict once by its ID. One
 * search serves all the news that came during the one before.
 */
final class Withdrawals {
  /** This plus its format starts a checkpoint's chunk of news, and no batch of verdicts. */
  private static final int MARK = 100;

  private static final int NEWEST_FORMAT = 3;

  /** With this much news waiting, the copy takes no more input. */
  private static final int MAX_NEWS = 20_000;

  private static final int PAGE_BYTES = 1 << 20;
  private static final long POLL_NS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long RETRY_NS = TimeUnit.SECONDS.toNanos(2);

  /** One pass over the log. */
  private static final class Search {
    final List<LateNews> news;
    final List<byte[]> unstoredBatches;
    final Withdrawer withdrawer;
    final FindSince question;
    final Set<String> rules = new TreeSet<>();

    /** What is left to read, once the log has answered the question. */
    @Nullable Span left;

    Search(ShardSite site, List<LateNews> news) {
      this.news = news;
      this.unstoredBatches = new ArrayList<>(site.publisher.unpublished());
      this.withdrawer = new Withdrawer(site.program(), site.range, news, Lookups::couldSpare);
      news.forEach(each -> rules.add(each.rule()));
      long fromNs = news.stream().mapToLong(LateNews::fromNs).min().orElseThrow();
      this.question = new FindSince(site.context.random().nextLong(), fromNs);
    }
  }

  private final ShardSite site;
  private final Set<LateNews> waiting = new LinkedHashSet<>();
  private @Nullable Search search;
  private Context.@Nullable Timer timer;

  Withdrawals(ShardSite site) {
    this.site = site;
  }

  void add(LateNews news) {
    waiting.add(news);
    if (timer == null) {
      proceedAfter(POLL_NS);
    }
  }

  boolean isFull() {
    return waiting.size() >= MAX_NEWS;
  }

  /** Takes the verdict log's replies, and ignores other messages. */
  void receive(Message message) {
    if (search == null) {
      return;
    }
    Span left = search.left;
    if (message instanceof Span span && left == null && span.number() == search.question.number()) {
      search.left = span;
      proceed();
    } else if (message instanceof Page page && left != null && page.from() >= left.first()) {
      // A later start means that verdicts have expired, or that the page is an old reply.
      boolean isNext = page.from() == left.first();
      for (byte[] batch : isNext ? page.batches() : List.<byte[]>of()) {
        review(batch, search);
      }
      site.publisher.flush();
      search.left = isNext ? new Span(left.number(), page.next(), left.end()) : null;
      proceedAfter(isNext && page.next() > page.from() ? 0 : POLL_NS);
    }
  }

  private void review(byte[] batch, Search now) {
    for (VerdictBatch stored = new VerdictBatch(batch); stored.next(); ) {
      if (stored.timeNs() >= now.question.timeNs() && now.withdrawer.wantsLike(stored.model())) {
        now.withdrawer.review(stored.verdict()).forEach(site.publisher::publish);
      }
    }
  }

  /** Takes the next step, or the last one again if it has had no reply. */
  private void proceed() {
    if (search != null && search.left != null && search.left.first() >= search.left.end()) {
      search.news.forEach(waiting::remove);
      search = null;
    }
    if (waiting.isEmpty()) {
      cancelTimer();
      return;
    }
    if (search == null) {
      search = new Search(site, List.copyOf(waiting));
    }
    search.unstoredBatches.retainAll(site.publisher.unpublished());
    if (!search.unstoredBatches.isEmpty() || site.publisher.isFull()) {
      proceedAfter(POLL_NS);
      return;
    }
    Span left = search.left;
    site.context.send(
        site.map().log(LogChain.VERDICTS).primary(),
        left == null ? search.question : readFrom(left.first(), search));
    proceedAfter(RETRY_NS);
  }

  private Message readFrom(long cursor, Search now) {
    int change = site.map().changes().getLast().number();
    if (site.map().level() < Release.THIRD_LEVEL) {
      return Read.inOrder(cursor, PAGE_BYTES, 0);
    }
    var range = new ReadRange(cursor, PAGE_BYTES, site.range.first(), site.range.last(), change);
    return site.map().level() < Release.FOURTH_LEVEL
        ? range
        : new ReadRules(range, now.rules, now.question.timeNs());
  }

  private void proceedAfter(long delayNs) {
    cancelTimer();
    timer = site.context.schedule(delayNs, this::proceed);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  /** Returns the chunks that a checkpoint must hold: one, or none if no news waits. */
  List<byte[]> unfinished() {
    ByteWriter out = new ByteWriter(64);
    int format = site.map().level() >= Release.FOURTH_LEVEL ? NEWEST_FORMAT : 2;
    out.writeByte(MARK + format);
    waiting.forEach(news -> news.write(out, format));
    return waiting.isEmpty() ? List.of() : List.of(out.toArray());
  }

  /** Takes over a chunk from {@link #unfinished}, or returns false if it is something else. */
  boolean restore(byte[] chunk) {
    ByteReader in = new ByteReader(chunk, 0, chunk.length);
    int format = in.readByte() - MARK;
    if (format < 1 || format > NEWEST_FORMAT) {
      return false;
    }
    while (in.hasMore()) {
      add(LateNews.read(in, format));
    }
    return true;
  }
}
