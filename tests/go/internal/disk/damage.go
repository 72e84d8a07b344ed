package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
)

const blockBytes = 4096

// Damage spoils one random file in one random way, and says how. It picks among the files whose
// names end in the suffix, if there are any. The process must be dead.
func (d *Disk) Damage(random *rand.Rand, suffix string) (string, error) {
	files, err := d.files()
	isOther := func(file dataFile) bool { return !strings.HasSuffix(file.path, suffix) }
	if aimed := slices.DeleteFunc(slices.Clone(files), isOther); len(aimed) > 0 {
		files = aimed
	}
	if err != nil || len(files) == 0 {
		return "", errors.Join(errors.New("no file to damage"), err)
	}
	path := files[random.IntN(len(files))].path
	content, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	// Damage to the zeros of a preallocated file would test little.
	used := max(1, len(bytes.TrimRight(content, "\x00")))
	at := random.IntN(used)
	where := fmt.Sprintf("%s at byte %d of %d", strings.TrimPrefix(path, d.dataDir+"/"), at, used)
	if err := d.Settle(); err != nil {
		return "", err
	}
	switch random.IntN(5) {
	case 0:
		return "delete " + strings.TrimPrefix(path, d.dataDir+"/"), os.Remove(path)
	case 1:
		return "truncate " + where, os.Truncate(path, int64(at))
	case 2:
		block := at / blockBytes * blockBytes
		clear(content[block:min(block+blockBytes, len(content))])
		return "zero the block of " + where, os.WriteFile(path, content, 0o644)
	default:
		content[at] ^= 1 << random.IntN(8)
		return "flip a bit of " + where, os.WriteFile(path, content, 0o644)
	}
}
