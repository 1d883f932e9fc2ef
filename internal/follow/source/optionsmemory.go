package source

import (
	"cmp"
	"encoding/json"
	"log/slog"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// SetupOptions is what nodes remember of the setup's options, for a database that a restore has robbed of them.
type SetupOptions struct {
	// Number rises with all that is learnt, and is zero for nothing.
	Number int64
	// Record is a JSON array of the records of setup/sql/recall.sql, oldest first. It has the newest, and for each list the one
	// in which a setup gave it last. Those differ once a restored database has made a record without what this node knew.
	Record string
}

type optionsMemory struct {
	sync.Mutex
	SetupOptions
	records []optionsRecord
	// lookedAt is a transaction ID. The tables of all earlier ones have been judged, which a restore makes the database forget.
	lookedAt atomic.Uint32
}

// optionsRecord is the part of a record that tells its age.
type optionsRecord struct {
	Number  int64
	Changed map[string]int64
	// Origin is the place and the number of the first setup, if that is known.
	Origin [2]string
	text   string
}

func (r *optionsRecord) UnmarshalJSON(text []byte) error {
	type fields optionsRecord
	r.text = string(text)
	return json.Unmarshal(text, (*fields)(r))
}

// SetupOptions gives all that this node knows of.
func (s *Source) SetupOptions() SetupOptions {
	s.options.Lock()
	defer s.options.Unlock()
	return s.options.SetupOptions
}

// LearnSetupOptions adds those of a peer, of the node's disk or of the database.
func (s *Source) LearnSetupOptions(told SetupOptions) {
	var records []optionsRecord
	if err := json.Unmarshal([]byte(cmp.Or(told.Record, "[]")), &records); err != nil {
		slog.Warn("could not read the remembered options of fanlight setup", "error", err)
	} else if len(records) > 0 {
		s.options.merge(records)
	}
}

func (m *optionsMemory) merge(told []optionsRecord) {
	m.Lock()
	defer m.Unlock()
	all := slices.Concat(m.records, told)
	slices.SortStableFunc(all, func(a, b optionsRecord) int { return cmp.Compare(b.Number, a.Number) })
	if first, err := strconv.ParseInt(all[0].Origin[1], 10, 64); err == nil && first <= all[0].Number {
		all = slices.DeleteFunc(all, func(r optionsRecord) bool { return r.Number < first })
	}
	wanted, number := map[string]bool{all[0].text: true}, all[0].Number
	for _, list := range []string{"left_out", "settings", "fixed_settings", "accepted"} {
		last := slices.MaxFunc(all, func(a, b optionsRecord) int { return cmp.Compare(a.Changed[list], b.Changed[list]) })
		wanted[last.text], number = true, number+last.Changed[list]
	}
	var texts []string
	m.records = nil
	for _, r := range slices.Backward(all) {
		if wanted[r.text] && !slices.Contains(texts, r.text) {
			m.records, texts = append(m.records, r), append(texts, r.text)
		}
	}
	m.SetupOptions = SetupOptions{Number: number, Record: "[" + strings.Join(texts, ",") + "]"}
}
