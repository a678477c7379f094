package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strconv"
	"strings"
	"syscall"

	"slicewatch"
)

func main() {
	bufferBytes, _ := strconv.Atoi(os.Args[2])
	emitter, err := slicewatch.New(os.Args[1], os.Args[3:], slicewatch.Options{BufferBytes: bufferBytes})
	if _, isAtOnce := os.LookupEnv("SCRIPTED_AT_ONCE"); err == nil && !isAtOnce {
		err = emitter.WaitUntilWatched(context.Background())
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("connected")
	lines := bufio.NewScanner(os.Stdin)
	lines.Buffer(nil, 1<<20)
	for lines.Scan() {
		switch words := strings.Split(lines.Text(), " "); words[0] {
		case "pass":
			fmt.Println(emitter.TagAfter(words[1]))
		case "close":
			if emitter.Close() == nil {
				fmt.Println("closed")
			} else {
				fmt.Println("unsent")
			}
		case "user":
			user, _ := strconv.Atoi(words[1])
			if err := syscall.Setuid(user); err != nil {
				log.Fatal(err)
			}
			fmt.Println("changed")
		default:
			status := "DROPPED"
			if emitter.Emit(words[0], fieldsOf(words)...) {
				status = "BUFFERED"
			}
			fmt.Println(status, emitter.Tag())
		}
	}
}

func fieldsOf(words []string) []slicewatch.Field {
	fields := []slicewatch.Field{slicewatch.String("hold", words[1])}
	if len(words) > 2 {
		fields = append(fields, slicewatch.After(words[2]))
	}
	if len(words) > 3 {
		amount := slicewatch.String("amount", "\xff")
		if number, err := strconv.ParseInt(words[3], 10, 64); err == nil {
			amount = slicewatch.Int("amount", number)
		}
		fields = append(fields, amount, slicewatch.String("note", words[4]))
		fields = append(fields, slicewatch.Int("@time", 1), slicewatch.String("@source", "other"))
	}
	return fields
}
