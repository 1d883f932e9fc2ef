package decode

import (
	"cmp"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/format/receipt"
)

// BeatPrefix marks the logical messages that are heartbeats on PostgreSQL. Their text is "ended=" with
// a Tally, and then the term, the number and the sender's Seal. A commit that only has to be in the stream lacks those three.
//
// The control row is not published there, because pg_dump 18 would name it in a dump that leaves out
// its schema.
const BeatPrefix = "fanlight beat"

// Tally is what a transaction says about transaction IDs. Any login can send one, so it counts only with a ClusterSeal.
type Tally struct {
	// Ended is the value of EndedSQL, and Subtransactions counts the IDs that the transaction took besides its own.
	Ended, Subtransactions int64
	ClusterSeal            string
}

// ClusterSeals tell the cluster's transactions from others', also for a later reader. The first is the one to send.
type ClusterSeals []string

// NewClusterSeals derives a seal from each secret that is given. Without any, only this process knows the seal.
func NewClusterSeals(secrets ...string) (seals ClusterSeals) {
	for _, secret := range secrets {
		if secret != "" {
			mac := hmac.New(sha256.New, []byte(secret))
			mac.Write([]byte(BeatPrefix))
			seals = append(seals, hex.EncodeToString(mac.Sum(nil)[:16]))
		}
	}
	if seals == nil {
		return ClusterSeals{Seal}
	}
	return seals
}

// Own gives the seal to send.
func (s ClusterSeals) Own() string { return cmp.Or(s...) }

// Vouch reports whether a tally is the cluster's.
func (s ClusterSeals) Vouch(t Tally) bool { return slices.Contains(s, t.ClusterSeal) }

// EndedSQL counts the transactions on the whole server that had ended when a statement began.
const EndedSQL = "(SELECT pg_snapshot_xmax(s)::text::int8 - (SELECT count(*) FROM pg_snapshot_xip(s)) FROM pg_current_snapshot() s)"

// EmitSQL gives the call that puts its transaction into the stream. It takes expressions for the count, the cluster's seal
// and the rest of a heartbeat's text. Seals must be parameters, because those who monitor the server can read a statement's text.
func EmitSQL(subtransactions, clusterSeal string, rest ...string) string {
	fields := strings.Join(append([]string{"concat('ended=', " + EndedSQL + ", '+', " + subtransactions + ", '@', " + clusterSeal + "::text)"}, rest...), ", ")
	return "pg_logical_emit_message(true, '" + BeatPrefix + "', concat_ws(' ', " + fields + "))"
}

// Seal is this process's secret. Any login can read the term and send a message, so only the seal shows that a
// heartbeat is real. A reader needs no heartbeats but its own, and takes the others for commits without one.
var Seal = rand.Text()

// beatMessages stands in for the control row's relation.
var beatMessages = &relation{own: controlTable}

// headBytes is as much of a logical message as tells its kind, or holds a receipt. Others' may be huge,
// also with a heartbeat's prefix. beatBytes holds any heartbeat.
const headBytes, beatBytes = 128, 256

// readMessage reads a logical message. The prefix is empty unless it is part of a transaction.
func readMessage(message string) (prefix, text string) {
	r := reader{rest: message[1:]}
	transactional := r.byte() == 1
	r.take(8) // position
	prefix = r.name()
	r.take(4) // length
	if !transactional || r.err != nil {
		return "", ""
	}
	return prefix, r.rest
}

// addMessage takes a logical message, which may be the application's, and outside any transaction.
func (d *Decoder) addMessage(tx *transaction, message []byte) {
	switch prefix, text := readMessage(string(message[:min(len(message), headBytes)])); prefix {
	case BeatPrefix:
		tx.add(beatMessages, message[:min(len(message), beatBytes)], d.catalog.Load())
		tx.matters = true
	case receipt.Prefix:
		if id, ok := receipt.ParseID(text); ok {
			tx.receipts.add(id)
		}
	}
}

// read takes a heartbeat's text, and gives what follows any tally.
func (t *Tally) read(text string) string {
	if rest, counted := strings.CutPrefix(text, "ended="); counted {
		rest, text, _ = strings.Cut(rest, " ")
		rest, t.ClusterSeal, _ = strings.Cut(rest, "@")
		_, _ = fmt.Sscanf(rest, "%d+%d", &t.Ended, &t.Subtransactions) // What is missing is zero.
	}
	return text
}

// setBeat reads a heartbeat's message, or a change to the stand-in's control row. Any other change than
// a heartbeat repeats the last beat, which is sound: that beat was sent before this commit too.
func (r *run) setBeat(rel *relation, message string) error {
	var beat entry.Beat
	if rel == beatMessages {
		_, text := readMessage(message)
		text = r.tally.read(text)
		if text, sealed := strings.CutSuffix(text, " "+Seal); sealed {
			_, _ = fmt.Sscan(text, &beat.Term, &beat.Number) // Other text is no beat.
		}
	} else if fields, err := rel.newFields(message); err != nil || len(fields) == 0 {
		return err
	} else {
		term, termErr := strconv.ParseUint(fields["term"], 10, 64)
		number, numberErr := strconv.ParseUint(fields["beat"], 10, 64)
		if err := errors.Join(termErr, numberErr); err != nil {
			return err
		}
		beat = entry.Beat{Term: term, Number: number}
	}
	if beat.Number > 0 {
		r.beat = beat
	}
	return nil
}
