package trace

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// noEnd is the End of a fault or episode whose last line has not been parsed yet.
const noEnd Time = math.MaxInt64

// Period is the time from Begin to End, both included.
type Period struct{ Begin, End Time }

// Overlaps reports whether the period has a time from begin to end.
func (p Period) Overlaps(begin, end Time) bool { return p.Begin <= end && p.End >= begin }

// Fault is one kind of fault on one or more machines. Controller members are named c1, c2, ..., nodes n1, n2, ...,
// and recorders r1, r2, ...
type Fault struct {
	Period
	Name     string
	Machines []string
}

// String returns the form in the fault log: NAME:MACHINE,...
func (f Fault) String() string { return f.Name + ":" + strings.Join(f.Machines, ",") }

// Episode is a period with faults. No fault is in force outside an episode.
type Episode struct {
	Period
	// Faults are in the order of their onsets. A machine has at most one at a time.
	Faults []Fault
}

// ReadEpisodes parses a fault log. Each line begins with a time in Unix nanoseconds. An episode has the line "begin",
// the lines "onset FAULT" and "recovery FAULT" of each fault, and the line "end". start is the wall-clock time of Time 0.
func ReadEpisodes(input io.Reader, start time.Time) ([]Episode, error) {
	var episodes []Episode
	isOpen := false
	scanner := bufio.NewScanner(input)
	for scanner.Scan() {
		timestamp, event, _ := strings.Cut(scanner.Text(), " ")
		nanoseconds, err := strconv.ParseInt(timestamp, 10, 64)
		switch now := time.Unix(0, nanoseconds).Sub(start); {
		case err != nil:
		case isOpen:
			err = episodes[len(episodes)-1].addEvent(now, event)
		case event == "begin":
			episodes = append(episodes, Episode{Period: Period{now, noEnd}})
		default:
			err = errors.New("expected begin")
		}
		if err != nil {
			return nil, fmt.Errorf("fault log line %q: %w", scanner.Text(), err)
		}
		isOpen = episodes[len(episodes)-1].End == noEnd
	}
	if isOpen {
		return nil, fmt.Errorf("fault log: episode %d has no end", len(episodes))
	}
	return episodes, scanner.Err()
}

// addEvent applies a line of the fault log, without its timestamp, to an episode that has not ended.
func (e *Episode) addEvent(now Time, event string) error {
	action, argument, _ := strings.Cut(event, " ")
	name, machines, _ := strings.Cut(argument, ":")
	switch index := slices.IndexFunc(e.Faults, func(fault Fault) bool { return fault.String() == argument }); {
	case action == "onset" && machines != "" && index < 0:
		e.Faults = append(e.Faults, Fault{Period: Period{now, noEnd}, Name: name, Machines: strings.Split(machines, ",")})
	case action == "recovery" && index >= 0 && e.Faults[index].End == noEnd:
		e.Faults[index].End = now
	case event == "end" && !slices.ContainsFunc(e.Faults, func(fault Fault) bool { return fault.End == noEnd }):
		e.End = now
	default:
		return errors.New("expected one onset and then one recovery of each NAME:MACHINE before the episode's end")
	}
	return nil
}
