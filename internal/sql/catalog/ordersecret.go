package catalog

import (
	"cmp"
	"crypto/rand"
)

// orderSecret is the name under which a change to OrderSecret is doubted.
const orderSecret = "order secret"

// NewOrderSecret draws a value for OrderSecret.
func NewOrderSecret() string { return rand.Text() }

// ownOrderSecret serves while a reader of an earlier release logs none. Nodes then differ in their orders,
// so a resume on another is a reset.
var ownOrderSecret = NewOrderSecret()

// OrderKey gives the secret to hash with. Most plans turn out not to, so it records no look-up.
func (c *Catalog) OrderKey() string { return cmp.Or(c.OrderSecret, ownOrderSecret) }

// NoteOrderSecret records that a plan depends on OrderKey.
func (c *Catalog) NoteOrderSecret() { c.consult(orderSecret) }
