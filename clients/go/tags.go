package slicewatch

import (
	"fmt"
	"hash/fnv"
	"strconv"
	"strings"
	"time"
)

// A tag is a time, in ns since 1970, that its bearer comes after, and whose events it follows.
// The zero tag orders nothing.
type tag struct {
	timeNs int64
	giver  uint64
}

// String gives hex digits: 16 of the time, 16 of the giver if there is one, and 4 to detect damage.
func (t tag) String() string {
	if t.giver == 0 {
		return fmt.Sprintf("%016x%04x", t.timeNs, t.check())
	}
	return fmt.Sprintf("%016x%016x%04x", t.timeNs, t.giver, t.check())
}

func (t tag) check() uint64 {
	const prime = 65521
	return (uint64(t.timeNs)%prime+t.giver%prime)%prime + 1
}

// parseTag reads hex digits, a time, or TIME@SOURCE. Anything else gives the zero tag.
func parseTag(text string) tag {
	if (len(text) == 20 || len(text) == 36) && strings.Trim(text, "0123456789abcdefABCDEF") == "" {
		return parseHexTag(text)
	}
	when, name, isNamed := strings.Cut(text, "@")
	timeNs := parseTime(when)
	if timeNs <= 0 || (isNamed && name == "") {
		return tag{}
	}
	if !isNamed {
		return tag{timeNs: timeNs}
	}
	hash := fnv.New64a()
	hash.Write([]byte(name))
	return tag{timeNs, hash.Sum64()}
}

func parseHexTag(text string) tag {
	end := len(text) - 4
	timeNs, err := strconv.ParseInt(text[:16], 16, 64)
	// A tag with no giver has no digits here, which gives 0.
	giver, _ := strconv.ParseUint(text[16:end], 16, 64)
	check, _ := strconv.ParseUint(text[end:], 16, 64)
	if read := (tag{timeNs, giver}); err == nil && read.check() == check {
		return read
	}
	return tag{}
}

// parseTime reads nanoseconds or RFC 3339, and gives 0 for anything else.
func parseTime(text string) int64 {
	if timeNs, err := strconv.ParseUint(text, 10, 63); err == nil {
		return int64(timeNs)
	}
	when, err := time.Parse(time.RFC3339, strings.ToUpper(strings.Replace(text, " ", "T", 1)))
	// Nanoseconds fit in 64 bits only until 2262.
	if err != nil || when.Year() < 1970 || when.Year() > 2261 {
		return 0
	}
	return when.UnixNano()
}
