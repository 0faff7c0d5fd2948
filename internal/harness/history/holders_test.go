package history

import (
	"testing"
	"time"

	"github.com/epochkv/epochkv/api"
)

func TestCheckHoldersRejectsEachBrokenHistory(t *testing.T) {
	const reader = api.SharedPermitCount
	newHold := func(token uint64, permitCount uint32, start, end time.Duration) Hold {
		return Hold{Key: "k", Token: token, PermitCount: permitCount, Start: start, End: end}
	}
	for name, test := range map[string]struct {
		holds   []Hold
		isValid bool
	}{
		"consecutive holders":         {[]Hold{newHold(1, 0, 0, 5), newHold(2, 0, 5, 9)}, true},
		"grant before the deadline":   {[]Hold{newHold(1, 0, 0, 5), newHold(2, 0, 4, 9)}, false},
		"lower token":                 {[]Hold{newHold(2, 0, 0, 5), newHold(1, 0, 6, 9)}, false},
		"one token twice":             {[]Hold{newHold(1, 2, 0, 5), newHold(1, 2, 6, 9)}, false},
		"two of two permits":          {[]Hold{newHold(1, 2, 0, 9), newHold(2, 2, 1, 4), newHold(3, 2, 4, 9)}, true},
		"three of two permits":        {[]Hold{newHold(1, 2, 0, 9), newHold(2, 2, 1, 5), newHold(3, 2, 4, 9)}, false},
		"different permit counts":     {[]Hold{newHold(1, 2, 0, 9), newHold(2, 3, 1, 5)}, false},
		"readers in any order":        {[]Hold{newHold(3, reader, 0, 9), newHold(2, reader, 1, 9), newHold(1, reader, 2, 9)}, true},
		"writer that joins a reader":  {[]Hold{newHold(1, reader, 0, 5), newHold(2, 0, 4, 9)}, false},
		"reader that joins a writer":  {[]Hold{newHold(1, 0, 0, 5), newHold(2, reader, 4, 9)}, false},
		"grant that arrives too late": {[]Hold{newHold(2, 0, 0, 9), newHold(1, 0, 5, 3)}, true},
	} {
		if err := CheckHolders(test.holds); (err == nil) != test.isValid {
			t.Errorf("%s: error %v, expected validity %t", name, err, test.isValid)
		}
	}
}

func TestCheckTransfersRejectsEachBrokenHistory(t *testing.T) {
	for name, test := range map[string]struct {
		states  []Ownership
		isValid bool
	}{
		"transfer after a put": {[]Ownership{{}, {5, "a"}, {5, "a"}, {6, "b"}, {}}, true},
		"unowned interval":     {[]Ownership{{5, "a"}, {}, {7, "b"}}, false},
		"same token":           {[]Ownership{{5, "a"}, {5, "b"}, {}}, false},
		"lower token":          {[]Ownership{{5, "a"}, {4, "b"}}, false},
		"another holder":       {[]Ownership{{5, "a"}, {6, "c"}}, false},
		"lost transfer":        {[]Ownership{{5, "a"}}, false},
		"lost lease":           {[]Ownership{{6, "b"}}, false},
	} {
		err := CheckTransfers([]Transfer{{Key: "k", Token: 5, Successor: "b"}}, map[string][]Ownership{"k": test.states})
		if (err == nil) != test.isValid {
			t.Errorf("%s: error %v, expected validity %t", name, err, test.isValid)
		}
	}
}
