package node

import (
	"encoding/json"
	"net/http"

	"github.com/fanlight/fanlight/internal/sql/sqlerr"
)

const codePrerequisiteUnmet sqlerr.Code = "55000"

// Followed is the request of fanlight follow, with only the Host, and its answer.
type Followed struct {
	Host     string `json:"host"`
	Timeline uint64 `json:"timeline,omitempty"`
}

func (n *node) serveFollow(w http.ResponseWriter, r *http.Request) {
	var request Followed
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxBodyBytes)).Decode(&request); err != nil {
		writeFailure(w, sqlerr.New(sqlerr.ProtocolViolation, "want a JSON object with host: %v", err))
		return
	}
	named, err := n.member.Follow(r.Context(), request.Host)
	if err != nil {
		writeFailure(w, sqlerr.New(codePrerequisiteUnmet, "%v", err))
		return
	}
	writeJSON(w, http.StatusOK, Followed{named.Host, named.Number})
}
