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

// A spool is the files of one incarnation of a source, which docs/protocol.md describes. It is for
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
	line                    []byte
}

// momentNs reads CLOCK_MONOTONIC, which the agent shares. Package time hides its origin.
func momentNs() int64 {
	const clockMonotonic = 1
	var now syscall.Timespec
	syscall.RawSyscall(syscall.SYS_CLOCK_GETTIME, clockMonotonic, uintptr(unsafe.Pointer(&now)), 0)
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
	if s.drops, err = s.create("drops"); err != nil {
		return err
	}
	if _, err = s.drops.Write(make([]byte, 32)); err != nil {
		return err
	}
	if s.log, err = s.create("0.log"); err != nil {
		return err
	}
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return err
	}
	header, err := json.Marshal(map[string]any{
		"version":     2,
		"source":      source,
		"incarnation": filepath.Base(s.folder),
		"events":      events,
		"boot":        strings.TrimSpace(string(boot)),
	})
	if err != nil {
		return err
	}
	if err = os.WriteFile(s.path("draft"), header, 0o600); err != nil {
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

// has reports whether a file is there. One that cannot be looked at counts as there.
func (s *spool) has(name string) bool {
	_, err := os.Lstat(s.path(name))
	return !errors.Is(err, os.ErrNotExist)
}

// clusterTimeNs adds the agent's offset to a moment, or the wall clock's until there is one.
func (s *spool) clusterTimeNs(moment int64) int64 {
	if moment >= s.offsetUntilNs {
		s.offsetUntilNs = moment + offsetLifetimeNs
		text, _ := os.ReadFile(s.path("../clock"))
		if offsetNs, err := strconv.ParseInt(string(text), 10, 64); err == nil {
			s.offsetNs = offsetNs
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
	line = append(strconv.AppendInt(line, moment, 10), ' ')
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
	var words [16]byte
	binary.BigEndian.PutUint64(words[:], uint64(s.firstDropNs))
	binary.BigEndian.PutUint64(words[8:], uint64(s.lastDropNs))
	s.drops.WriteAt(words[:], 0)
}

func (s *spool) isWatched() bool {
	_, err := os.Lstat(s.path("watched"))
	return err == nil
}

func (s *spool) hasAgent() bool {
	text, _ := os.ReadFile(filepath.Join(s.root, "reading"))
	var boot string
	var readNs int64
	if _, err := fmt.Sscan(string(text), &boot, &readNs); err != nil {
		return false
	}
	ageNs := momentNs() - readNs
	return ageNs >= 0 && ageNs < agentLifetimeNs
}

// problem says what keeps its events from the cluster, if anything does.
func (s *spool) problem() string {
	state := "has had no answer from an agent"
	if s.isWatched() {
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
