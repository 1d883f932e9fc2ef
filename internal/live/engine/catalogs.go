package engine

import (
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/format/entry"
	"github.com/fanlight/fanlight/internal/live/match"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// A plan keeps its catalog alive, so the cache lets the plans of old catalogs go. But each late user
// passes through all those in the log, which are alive anyway, and must not plan its queries again at each.

// loggedCatalog is a catalog, and its first commit in the log.
type loggedCatalog struct {
	catalog *catalog.Catalog
	from    lsn.Position
}

// startLog is told where a new log begins.
func (c *planCache) startLog(start match.Mark) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.logged = append(c.logged, loggedCatalog{start.Catalog, start.Position})
	c.unlog(len(c.logged) - 1)
}

// followLog is told of the log's new commits, and of the oldest position that it has left.
func (c *planCache) followLog(commits []entry.Commit, oldest lsn.Position) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i := range commits {
		if commit := &commits[i]; commit.Catalog != c.logged[len(c.logged)-1].catalog {
			c.logged = append(c.logged, loggedCatalog{commit.Catalog, commit.Position})
		}
	}
	gone := 0
	for gone+1 < len(c.logged) && c.logged[gone+1].from <= oldest {
		gone++
	}
	if gone > 0 {
		c.unlog(gone)
	}
}

// unlog forgets the first n catalogs of the log.
func (c *planCache) unlog(n int) {
	gone := map[*catalog.Catalog]bool{}
	for range n {
		gone[shift(&c.logged).catalog] = true
	}
	c.forget(gone)
}

// forget drops the plans of some catalogs, except of those that were used lately or are in the log.
func (c *planCache) forget(old map[*catalog.Catalog]bool) {
	for _, kept := range c.logged {
		delete(old, kept.catalog)
	}
	if len(old) == 0 {
		return
	}
	for _, key := range c.entries.Keys() {
		if old[key.catalog] && !c.catalogs.Contains(key.catalog) {
			c.entries.Remove(key)
		}
	}
}
