package slicewatch

import (
	"strconv"
	"strings"
	"unicode/utf8"
)

const (
	maxEventBytes = 256 << 10
	maxKeyBytes   = 512
)

// A Field is one of an event's values, its causal tag or its trace ID. The zero Field is ignored.
type Field struct {
	kind   fieldKind
	name   string
	text   string
	number int64
}

type fieldKind uint8

const (
	textKind fieldKind = iota + 1
	intKind
	boolKind
	afterKind
	traceKind
)

// String gives a key, a text, or a decimal such as "12.50". Invalid UTF-8 is a wrong field.
func String(name, value string) Field {
	return Field{kind: textKind, name: name, text: value}
}

// Int gives an int, a whole decimal, or a key of those digits.
func Int(name string, value int64) Field {
	return Field{kind: intKind, name: name, number: value}
}

// Bool gives a bool.
func Bool(name string, value bool) Field {
	return Field{kind: boolKind, name: name, text: strconv.FormatBool(value)}
}

// After orders the event after a causal tag. One that is empty or damaged orders nothing.
func After(tag string) Field {
	return Field{kind: afterKind, text: tag}
}

// Trace gives a W3C trace ID or traceparent for the evidence. A field named trace takes its place.
func Trace(id string) Field {
	return Field{kind: traceKind, text: id}
}

// describe appends an event as JSON, without its last brace. If that is too large it keeps only
// what may be keys, and isWhole is false.
func describe(out []byte, event string, fields []Field) (json []byte, isWhole bool) {
	start := len(out)
	for attempt, mostTextBytes := range [...]int{maxEventBytes, maxKeyBytes} {
		json, isWhole = appendMembers(out[:start], event, fields, mostTextBytes)
		if len(json)-start <= maxEventBytes {
			return json, isWhole && attempt == 0
		}
	}
	json, _ = appendMembers(out[:start], event[:min(len(event), maxKeyBytes)], nil, 0)
	return json, false
}

func appendMembers(out []byte, event string, fields []Field, mostTextBytes int) ([]byte, bool) {
	out = appendString(append(out, `{"@event":`...), event)
	isWhole, trace, hasTraceField := true, "", false
	for _, field := range fields {
		switch {
		case field.kind == traceKind && len(field.text) <= maxKeyBytes:
			trace = field.text
		case field.kind == 0 || field.kind >= afterKind || !utf8.ValidString(field.name):
		case strings.HasPrefix(field.name, "@"):
			// The cluster would obey some such members. No rule can declare a field of such a name.
		case len(field.text) > mostTextBytes:
			isWhole = false
		default:
			hasTraceField = hasTraceField || field.name == "trace"
			out = appendValue(append(appendString(append(out, ','), field.name), ':'), field)
		}
	}
	if trace != "" && !hasTraceField {
		out = appendString(append(out, `,"trace":`...), trace)
	}
	return out, isWhole
}

func appendValue(out []byte, field Field) []byte {
	switch field.kind {
	case intKind:
		return strconv.AppendInt(out, field.number, 10)
	case boolKind:
		return append(out, field.text...)
	default:
		return appendString(out, field.text)
	}
}

// appendString gives what no field can be for invalid UTF-8. Package json would mend it, and so
// join two keys, and a plain null would pass for an absent optional field.
func appendString(out []byte, text string) []byte {
	if !utf8.ValidString(text) {
		return append(out, "[null]"...)
	}
	const digits = "0123456789abcdef"
	out = append(out, '"')
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case c == '"' || c == '\\':
			out = append(out, '\\', c)
		case c < ' ':
			out = append(out, '\\', 'u', '0', '0', digits[c>>4], digits[c&15])
		default:
			out = append(out, c)
		}
	}
	return append(out, '"')
}

func causeIn(fields []Field) (cause tag) {
	for _, field := range fields {
		if field.kind == afterKind && field.text != "" {
			if given := parseTag(field.text); given.timeNs > cause.timeNs {
				cause = given
			}
		}
	}
	return cause
}
