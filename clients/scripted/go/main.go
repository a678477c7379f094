package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"

	"slicewatch"
)

func main() {
	emitter, err := slicewatch.New(os.Args[1], []string{"hold", "capture", "release"}, slicewatch.Options{})
	if err == nil {
		err = emitter.WaitUntilWatched(context.Background())
	}
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("connected")
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		words := append(strings.Split(lines.Text(), " "), "")
		status := "DROPPED"
		if emitter.Emit(words[0], slicewatch.String("hold", words[1]), slicewatch.After(words[2])) {
			status = "BUFFERED"
		}
		fmt.Println(status, emitter.Tag())
	}
}
