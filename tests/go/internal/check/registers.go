package check

import (
	"time"

	"github.com/anishathalye/porcupine"

	"tidewater/tests/internal/history"
)

// searchTimeout bounds the search for one key. Running out of it fails the check.
const searchTimeout = 5 * time.Minute

// register models one key by its value alone; an absent key is empty. It ignores revisions, so
// it gives a second opinion that does not lean on the servers' own numbering.
var register = porcupine.Model{
	Init: func() any { return "" },
	Step: func(state, input, _ any) (bool, any) {
		op := input.(*history.Op)
		switch op.Kind {
		case history.Get:
			if len(op.KVs) == 0 {
				return state == "", state
			}
			return state == op.KVs[0].Value, state
		case history.Swap:
			if op.Failed {
				return state != op.Expect, state
			}
			return state == op.Expect, op.Value
		case history.Delete:
			return true, ""
		default:
			return true, op.Value
		}
	},
}

// registersAreLinearizable searches, key by key, for an order of the calls that explains every
// reply and respects real time.
func registersAreLinearizable(m *model, report reporter) {
	calls := map[history.Range][]porcupine.Operation{}
	for i := range m.Ops {
		op := &m.Ops[i]
		if op.End != "" && op.Kind != history.Delete || op.Lease != 0 || op.At != 0 {
			continue
		}
		end := op.Return
		if puts := m.stored[op.Value]; op.Writes() && op.Outcome == history.Unknown && len(puts) > 0 {
			// Left open for ever, each lost reply would double the search. The log tells which
			// of these writes took effect, and by when.
			end = m.seen[puts[0].Mod]
		} else if !linearizable(*op) {
			continue
		}
		call := porcupine.Operation{Input: op, Call: int64(op.Call), Return: int64(end)}
		calls[op.Range] = append(calls[op.Range], call)
	}
	for keys, operations := range calls {
		if keys.End != "" {
			continue
		}
		key := keys.Key
		for deleted, deletions := range calls {
			if deleted.End != "" && deleted.Contains(key) {
				operations = append(operations, deletions...)
			}
		}
		if result := porcupine.CheckOperationsTimeout(register, operations, searchTimeout); result != porcupine.Ok {
			report("porcupine finds no order for the %d calls on %s: %s", len(operations), key, result)
		}
	}
}
