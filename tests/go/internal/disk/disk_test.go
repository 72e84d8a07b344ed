package disk

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func newDisk(t *testing.T) *Disk {
	library, err := Build(t.TempDir())
	require.NoError(t, err)
	d, err := New(library, filepath.Join(t.TempDir(), "data"))
	require.NoError(t, err)
	require.NoError(t, os.Mkdir(d.dataDir, 0o755))
	return d
}

// run runs a shell script on the disk. "sync FILE" calls fsync.
func (d *Disk) run(script string) error {
	shell := exec.Command("sh", "-ec", script)
	shell.Dir, shell.Env = d.dataDir, append(os.Environ(), d.Env()...)
	return shell.Run()
}

func (d *Disk) content(t *testing.T) string {
	content, err := os.ReadFile(filepath.Join(d.dataDir, "file"))
	require.NoError(t, err)
	return string(content)
}

// writer is perl, because the shell's tools write through standard output, which is not data.
func writer(text, mode string) string {
	return `perl -e 'open(F, "` + mode + `", "file"); syswrite(F, "` + text + `") or exit 1'; `
}

func TestPowerCutKeepsOnlyWhatWasSynced(t *testing.T) {
	d := newDisk(t)
	require.NoError(t, d.run(writer("synced", ">>")+"sync file; "+writer(" lost", ">>")+writer("SY", "+<")))
	require.Equal(t, "SYnced lost", d.content(t))
	atRisk, err := d.CutPower(rand.New(rand.NewPCG(1, 1)), false)
	require.NoError(t, err)
	require.Equal(t, 2, atRisk)
	require.Equal(t, "synced", d.content(t))
}

// A kill can end a note at any byte, and the next process adds its own to the same journal.
func TestNoteThatAKillCutShortSpoilsNoLaterOne(t *testing.T) {
	for _, missing := range []int64{1, 20} {
		d := newDisk(t)
		require.NoError(t, d.run(writer("synced", ">>")+"sync file; "+writer("sy", "+<")))
		journal, err := os.Stat(d.journalPath())
		require.NoError(t, err)
		require.NoError(t, os.Truncate(d.journalPath(), journal.Size()-missing))
		require.NoError(t, d.run(writer(" lost", ">>")))
		atRisk, err := d.CutPower(rand.New(rand.NewPCG(1, 1)), false)
		require.NoError(t, err)
		require.Equal(t, 1, atRisk)
		require.Equal(t, "synced", d.content(t))
	}
}

func TestModesFailTheirCalls(t *testing.T) {
	d := newDisk(t)
	require.NoError(t, d.Set(State{Mode: Full}))
	require.Error(t, d.run(writer("text", ">>")))
	require.NoError(t, d.Set(State{Mode: SyncFails}))
	require.NoError(t, d.run(writer("text", ">>")))
	require.Error(t, d.run("sync file"))
	require.NoError(t, d.Set(State{Mode: Stalled}))
	require.Error(t, d.run("timeout 0.3 sync file"))
	require.NoError(t, d.Set(State{}))
	require.NoError(t, d.run("sync file"))
}
