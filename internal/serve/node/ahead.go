package node

import (
	"context"
	"slices"

	"github.com/fanlight/fanlight/internal/base/wait"
	"github.com/fanlight/fanlight/internal/serve/check"
	"github.com/fanlight/fanlight/internal/sql/access"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

// indexAhead has the allowed queries' indexes of large tables built before anyone waits for them. It
// looks again when the list or the catalog changes, or a table leaves memory.
func (n *node) indexAhead(ctx context.Context, list *reloaded[check.Allowed]) {
	type occasion struct {
		list    *check.Allowed
		catalog *catalog.Catalog
		partial int
	}
	var last occasion
	var unsettled []access.Way
	for wait.Sleep(ctx, reloadPeriod) == nil {
		if !n.caughtUp() {
			continue
		}
		tables := n.member.Store()
		if tables == nil || !tables.ReadsDisk() {
			continue
		}
		pin := tables.PinHead()
		now := occasion{list.Load(), pin.Snapshot().Catalog(), pin.Snapshot().PartialTables()}
		if pin.Release(); now != last {
			last, unsettled = now, now.list.Ways(now.catalog, n.config.Auth.AllRoles())
		}
		pin = tables.PinHead()
		if pin.Snapshot().Catalog() == now.catalog {
			unsettled = slices.DeleteFunc(unsettled, pin.Snapshot().IndexAhead)
		}
		pin.Release()
	}
}
