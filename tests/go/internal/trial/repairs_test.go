package trial

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyALogThatWasNeverCreatedMayBeMissing(t *testing.T) {
	const (
		starting  = `{"message":"starting"}`
		creating  = `{"message":"the log is new, damaged or copied, so it is a new incarnation"}`
		recovered = `{"message":"recovered the data folder"}`
		missing   = `{"message":"repairing this node from its peers","loss":"the log is missing"}`
		damaged   = `{"message":"repairing this node from its peers","loss":"a bad checksum"}`
	)
	count := func(lines ...string) int { return len(lossesIn([]byte(strings.Join(lines, "\n")))) }
	require.Equal(t, 0, count(starting, creating, starting, missing))
	require.Equal(t, 1, count(starting, creating, recovered, starting, missing))
	require.Equal(t, 1, count(starting, creating, starting, damaged))
	require.Equal(t, 1, count(starting, missing, creating, starting, missing))
}
