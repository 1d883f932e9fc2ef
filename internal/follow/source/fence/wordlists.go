package fence

import (
	"context"
	"errors"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fanlight/fanlight/internal/sql/builtin/textsearch"
	"github.com/fanlight/fanlight/internal/sql/builtin/unaccent"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

// Nodes have the stop words and the accents' rules that PostgreSQL comes with. The server reads its own from files, which can be edited.

// stateBadFile is for a dictionary whose file cannot be opened.
const stateBadFile = "F0000"

// addEditedSearches completes the settings. conn is in no transaction, and keeps each file as it first read it.
func addEditedSearches(ctx context.Context, conn *pgx.Conn, settings fields) error {
	edited, err := readEditedSearches(ctx, conn)
	if refusal, refused := errors.AsType[*pgconn.PgError](err); refused {
		switch code := refusal.Code; {
		case sqlerr.Code(code) == sqlerr.InsufficientPrivilege: // A hardened database is taken to have the usual files.
			err = nil
		case code == stateBadFile || strings.HasPrefix(code, "22"):
			edited, err = map[string]bool{"english": true, "unaccent": true}, nil
		}
	}
	settings["edited_searches"] = asJSON(edited)
	return err
}

// readEditedSearches gives catalog.Catalog.EditedSearches.
func readEditedSearches(ctx context.Context, conn *pgx.Conn) (map[string]bool, error) {
	release, err := readRelease(ctx, conn)
	if err != nil {
		return nil, err
	}
	var stops map[string]bool
	var plain map[string]string
	if err := conn.QueryRow(ctx, wordListsSQL, textsearch.StopWords(), unaccent.Sample(release)).Scan(&stops, &plain); err != nil {
		return nil, err
	}
	edited, shipped := map[string]bool{}, setOf(textsearch.StopWords())
	for word, stop := range stops {
		if stop != shipped[strings.ToLower(word)] {
			edited["english"] = true
		}
	}
	for text, theirs := range plain {
		if ours, err := unaccent.Text(text, release); err != nil || ours != theirs {
			edited["unaccent"] = true
		}
	}
	return edited, nil
}
