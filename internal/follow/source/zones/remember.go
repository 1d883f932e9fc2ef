package zones

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/jackc/pgx/v5"
)

// Tests start thousands of servers that read the same zone files, and a survey is half of a short test's work. So
// the first Survey of an installation may answer for the later ones. That is off outside tests, since it misses
// new zone files. It takes both a variable of the process and a setting of the server. See journal/cheaper-suite.md.
const (
	// answersVariable names a directory for the answers, which processes may share.
	answersVariable = "FANLIGHT_TEST_ZONES"
	installationSQL = "SELECT coalesce(current_setting('fanlight_test.installation', true), '')"
)

// answerFile gives the path at which a server's Survey is kept, or is empty if it is not.
func answerFile(ctx context.Context, conn *pgx.Conn) (string, error) {
	dir := os.Getenv(answersVariable)
	if dir == "" {
		return "", nil
	}
	var installation string
	err := conn.QueryRow(ctx, installationSQL, pgx.QueryExecModeExec).Scan(&installation)
	if err != nil || installation == "" {
		return "", err
	}
	return filepath.Join(dir, fmt.Sprintf("zones-%x", sha256.Sum256([]byte(installation)))), nil
}

// remembered gives what a file has. If there is none, it makes one with the answer of survey.
func remembered(file string, survey func() (string, error)) (string, error) {
	if kept, err := os.ReadFile(file); !errors.Is(err, fs.ErrNotExist) {
		return string(kept), err
	}
	answer, err := survey()
	if err != nil {
		return "", err
	}
	// A process under another account may lack the right to write. The next one then surveys too.
	if draft, err := os.CreateTemp(filepath.Dir(file), "draft"); err == nil {
		_, err = draft.WriteString(answer)
		if errors.Join(err, draft.Chmod(0o644), draft.Close()) != nil || os.Rename(draft.Name(), file) != nil {
			_ = os.Remove(draft.Name())
		}
	}
	return answer, nil
}
