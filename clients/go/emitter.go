// Package slicewatch sends events to a Slicewatch cluster, through the agent on the same Linux host.
//
//	emitter, err := slicewatch.New("auth-17", []string{"hold"}, slicewatch.Options{})
//	...
//	emitter.Emit("hold", slicewatch.String("hold", "h1"), slicewatch.Int("amount", 1200))
//
// Emit writes the event to a file in shared memory before it returns, so the agent sends it even if
// the process is then killed. The package starts no goroutine.
package slicewatch

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
	"unicode/utf8"
)

const (
	maxAheadNs = int64(time.Second)
	// Events this long before a received tag are ordered before it by their times alone.
	quietNs      = int64(20 * time.Millisecond)
	checkEveryNs = int64(5 * time.Second)
)

var eventName = regexp.MustCompile(`^[A-Za-z][A-Za-z0-9_]{0,511}$`)

// Options are an emitter's settings. The zero value has the defaults.
type Options struct {
	// SpoolDir is the folder that the agent serves. The default is $SLICEWATCH_SPOOL_DIR, or else
	// /dev/shm/slicewatch-UID.
	SpoolDir string
	// BufferBytes limits the events that the cluster does not have yet: 32 MiB by default, and
	// 2 MiB at least.
	BufferBytes int
	// Logger hears of each kind of problem at most once a minute. The default is slog's.
	Logger *slog.Logger
}

// Stats say how often Emit gave true and false, and what keeps events from the cluster, or "".
type Stats struct {
	Emitted, Dropped uint64
	Watched          bool
	Problem          string
}

// An Emitter is one source of events. Make one for each process, and share it between goroutines.
type Emitter struct {
	source  string
	events  []string
	options Options

	mutex sync.Mutex
	// It is nil after Close, until the emitter is used again.
	spool               *spool
	json                []byte
	lastNs, lastEventNs int64
	checkAtNs           int64
	emitted, dropped    uint64
	quietUntilNs        map[string]int64
	// The first and last moment at which each type was dropped for want of a spool.
	untold map[string][]int64
	// Why the last spool could not be made, or nil.
	failure error
	// Whether lastNs rests on the wall clock.
	isGuessing bool
}

// New makes an emitter of some event types, as the rules name them. Rules that use those wait for it.
func New(source string, events []string, options Options) (*Emitter, error) {
	isWrong := func(event string) bool { return !eventName.MatchString(event) }
	if len(events) == 0 || slices.ContainsFunc(events, isWrong) {
		return nil, errors.New("slicewatch: events must be the names of event types")
	}
	if len(source) > 512 || !utf8.ValidString(source) {
		return nil, errors.New("slicewatch: a source's name is at most 512 bytes of UTF-8")
	}
	if options.BufferBytes == 0 {
		options.BufferBytes = 32 << 20
	}
	if options.Logger == nil {
		options.Logger = slog.Default()
	}
	spool, err := openSpool(source, events, options)
	if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
		options.Logger.Warn("slicewatch: the source cannot make a spool: "+err.Error(), "source", source)
	} else if err != nil {
		return nil, fmt.Errorf("slicewatch: cannot make a spool: %w", err)
	}
	return &Emitter{
		source:       source,
		events:       slices.Clone(events),
		options:      options,
		spool:        spool,
		failure:      err,
		isGuessing:   true,
		checkAtNs:    momentNs() + checkEveryNs,
		quietUntilNs: map[string]int64{},
		untold:       map[string][]int64{},
	}, nil
}

// Emit writes an event to the spool, and never waits for the agent. It returns false if the event
// was dropped. That is a gap, so the caller need not look.
func (e *Emitter) Emit(event string, fields ...Field) bool {
	cause := causeIn(fields)
	e.mutex.Lock()
	moment := momentNs()
	problem := e.write(moment, event, fields, cause)
	isKept := problem == ""
	if isKept {
		e.emitted++
	} else {
		e.dropped++
	}
	if isKept && moment > e.checkAtNs {
		e.checkAtNs = moment + checkEveryNs
		problem = e.problem()
	}
	kind, _, _ := strings.Cut(problem, ":")
	isNews := problem != "" && moment >= e.quietUntilNs[kind]
	if isNews {
		e.quietUntilNs[kind] = moment + int64(time.Minute)
	}
	e.mutex.Unlock()
	// A log's handler may be slow, or may emit.
	if isNews {
		e.options.Logger.Warn("slicewatch: the source "+problem, "source", e.source)
	}
	return isKept
}

// write returns what went wrong, if anything did.
func (e *Emitter) write(moment int64, event string, fields []Field, cause tag) (problem string) {
	if !e.hasSpool(moment) {
		e.untold[event] = append(e.untold[event][:min(1, len(e.untold[event]))], moment)
		return "is dropping events, because it cannot make a spool"
	}
	nowNs := e.nowNs(moment)
	json, isWhole := describe(e.json[:0], event, fields)
	if !isWhole {
		problem = "dropped an event that is too large"
	}
	isAhead := cause.timeNs > nowNs+maxAheadNs
	// A guess of the time cannot show a tag to be wrong, so the cluster decides.
	if isAhead && !e.isGuessing {
		problem = "dropped an event whose tag is over 1 s ahead of the cluster"
	} else if cause.timeNs != 0 {
		json = append(append(append(json, `,"@after":"`...), cause.String()...), '"')
	}
	if problem != "" {
		json = append(json, `,"@lost":true`...)
	}
	e.json = append(json, '}')
	e.lastNs = max(nowNs, e.lastNs+1)
	if !isAhead {
		e.lastNs = max(e.lastNs, cause.timeNs+1)
	}
	e.lastEventNs = e.lastNs
	if !e.spool.append(moment, e.lastNs, e.json) {
		e.spool.drop(moment, event)
		return "is dropping events, because its buffer is full"
	}
	return problem
}

// hasSpool makes a new one after Close, or if the last is out of reach. The new one comes before
// the old one's end, so that the agent keeps rules waiting for it.
func (e *Emitter) hasSpool(moment int64) bool {
	old := e.spool
	if old != nil {
		if old.isInReach(moment) {
			return true
		}
		old.mend()
	}
	if e.spool, e.failure = openSpool(e.source, e.events, e.options); e.spool != nil {
		for event, moments := range e.untold {
			for _, dropped := range moments {
				e.spool.drop(dropped, event)
			}
		}
		clear(e.untold)
	} else if old != nil && old.isIntact() {
		// Until it has another, the old one can at least tell of drops.
		e.spool, old = old, nil
	}
	if old != nil {
		old.close()
	}
	return e.spool != nil
}

func (e *Emitter) nowNs(moment int64) int64 {
	nowNs := e.spool.clusterTimeNs(moment)
	endsGuess := e.isGuessing && e.spool.knowsTime
	e.isGuessing = !e.spool.knowsTime
	if e.lastNs > nowNs+2*maxAheadNs || endsGuess && e.lastNs > nowNs+maxAheadNs {
		// That time came from a wall clock that has proved wrong.
		e.lastNs, e.lastEventNs = nowNs, nowNs
	}
	return nowNs
}

// Tag gives a causal tag that follows every event so far. It is for After, in any process.
func (e *Emitter) Tag() string {
	return e.TagAfter("")
}

// TagAfter gives a tag that also follows one that was received, in order to pass that on.
func (e *Emitter) TagAfter(received string) string {
	other := parseTag(received)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if other.timeNs > e.lastEventNs+quietNs {
		return other.String()
	}
	own := e.ownTag()
	if other.timeNs > own.timeNs {
		return other.String()
	}
	return own.String()
}

func (e *Emitter) ownTag() tag {
	if e.spool == nil {
		return tag{timeNs: e.lastNs}
	}
	nowNs := e.nowNs(momentNs())
	if e.isGuessing {
		// Later events may get earlier times, so this giver stands for the last event alone.
		return tag{e.lastEventNs, ^e.spool.incarnation}
	}
	e.lastNs = max(nowNs, e.lastNs)
	return tag{e.lastNs, e.spool.incarnation}
}

// WaitUntilWatched returns once the cluster has heard of this source, and so waits for its events.
// Call it before the service takes work.
func (e *Emitter) WaitUntilWatched(ctx context.Context) error {
	poll := time.NewTicker(10 * time.Millisecond)
	defer poll.Stop()
	for stats := e.Stats(); !stats.Watched; stats = e.Stats() {
		select {
		case <-ctx.Done():
			return fmt.Errorf("slicewatch: the source %s %s: %w", e.source, stats.Problem, ctx.Err())
		case <-poll.C:
		}
	}
	return nil
}

// Stats gives the counts so far, and the present state.
func (e *Emitter) Stats() Stats {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	isWatched := (e.spool != nil || e.failure != nil) && e.hasSpool(momentNs()) && e.spool.isWatched()
	return Stats{e.emitted, e.dropped, isWatched, e.problem()}
}

func (e *Emitter) problem() string {
	if e.failure != nil {
		return "cannot make a spool: " + e.failure.Error()
	} else if e.spool == nil {
		return "has no spool"
	}
	return e.spool.problem()
}

// Close ends the source at once, as the end of the process does, and the agent sends what is left.
// It fails if no agent has reached the cluster lately. A later Emit starts a new source.
func (e *Emitter) Close() error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	// There may be room by now for a spool, which tells of what was dropped without one.
	hasUntold := len(e.untold) > 0 && !e.hasSpool(momentNs())
	spool := e.spool
	e.failure = nil
	if hasUntold {
		return fmt.Errorf("slicewatch: the source %s has dropped events, and had no spool to tell of it", e.source)
	} else if spool == nil {
		return nil
	}
	e.spool = nil
	defer spool.close()
	if !spool.hasAgent() {
		return fmt.Errorf("slicewatch: the source %s %s", e.source, spool.problem())
	}
	return nil
}
