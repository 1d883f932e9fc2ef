package cluster

import (
	"github.com/fanlight/fanlight/internal/base/lsn"
	"github.com/fanlight/fanlight/internal/follow/cluster/ledger"
	"github.com/fanlight/fanlight/internal/format/receipt"
)

// Receipts may take one part in receiptsShare of the memory.
const receiptsShare = 32

func (c *Config) ledgerLimits() ledger.Limits {
	return ledger.Limits{Retain: c.Retain, MaxReceipts: int(sharedMemory() / receiptsShare / ledger.BytesPerReceipt)}
}

// FindReceipt says what has become of a write in a history, at least as far as a position. It does not block.
func (c *Cluster) FindReceipt(r receipt.Receipt, history lsn.History, through lsn.Position) receipt.Finding {
	if h := c.holding.Load(); h != nil && h.History() == history {
		if receipts := h.receipts.Load(); receipts != nil {
			return receipts.Find(r, through)
		}
	}
	return receipt.Finding{Outcome: receipt.Unknown}
}

func (h *holding) countReceipts() float64 {
	if receipts := h.receipts.Load(); receipts != nil {
		return float64(receipts.Len())
	}
	return 0
}
