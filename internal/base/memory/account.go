package memory

// stepBytes is how far a holder's bytes may be from what the node has counted. It keeps ordinary commits
// from contending for the count.
const stepBytes = 2 << 10

// Account is one holder's bytes. It is a value in its holder, whose goroutine alone uses it.
type Account struct {
	counted int64
	node    *Node
	payer   Payer
	use     Use
}

// Account opens an empty account.
func (n *Node) Account(use Use, payer Payer) Account { return Account{node: n, use: use, payer: payer} }

// Counted is what the node knows of.
func (a *Account) Counted() int64 { return a.counted }

// Resize is for memory that is taken already. A holder must end with zero.
func (a *Account) Resize(bytes int64) {
	if a.isFarFrom(bytes) {
		a.node.Add(a.use, a.payer, bytes-a.counted)
		a.counted = bytes
	}
}

func (a *Account) isFarFrom(bytes int64) bool {
	return max(bytes-a.counted, a.counted-bytes) >= stepBytes || (bytes == 0) != (a.counted == 0)
}
