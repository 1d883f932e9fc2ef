package engine

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAResumeUnderOtherClaims(t *testing.T) {
	const (
		before  = `"fva": 0, "tier": 0, "org": 1`
		bySub   = `ALTER POLICY own ON notes USING ((author IS NULL OR author = (auth.jwt() ->> 'sub')::int) AND tier <= coalesce((auth.jwt() ->> 'tier')::int, 0))`
		byOrg   = `ALTER POLICY own ON notes USING (author = (auth.jwt() ->> 'org')::int)`
		another = `CREATE TABLE others (id int PRIMARY KEY)`
	)
	for name, test := range map[string]struct {
		claims     string
		migrations []string
		then       []string
	}{
		"that nothing reads":              {`"fva": 1, "tier": 0, "org": 2`, []string{another, bySub}, []string{"update 1 2", "update 1 2 5"}},
		"that a policy reads":             {`"fva": 0, "tier": 1, "org": 1`, nil, []string{"claims 1 2 3 5"}},
		"that a policy cannot read":       {`"fva": 0, "tier": "x", "org": 1`, nil, []string{"22P02"}},
		"that a policy has come to read":  {`"fva": 0, "tier": 0, "org": 2`, []string{byOrg}, []string{"claims 4"}},
		"that a policy read for a moment": {`"fva": 0, "tier": 0, "org": 2`, []string{byOrg, bySub}, []string{"claims 1 2 5"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newNotes(t, time.Hour)
			c := h.connect(ann(before))
			notes := c.subscribe(myNotes)
			c.sync()
			c.disconnect()
			h.commit(`INSERT INTO notes VALUES (2, 1, 0), (3, 1, 1), (4, 2, 0)`)
			for _, migration := range test.migrations {
				h.commit(migration)
			}
			h.commit(`INSERT INTO notes VALUES (5, 1)`)
			c.who, c.newToken, c.newClaims = ann(test.claims), true, true
			c.resume()
			c.want(notes, slices.Concat([]string{"initial 1"}, test.then)...)
			c.mu.Lock()
			defer c.mu.Unlock()
			if renewed := c.keptAt != 0; renewed != (len(test.then) > 1) {
				t.Errorf("the cursor was renewed with no reset: %v", renewed)
			}
		})
	}
}

func TestAResumeUnderAnUnreadClaimRenewsAStaleCursor(t *testing.T) {
	h := newNotes(t, time.Hour)
	c := h.connect(ann(`"fva": 0`))
	notes := c.subscribe(myNotes)
	h.setCopying(1)
	c.want(notes, "initial 1", "stale 1")
	c.disconnect()
	c.who, c.newToken, c.newClaims = ann(`"fva": 1`), true, true
	c.resume()
	c.want(notes, "initial 1", "stale 1", "stale 1")
	h.setCopying(0)
	c.want(notes, "initial 1", "stale 1", "stale 1", "copy 1")
}

func TestARefreshOfAnUnreadClaimAfterAnExpiredResumeWithAStaleResult(t *testing.T) {
	h := newNotes(t, 0)
	c := h.connect(ann(`"fva": 0`))
	notes := c.subscribe(myNotes)
	h.setCopying(1)
	c.want(notes, "initial 1", "stale 1")
	c.disconnect()
	for i := range 3 {
		h.commit(fmt.Sprintf(`INSERT INTO numbers SELECT generate_series(%d, %d)`, i*5000, i*5000+4999))
	}
	c.resume()
	c.want(notes, "initial 1", "stale 1", "stale 1")
	c.session.Reidentify(ann(`"fva": 1`))
	c.want(notes, "initial 1", "stale 1", "stale 1", "stale 1")
	h.setCopying(0)
	c.want(notes, "initial 1", "stale 1", "stale 1", "stale 1", "copy 1")
}
