package wal

import (
	"math/bits"
	"slices"
)

// Key is the hash by which PostgreSQL's caches know an OID. No two OIDs have the same one.
type Key uint32

// KeyOf is the last step of MurmurHash3, as PostgreSQL's murmurhash32.
func KeyOf(id uint32) Key {
	id = (id ^ id>>16) * 0x85ebca6b
	id = (id ^ id>>13) * 0xc2b2ae35
	return Key(id ^ id>>16)
}

// Membership is one role's membership in another.
type Membership struct{ Member, Role Key }

// maxGrantors bounds the search for who granted a membership. Old roles are the likely ones.
const maxGrantors = 64

// Memberships names those that the commit changed, by trying the given roles, oldest first. It
// reports whether it could name them all.
func (c *Commit) Memberships(roles []Key) (found []Membership, complete bool) {
	if len(c.byMember) == 0 {
		return nil, true
	}
	known := make(map[Key]bool, len(roles))
	for _, role := range roles {
		known[role] = true
	}
	// Before version 16, the grantor is no part of the key.
	grantors := append([]Key{0}, roles[:min(len(roles), maxGrantors)]...)
	for _, hash := range slices.Compact(slices.Sorted(slices.Values(c.byMember))) {
		m, ok := c.solve(hash, roles, grantors, known)
		if !ok {
			return nil, false
		}
		found = append(found, m)
	}
	return found, true
}

// solve finds the membership with a hash. The other cache's hash of it rules out a chance match.
func (c *Commit) solve(hash uint32, roles, grantors []Key, known map[Key]bool) (Membership, bool) {
	for _, grantor := range grantors {
		for _, role := range roles {
			member := Key(hash ^ combine(0, role, grantor))
			if known[member] && slices.Contains(c.byRole, combine(role, member, grantor)) {
				return Membership{member, role}, true
			}
		}
	}
	return Membership{}, false
}

// combine is CatalogCacheComputeHashValue.
func combine(first, second, third Key) uint32 {
	return uint32(first) ^ bits.RotateLeft32(uint32(second), 8) ^ bits.RotateLeft32(uint32(third), 16)
}
