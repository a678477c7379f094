package slicewatch

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"
	"unsafe"
)

const (
	segmentBytes       = 1 << 20
	maxSocketPathBytes = 107
	offsetLifetimeNs   = int64(100 * time.Millisecond)
	// An agent that reaches its cluster renews its reading twice a second.
	agentLifetimeNs = int64(5 * time.Second)
)

// A spool is the files of one incarnation of a source, which docs/contributing/protocol.md describes. It is for
// one call at a time.
type spool struct {
	incarnation       uint64
	root, folder      string
	types             map[string]bool
	alive, drops, log *os.File

	mostSegments, segment, bytesInSegment int

	// The moments of the drops that no line has told of yet, or zeros.
	firstDropNs, lastDropNs int64

	offsetNs, offsetUntilNs int64
	looksAgainNs, shiftNs   int64
	knowsTime               bool
	header, line            []byte
}

// clockShiftNs gives how far a time namespace has put the monotonic clock ahead of its host's.
func clockShiftNs() int64 {
	text, _ := os.ReadFile("/proc/self/timens_offsets")
	var clock string
	var seconds, nanos int64
	fmt.Sscan(string(text), &clock, &seconds, &nanos)
	return seconds*int64(time.Second) + nanos
}

// momentNs reads CLOCK_MONOTONIC, which the agent shares. Package time hides its origin.
func momentNs() int64 {
	const clockMonotonic = 1
	return readClock(clockMonotonic)
}

// unslewedNs reads CLOCK_MONOTONIC_RAW, which no time daemon speeds up or slows down.
func unslewedNs() int64 {
	const clockMonotonicRaw = 4
	return readClock(clockMonotonicRaw)
}

func readClock(clock uintptr) int64 {
	var now syscall.Timespec
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clock, uintptr(unsafe.Pointer(&now)), 0)
	return now.Nano()
}

// spoolRoot makes the folder that the agent serves. No other user may own the default.
func spoolRoot(chosen string) (string, error) {
	if chosen == "" {
		chosen = os.Getenv("SLICEWATCH_SPOOL_DIR")
	}
	if chosen != "" {
		return filepath.Abs(chosen)
	}
	root := fmt.Sprintf("/dev/shm/slicewatch-%d", os.Geteuid())
	var stat syscall.Stat_t
	if err := errors.Join(os.MkdirAll(root, 0o700), syscall.Lstat(root, &stat)); err != nil {
		return "", err
	}
	if int(stat.Uid) != os.Geteuid() {
		return "", fmt.Errorf("%s belongs to another user. Set SLICEWATCH_SPOOL_DIR", root)
	}
	return root, nil
}

func openSpool(source string, events []string, options Options) (*spool, error) {
	root, err := spoolRoot(options.SpoolDir)
	if err != nil {
		return nil, err
	}
	var random [8]byte
	if _, err := rand.Read(random[:]); err != nil {
		return nil, err
	}
	s := &spool{
		incarnation:  binary.BigEndian.Uint64(random[:]),
		root:         root,
		folder:       filepath.Join(root, "clients", fmt.Sprintf("%x", random)),
		types:        map[string]bool{},
		mostSegments: max(2, options.BufferBytes/segmentBytes),
		offsetNs:     time.Now().UnixNano() - momentNs(),
		shiftNs:      clockShiftNs(),
	}
	for _, event := range events {
		s.types[event] = true
	}
	if len(s.path("alive")) > maxSocketPathBytes {
		return nil, fmt.Errorf("%s is too long a path for a Unix socket", root)
	}
	if err := s.createFiles(source, events); err != nil {
		s.close()
		os.RemoveAll(s.folder)
		return nil, err
	}
	return s, nil
}

func (s *spool) createFiles(source string, events []string) (err error) {
	if err = os.MkdirAll(s.folder, 0o700); err != nil {
		return err
	}
	if err = s.listen(); err != nil {
		return err
	}
	if err = s.createDrops(); err != nil {
		return err
	}
	if s.log, err = s.create("0.log"); err != nil {
		return err
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return err
	}
	s.header, err = json.Marshal(map[string]any{
		"version":     3,
		"source":      source,
		"incarnation": filepath.Base(s.folder),
		"events":      events,
		"boot":        strings.TrimSpace(string(boot)),
		"shiftNs":     s.shiftNs,
	})
	if err != nil {
		return err
	}
	return s.writeHeader()
}

func (s *spool) createDrops() error {
	drops, err := s.create("drops")
	if err != nil {
		return err
	}
	s.drops.Close()
	s.drops = drops
	if _, err = drops.Write(make([]byte, 32)); err == nil && s.firstDropNs != 0 {
		s.writeDrops()
	}
	return err
}

func (s *spool) writeHeader() error {
	if err := os.WriteFile(s.path("draft"), s.header, 0o600); err != nil {
		return err
	}
	return os.Rename(s.path("draft"), s.path("source.json"))
}

// listen shows the agent that this process lives. Package net would bring in cgo by default.
func (s *spool) listen() error {
	socket, err := syscall.Socket(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	s.alive = os.NewFile(uintptr(socket), s.path("alive"))
	if err := syscall.Bind(socket, &syscall.SockaddrUnix{Name: s.path("alive")}); err != nil {
		return err
	}
	return syscall.Listen(socket, syscall.SOMAXCONN)
}

func (s *spool) path(name string) string {
	return filepath.Join(s.folder, name)
}

func (s *spool) create(name string) (*os.File, error) {
	return os.OpenFile(s.path(name), os.O_WRONLY|os.O_CREATE, 0o600)
}

func (s *spool) has(name string) bool {
	_, err := os.Lstat(s.path(name))
	return err == nil
}

// isIntact reports whether its log has not been deleted.
func (s *spool) isIntact() bool {
	var stat syscall.Stat_t
	return syscall.Fstat(int(s.log.Fd()), &stat) == nil && stat.Nlink > 0
}

// isInReach looks now and then whether a cleaner or a change of user has taken its files.
func (s *spool) isInReach(moment int64) bool {
	if moment < s.looksAgainNs && s.bytesInSegment < segmentBytes {
		return true
	}
	s.looksAgainNs = moment + offsetLifetimeNs
	return s.isIntact() && s.has("alive") && s.has("drops") && s.has("source.json")
}

// mend puts back what an agent needs in order to send the rest and close the source, if it can.
func (s *spool) mend() {
	if (s.has("drops") || s.createDrops() == nil) && !s.has("source.json") {
		s.writeHeader()
	}
}

// clusterTimeNs adds the agent's offset to a moment, or the wall clock's until there is one.
func (s *spool) clusterTimeNs(moment int64) int64 {
	if moment >= s.offsetUntilNs || !s.knowsTime && s.isWatched() {
		s.offsetUntilNs = moment + offsetLifetimeNs
		isFresh, leadNs := s.readAgent()
		text, _ := os.ReadFile(s.path("../clock"))
		if offsetNs, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			s.offsetNs = offsetNs + leadNs
			s.knowsTime = s.knowsTime || isFresh || s.isWatched()
		}
	}
	return moment + s.offsetNs
}

// append writes an event to the log, and returns false if there is no room.
func (s *spool) append(moment, timeNs int64, json []byte) bool {
	if !s.hasRoom() {
		return false
	}
	line := s.line[:0]
	if s.firstDropNs != 0 {
		line = fmt.Appendf(line, "gap %d %d\n", s.firstDropNs, s.lastDropNs)
	}
	// With the lead on the unslewed clock, an agent that is away now can rule out a slew.
	line = append(strconv.AppendInt(line, moment, 10), ',')
	line = append(strconv.AppendInt(line, moment-unslewedNs(), 10), ',')
	line = append(strconv.AppendInt(line, momentNs()-moment, 10), ' ')
	line = append(strconv.AppendInt(line, timeNs, 10), ' ')
	s.line = append(append(line, json...), '\n')
	written, err := s.log.Write(s.line)
	s.bytesInSegment += written
	if err == nil {
		s.firstDropNs = 0
	} else if written > 0 {
		// Nothing may follow half a line.
		s.bytesInSegment = segmentBytes
	}
	return err == nil
}

func (s *spool) hasRoom() bool {
	if s.bytesInSegment < segmentBytes {
		return true
	}
	if s.has(fmt.Sprintf("%d.log", s.segment+1-s.mostSegments)) {
		return false
	}
	next, err := s.create(fmt.Sprintf("%d.log", s.segment+1))
	if err != nil {
		return false
	}
	s.log.Close()
	s.log, s.segment, s.bytesInSegment = next, s.segment+1, 0
	return true
}

// drop records a drop in place, which needs no room.
func (s *spool) drop(moment int64, event string) {
	if !s.types[event] && eventName.MatchString(event) {
		s.types[event] = os.WriteFile(s.path("type-"+event), nil, 0o600) == nil
	}
	if s.firstDropNs == 0 || moment < s.firstDropNs {
		s.firstDropNs = moment
	}
	s.lastDropNs = max(s.lastDropNs, moment)
	s.writeDrops()
}

func (s *spool) writeDrops() {
	var words [16]byte
	binary.BigEndian.PutUint64(words[:], uint64(s.firstDropNs))
	binary.BigEndian.PutUint64(words[8:], uint64(s.lastDropNs))
	s.drops.WriteAt(words[:], 0)
}

func (s *spool) isWatched() bool {
	return s.has("watched")
}

// readAgent gives whether the agent has the time, and how far its moments are ahead of these.
func (s *spool) readAgent() (isFresh bool, leadNs int64) {
	text, _ := os.ReadFile(filepath.Join(s.root, "reading"))
	var other string
	var readNs int64
	shiftNs := s.shiftNs
	words, _ := fmt.Sscan(string(text), &other, &readNs, &other, &other, &shiftNs)
	leadNs = shiftNs - s.shiftNs
	ageNs := momentNs() + leadNs - readNs
	return words >= 2 && ageNs >= 0 && ageNs < agentLifetimeNs, leadNs
}

func (s *spool) hasAgent() bool {
	isFresh, _ := s.readAgent()
	return isFresh && !s.has("stalled")
}

// problem says what keeps its events from the cluster, if anything does.
func (s *spool) problem() string {
	state := "has had no answer from an agent"
	if s.has("stalled") {
		return "has an agent whose batches the cluster does not take. The agent's log says why"
	} else if s.isWatched() {
		if s.hasAgent() {
			return ""
		}
		state = "has lost its agent"
	}
	return fmt.Sprintf("%s. Does `slicewatch agent` serve %s, and reach the cluster?", state, s.root)
}

// close lets the agent close the source, once it has sent the rest.
func (s *spool) close() {
	s.log.Close()
	s.drops.Close()
	s.alive.Close()
}
