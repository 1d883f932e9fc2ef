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

// addWordLists gives the catalog's EditedSearches and UnreadSearches. conn is in no transaction, and keeps each file as it first read it.
func addWordLists(ctx context.Context, conn *pgx.Conn, settings fields) error {
	var release int
	var managed bool
	if err := conn.QueryRow(ctx, "SELECT "+releaseSQL+", fanlight.is_managed()").Scan(&release, &managed); err != nil {
		return err
	}
	edited, unread, err := readWordLists(ctx, conn, release)
	if refusal, refused := errors.AsType[*pgconn.PgError](err); refused {
		both := map[string]bool{"english": true, "unaccent": true}
		switch code := refusal.Code; {
		case sqlerr.Code(code) == sqlerr.InsufficientPrivilege: // A hardened database keeps a function from nodes.
			unread, err = both, nil
		case code == stateBadFile || strings.HasPrefix(code, "22"):
			edited, err = both, nil
		}
	}
	if managed {
		unread = nil
	}
	settings["edited_searches"], settings["unread_searches"] = asJSON(edited), asJSON(unread)
	return err
}

func readWordLists(ctx context.Context, conn *pgx.Conn, release int) (edited, unread map[string]bool, err error) {
	var stops map[string]bool
	var plain map[string]string
	if err := conn.QueryRow(ctx, wordListsSQL, textsearch.StopWords(), unaccent.Sample(release)).Scan(&stops, &plain, &unread); err != nil {
		return nil, nil, err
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
	return edited, unread, nil
}
