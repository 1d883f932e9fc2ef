package gateway

import (
	"github.com/gobwas/httphead"
	"github.com/gobwas/ws/wsflate"
)

// deflateFromBytes is the size of a batch from which it is compressed, for a client that has offered that. Such a
// batch goes by way of the spool, so the engine does not wait for it.
const deflateFromBytes = 8 << 10

var deflateTerms = wsflate.Parameters{ServerNoContextTakeover: true, ClientNoContextTakeover: true}

// negotiateDeflate accepts the first offer of permessage-deflate that leaves the node its whole window, as
// every browser's does. It passes over all others, since a connection works without.
func (c *connection) negotiateDeflate(offer httphead.Option) (accepted httphead.Option, _ error) {
	var terms wsflate.Parameters
	if string(offer.Name) == wsflate.ExtensionName && !c.deflates && terms.Parse(offer) == nil && !terms.ServerMaxWindowBits.Defined() {
		c.deflates, accepted = true, deflateTerms.Option()
	}
	return accepted, nil
}

func (c *connection) wouldDeflate(batch []byte) bool {
	return len(batch) >= deflateFromBytes && c.deflatesOutput()
}

func (c *connection) deflatesOutput() bool { return c.deflates && c.gateway.config.Compress }
