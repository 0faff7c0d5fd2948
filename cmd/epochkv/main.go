// Command epochkv runs the servers, the client commands and the tools of the epochkv store.
package main

import (
	"os"

	"github.com/epochkv/epochkv/internal/cli"
)

func main() { os.Exit(cli.Main()) }
