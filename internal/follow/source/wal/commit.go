package wal

import (
	"hash/crc32"

	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// Commit is a transaction that changed a system catalog.
type Commit struct {
	// Position and Micros are as in an entry of the same commit.
	Position    lsn.Position
	Micros      int64
	Transaction uint32
	// Local is set if it changed any catalog of the server's Database.
	Local bool
	// Owners is set if it may have changed an owner there. Most DDL sets it too.
	Owners bool
	// Database is set if it changed that database's row.
	Database bool
	// Settings is set if it changed the settings of any database or role, and NewSettings if it may
	// have made the first for every role in that database.
	Settings, NewSettings bool
	// Roles has each role whose row it added, changed or removed.
	Roles []Key
	// byMember and byRole have a hash of each membership that it did that to.
	byMember, byRole []uint32
}

// Global reports whether the commit changed something that no event trigger covers.
func (c *Commit) Global() bool {
	return c.Database || c.Settings || len(c.Roles) > 0 || len(c.byMember) > 0
}

// Shared reports whether the commit is Global, or may have changed an owner.
func (c *Commit) Shared() bool { return c.Global() || c.Owners }

// The layout of a commit record, from xact.h.
const (
	commitKinds    = 0x70
	plainCommit    = 0x00
	preparedCommit = 0x30
	commitHasFlags = 0x80

	hasDatabase        = 1 << 0
	hasSubtransactions = 1 << 1
	hasFiles           = 1 << 2
	hasInvalidations   = 1 << 3
	hasPreparedID      = 1 << 4
	hasStatistics      = 1 << 8

	blockTopTransaction = 252
	blockOrigin         = 253
	blockLongData       = 254
	blockShortData      = 255
)

// The layout of an invalidation, from sinval.h, and the caches and catalogs that matter.
const (
	invalidationBytes = 16

	invalidSnapshot       = -5
	cacheMembersByMember  = 8
	cacheMembersByRole    = 9
	cacheRolesByID        = 11
	cacheDatabasesByID    = 21
	catalogSharedDepends  = 1214
	catalogSharedSettings = 2964
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func isCommit(record []byte) bool {
	manager, kind := kindOf(record)
	return manager == managerTransaction && (kind&commitKinds == plainCommit || kind&commitKinds == preparedCommit)
}

// fields takes values off the front of a record. Past its end it gives zeros, and short is set.
type fields struct {
	rest  []byte
	short bool
}

func (f *fields) take(n int) []byte {
	if n < 0 || n > len(f.rest) {
		f.rest, f.short = nil, true
		return make([]byte, 8)
	}
	taken := f.rest[:n]
	f.rest = f.rest[n:]
	return taken
}

func (f *fields) number() uint32 { return order.Uint32(f.take(4)) }

// list takes a count and that many items, if the list is there.
func (f *fields) list(present bool, itemBytes int) []byte {
	if !present {
		return nil
	}
	return f.take(int(f.number()) * itemBytes)
}

func (f *fields) skipBlockHeaders() {
	for !f.short {
		switch f.take(1)[0] {
		case blockOrigin:
			f.take(2)
		case blockTopTransaction:
			f.take(4)
		case blockLongData:
			f.take(4)
			return
		case blockShortData:
			f.take(1)
			return
		default:
			f.short = true
		}
	}
}

func (s *Scanner) parseCommit(record []byte) (Commit, error) {
	header, body := record[:recordHeaderBytes], record[recordHeaderBytes:]
	if crc32.Update(crc32.Checksum(body, castagnoli), castagnoli, header[:20]) != order.Uint32(header[20:]) {
		return Commit{}, ErrDamaged
	}
	_, kind := kindOf(header)
	return s.parseBody(Commit{Transaction: order.Uint32(header[4:])}, kind, body)
}

func (s *Scanner) parseBody(c Commit, kind byte, body []byte) (Commit, error) {
	f := fields{rest: body}
	f.skipBlockHeaders()
	c.Micros = int64(order.Uint64(f.take(8))) + value.EpochSeconds*value.Second
	var flags, database uint32
	if kind&commitHasFlags != 0 {
		flags = f.number()
	}
	if flags&hasDatabase != 0 {
		database = order.Uint32(f.take(8))
	}
	statisticBytes := 12
	if s.server.Version >= 18 {
		statisticBytes = 16
	}
	subtransactions := f.list(flags&hasSubtransactions != 0, 4)
	f.list(flags&hasFiles != 0, 12)
	f.list(flags&hasStatistics != 0, statisticBytes)
	messages := f.list(flags&hasInvalidations != 0, invalidationBytes)
	if flags&hasPreparedID != 0 {
		c.Transaction = f.number()
	}
	if f.short {
		return Commit{}, ErrDamaged
	}
	for c.NewSettings = s.takeSetter(c.Transaction); len(subtransactions) > 0; subtransactions = subtransactions[4:] {
		c.NewSettings = s.takeSetter(order.Uint32(subtransactions)) || c.NewSettings
	}
	c.Local = database == s.server.Database && len(messages) > 0
	for ; len(messages) > 0; messages = messages[invalidationBytes:] {
		if shared := order.Uint32(messages[4:]) == 0; shared {
			c.note(int8(messages[0]), order.Uint32(messages[8:]), s.server.Database)
		}
	}
	return c, nil
}

func (s *Scanner) takeSetter(transaction uint32) bool {
	found := s.setters[transaction]
	delete(s.setters, transaction)
	return found
}

// note takes an invalidation in a catalog that all databases share. Its subject is a hash of the
// row's key, or the catalog's OID if that has no cache.
func (c *Commit) note(kind int8, subject, database uint32) {
	switch {
	case kind == cacheMembersByMember:
		c.byMember = append(c.byMember, subject)
	case kind == cacheMembersByRole:
		c.byRole = append(c.byRole, subject)
	case kind == cacheRolesByID:
		c.Roles = append(c.Roles, Key(subject))
	case kind == cacheDatabasesByID && Key(subject) == KeyOf(database):
		c.Database = true
	case kind == invalidSnapshot && subject == catalogSharedSettings:
		c.Settings = true
	case kind == invalidSnapshot && subject == catalogSharedDepends:
		c.Owners = c.Local
	}
}
