package main

import (
	"fmt"

	"github.com/fanlight/fanlight/internal/serve/gateway"
	"github.com/fanlight/fanlight/internal/sql/parse"
)

// sqlLimitFlag is a node's limit, which the commands that plan as a node would must know too.
type sqlLimitFlag struct {
	MaxSQLBytes sqlLimit `group:"Limits" name:"max-sql-bytes" default:"65536" help:"The size of a query's text, up to 1048576."`
}

type sqlLimit int

// Validate implements kong's hook.
func (l sqlLimit) Validate() error {
	if l <= 0 || l > parse.MaxQueryBytes {
		return fmt.Errorf("it is %d, and must be above zero and at most %d", l, parse.MaxQueryBytes)
	}
	return nil
}

func (l sqlLimit) check(sql string) error { return gateway.CheckSQLBytes(sql, int(l)) }
