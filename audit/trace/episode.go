package trace

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
)

// Episode is a period with faults. No fault is in force outside an episode.
type Episode struct {
	Begin, End Time
	// Machines lists those that had a fault. Controller members are named c1, c2, ..., and nodes n1, n2, ...
	Machines []string
	Faults   []string
}

// ReadEpisodes parses a fault log, whose lines alternate between "UNIX_NANOSECONDS begin MACHINE,... FAULT,..." and
// "UNIX_NANOSECONDS end". start is the wall-clock time of Time 0.
func ReadEpisodes(input io.Reader, start time.Time) ([]Episode, error) {
	var episodes []Episode
	isOpen := false
	scanner := bufio.NewScanner(input)
	for scanner.Scan() {
		timestamp, rest, _ := strings.Cut(scanner.Text(), " ")
		nanoseconds, err := strconv.ParseInt(timestamp, 10, 64)
		if err != nil {
			return nil, fmt.Errorf("fault log line %q: %w", scanner.Text(), err)
		}
		now := time.Unix(0, nanoseconds).Sub(start)
		switch fields := strings.Fields(rest); {
		case !isOpen && len(fields) == 3 && fields[0] == "begin":
			episodes = append(episodes, Episode{Begin: now, Machines: strings.Split(fields[1], ","), Faults: strings.Split(fields[2], ",")})
		case isOpen && rest == "end":
			episodes[len(episodes)-1].End = now
		default:
			return nil, fmt.Errorf("fault log line %q: expected alternating begin and end lines", scanner.Text())
		}
		isOpen = !isOpen
	}
	if isOpen {
		return nil, fmt.Errorf("fault log: episode %d has no end", len(episodes))
	}
	return episodes, scanner.Err()
}
