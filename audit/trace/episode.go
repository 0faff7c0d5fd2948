package trace

import (
	"bufio"
	"fmt"
	"io"
	"strconv"
	"strings"
	"time"
)

// Fault is one kind of fault on one or more machines. Controller members are named c1, c2, ..., nodes n1, n2, ...,
// and recorders r1, r2, ...
type Fault struct {
	Name     string
	Machines []string
}

// String returns the form in the fault log: NAME:MACHINE,...
func (f Fault) String() string { return f.Name + ":" + strings.Join(f.Machines, ",") }

// Episode is a period with faults. No fault is in force outside an episode.
type Episode struct {
	Begin, End Time
	Faults     []Fault
}

// ReadEpisodes parses a fault log, whose lines alternate between "UNIX_NANOSECONDS begin FAULT..." and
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
		case !isOpen && len(fields) > 1 && fields[0] == "begin":
			faults, err := parseFaults(fields[1:])
			if err != nil {
				return nil, fmt.Errorf("fault log line %q: %w", scanner.Text(), err)
			}
			episodes = append(episodes, Episode{Begin: now, Faults: faults})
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

func parseFaults(fields []string) (faults []Fault, err error) {
	for _, field := range fields {
		name, machines, _ := strings.Cut(field, ":")
		if machines == "" {
			return nil, fmt.Errorf("fault %q: expected NAME:MACHINE", field)
		}
		faults = append(faults, Fault{Name: name, Machines: strings.Split(machines, ",")})
	}
	return faults, nil
}
