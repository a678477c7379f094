package slicewatch

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"testing"
)

// These tests need no cluster. ClientCasesTest runs this client against a real one.

func start(t testing.TB, bufferBytes int) *Emitter {
	// A test's own folder may be too long a path for a socket.
	folder, err := os.MkdirTemp("/dev/shm", "spool")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { os.RemoveAll(folder) })
	quiet := slog.New(slog.NewTextHandler(io.Discard, nil))
	emitter, err := New("shop", []string{"hold"}, Options{folder, bufferBytes, quiet})
	if err != nil {
		t.Fatal(err)
	}
	return emitter
}

func linesOf(t *testing.T, emitter *Emitter, segment string) []string {
	text, err := os.ReadFile(emitter.spool.path(segment))
	if err != nil {
		t.Fatal(err)
	}
	return strings.Split(strings.TrimSuffix(string(text), "\n"), "\n")
}

func expect[T comparable](t *testing.T, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("got %v, want %v", got, want)
	}
}

func TestValuesAreJSON(t *testing.T) {
	emitter := start(t, 0)
	emitter.Emit("hold", String("key", "a\"\\\n\x00口"), Int("n", -7), Bool("ok", true),
		String("bytes", "\xff"), Trace("abc"), Field{})

	var got map[string]any
	line := strings.SplitN(linesOf(t, emitter, "0.log")[0], " ", 3)[2]
	expect(t, json.Unmarshal([]byte(line), &got), nil)
	expect(t, fmt.Sprint(got), "map[@event:hold bytes:[<nil>] key:a\"\\\n\x00口 n:-7 ok:true trace:abc]")
}

func TestAnEventThatItsEscapesMakeTooLargeIsLostWithItsKeys(t *testing.T) {
	emitter := start(t, 0)
	note := strings.Repeat("\n", 100_000)

	expect(t, emitter.Emit("hold", String("hold", "h1"), String("note", note)), false)

	line := strings.SplitN(linesOf(t, emitter, "0.log")[0], " ", 3)[2]
	expect(t, line, `{"@event":"hold","hold":"h1","@lost":true}`)
}

func TestAFullBufferDropsAndTellsOfIt(t *testing.T) {
	emitter := start(t, 2<<20)
	for emitter.Emit("hold", String("note", strings.Repeat("x", 1000))) {
	}
	expect(t, emitter.Emit("undeclared"), false)

	segments, _ := filepath.Glob(emitter.spool.path("*.log"))
	expect(t, len(segments), 2)
	expect(t, emitter.spool.has("type-undeclared"), true)
	words, _ := os.ReadFile(emitter.spool.path("drops"))
	firstNs, lastNs := binary.BigEndian.Uint64(words), binary.BigEndian.Uint64(words[8:])
	expect(t, 0 < firstNs && firstNs < lastNs, true)

	os.Remove(segments[0])
	expect(t, emitter.Emit("hold"), true)
	expect(t, linesOf(t, emitter, "2.log")[0], fmt.Sprintf("gap %d %d", firstNs, lastNs))
	expect(t, emitter.Stats().Dropped, 2)
}

func TestGoroutinesWriteInTheOrderOfTheirTimes(t *testing.T) {
	emitter := start(t, 0)
	var group sync.WaitGroup
	for i := 0; i < 8; i++ {
		group.Add(1)
		go func() {
			defer group.Done()
			for n := int64(0); n < 500; n++ {
				emitter.Emit("hold", Int("hold", n), After(emitter.Tag()))
			}
		}()
	}
	group.Wait()

	lines := linesOf(t, emitter, "0.log")
	expect(t, len(lines), 4000)
	var lastNs int64
	for _, line := range lines {
		timeNs, _ := strconv.ParseInt(strings.Fields(line)[1], 10, 64)
		expect(t, timeNs > lastNs, true)
		lastNs = timeNs
	}
}

func TestWithNoAgentCloseFailsAndALaterEventStartsANewSource(t *testing.T) {
	emitter := start(t, 0)
	first := emitter.spool.incarnation

	expect(t, strings.Contains(emitter.Close().Error(), "slicewatch agent"), true)

	expect(t, emitter.Emit("hold"), true)
	expect(t, emitter.spool.incarnation != first, true)
}

func TestADropForWantOfASpoolIsToldByTheNext(t *testing.T) {
	emitter := start(t, 0)
	clients := filepath.Dir(emitter.spool.folder)
	emitter.Close()
	os.RemoveAll(clients)
	os.WriteFile(clients, nil, 0o600)
	expect(t, emitter.Emit("hold"), false)

	os.Remove(clients)
	expect(t, emitter.Emit("hold"), true)

	expect(t, strings.HasPrefix(linesOf(t, emitter, "0.log")[0], "gap "), true)
}

func BenchmarkEmit(b *testing.B) {
	emitter := start(b, 1<<30)
	b.ReportAllocs()
	for i := 0; i < b.N; i++ {
		emitter.Emit("hold", String("account", "a-1234"),
			String("hold", "0b7e7f0c-5f0e-4d0a-9f7e-3c1d2a4b5c6d"), Int("amount", 1200))
	}
}
