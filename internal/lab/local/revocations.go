package local

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgx/v5"
)

// A cluster without a directory takes its secret with it. The revocations that it has sealed with that would stop the next cluster.

const revokedField = "revoked"

func readLease(ctx context.Context, conn *pgx.Conn) (lease map[string]json.RawMessage, err error) {
	var document *string
	if err := conn.QueryRow(ctx, "SELECT max(document) FROM fanlight.control").Scan(&document); err != nil || document == nil {
		return nil, err
	}
	err = json.Unmarshal([]byte(cmp.Or(*document, "{}")), &lease)
	return lease, err
}

func (c *Cluster) noteRevocations(ctx context.Context) error {
	if c.installed || c.config.Dir != "" {
		return nil
	}
	conn, err := connect(ctx, c.DB)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	lease, err := readLease(ctx, conn)
	if err != nil {
		return fmt.Errorf("reading the nodes' lease: %w", err)
	}
	c.foundRevoked = new(string(lease[revokedField]))
	return nil
}

// dropOwnRevocations leaves a list alone that was there before.
func (c *Cluster) dropOwnRevocations(ctx context.Context) error {
	if c.foundRevoked == nil {
		return nil
	}
	conn, err := connect(ctx, c.DB)
	if err != nil {
		return nil //nolint:nilerr // A list from before the server's next start stops nobody.
	}
	defer conn.Close(ctx)
	lease, err := readLease(ctx, conn)
	if err != nil || lease[revokedField] == nil || string(lease[revokedField]) == *c.foundRevoked {
		return nil //nolint:nilerr // The setup may have been undone.
	}
	delete(lease, revokedField)
	document, _ := json.Marshal(lease) // It has just been read.
	_, err = conn.Exec(ctx, "UPDATE fanlight.control SET version = version + 1, document = $1", string(document))
	return err
}
