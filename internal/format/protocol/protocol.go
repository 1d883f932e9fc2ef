// Package protocol is the wire format between a client and a node, as docs/reference/protocol.md states it.
//
// A client sends one request in each WebSocket message. A node sends batches of records. Package
// encode writes the records that hold SQL values, so that clients need not link the SQL packages.
package protocol

import (
	"encoding/binary"
	"hash/crc32"
	"math/rand/v2"
	"time"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Version is the version of the protocol that this package speaks.
const Version = 2

// Times that both sides rely on.
const (
	// StaleAfter is how far a result may be behind the primary before it is marked.
	StaleAfter = 2 * time.Second
	// MarkAfter is when a client sets out to mark it. The rest is slack for a busy machine.
	MarkAfter = StaleAfter - 250*time.Millisecond
	// ProgressEvery is how long a node leaves a connection with no steps without a progress record.
	// These are a quarter of a busy node's writes, so it is as long as "about a second" allows.
	ProgressEvery = 950 * time.Millisecond
	// PingEvery is the longest that a client waits between pings.
	PingEvery = 20 * time.Second
	// BusyFor is how long after a pong with the flag Busy a client neither pings nor asks for progress.
	BusyFor = 4 * time.Second
	// SilenceLimit is how long a node keeps a connection on which nothing arrives.
	SilenceLimit = 3 * PingEvery
)

// The first byte of each message from a node says whether the batch goes on in the next message.
// A browser sees nothing of a message until all of it has arrived, so without parts it could not
// tell a large result on a slow link from a silent node.
const (
	LastPart  = 0
	MoreParts = 1
	// PartBytes is the most of a batch that one message holds.
	PartBytes = 32<<10 - 1
)

// Cell is a value in PostgreSQL's text form, or NULL.
type Cell struct {
	Text string
	Null bool
}

// Row is one cell for each column.
type Row []Cell

// Column describes a column of a result.
type Column struct {
	Name string
	// Type is PostgreSQL's name for the type, such as "bigint" or "text[]".
	Type string
}

// Error is a failure with a SQLSTATE.
type Error struct {
	Code    string
	Message string
	// RetryAfter is set if the request was only refused for now.
	RetryAfter time.Duration
}

// ExpiredEnding ends the message that refuses a token which is only too old.
const ExpiredEnding = "token is expired"

// RevokedEnding ends the message that refuses a token which an operator has withdrawn.
const RevokedEnding = "token was revoked"

// NewError makes an Error. It adds up to half again to a time to retry, so that clients that were
// refused together do not come back together.
func NewError(code sqlerr.Code, message string, retryAfter time.Duration) *Error {
	if retryAfter > 0 {
		retryAfter += rand.N(retryAfter/2 + 1)
	}
	return &Error{Code: string(code), Message: sqlerr.Shorten(message), RetryAfter: retryAfter}
}

func (e *Error) Error() string { return e.Message + " (SQLSTATE " + e.Code + ")" }

// AppendString appends a string's length and bytes.
func AppendString(dst []byte, s string) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(s))), s...)
}

// AppendColumn appends a column's name and type.
func AppendColumn(dst []byte, column Column) []byte {
	return AppendString(AppendString(dst, column.Name), column.Type)
}

// AppendError appends an error's fields.
func AppendError(dst []byte, e *Error) []byte {
	return appendDuration(AppendString(AppendString(dst, e.Code), e.Message), e.RetryAfter)
}

// appendDuration rounds up, so that a short time does not become none.
func appendDuration(dst []byte, d time.Duration) []byte {
	return binary.AppendUvarint(dst, uint64((max(d, 0)+time.Millisecond-1)/time.Millisecond))
}

func appendRow(dst []byte, row Row) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(row)))
	for _, cell := range row {
		if cell.Null {
			dst = append(dst, 0)
		} else {
			dst = append(binary.AppendUvarint(dst, uint64(len(cell.Text))+1), cell.Text...)
		}
	}
	return dst
}

// Hash is the CRC-32 of a result as a reset encodes it. It detects accidents, and need not resist
// forgery: a client that lies about its result spoils only that result.
func Hash(columns []Column, rows []Row) uint32 {
	buf := binary.AppendUvarint(make([]byte, 0, 256), uint64(len(columns)))
	for _, column := range columns {
		buf = AppendColumn(buf, column)
	}
	buf = binary.AppendUvarint(buf, uint64(len(rows)))
	hash := crc32.ChecksumIEEE(buf)
	for _, row := range rows {
		buf = appendRow(buf[:0], row)
		hash = crc32.Update(hash, crc32.IEEETable, buf)
	}
	return hash
}
