// Command believer is the Go module's subject in package beliefs, which describes the roles.
package main

import (
	"encoding/json"
	"log"
	"os"
)

func main() {
	roles := map[string]func(args []string){"believer": believe, "witness": bearWitness, "member": answer, "joiner": joinAll, "leaver": leaveInRounds}
	if len(os.Args) < 3 || roles[os.Args[1]] == nil {
		log.Fatal("usage: believer believer|witness|member|joiner|leaver ARGUMENT...")
	}
	roles[os.Args[1]](os.Args[2:])
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func printJSON(value any) {
	must(os.Stdout.Write(append(must(json.Marshal(value)), '\n')))
}
