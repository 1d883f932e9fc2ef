package check

import (
	"testing"

	"github.com/fanlight/fanlight/internal/lab/sqltest"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func TestSettingsThatNeedADecisionAreListed(t *testing.T) {
	cat := sqltest.Open(t, `CREATE TABLE notes (id int PRIMARY KEY, tenant text);
		CREATE POLICY own ON notes USING (tenant = current_setting('App.Tenant') OR tenant = current_setting('app.tenant', true) OR auth.uid() IS NULL);
		CREATE POLICY writing ON notes FOR DELETE USING (tenant = current_setting('app.writer'));
		CREATE VIEW place AS SELECT current_setting('app.region') AS a, current_setting('app.org') AS b, current_setting('app.user') AS c,
			current_setting('jwt.claims.team') AS d, current_setting('request.jwt.claim.sub') AS e, current_setting('app.plan') AS f;
		CREATE FUNCTION tenant() RETURNS text LANGUAGE sql AS $$ SELECT CURRENT_SETTING ( 'app.tenant' ) $$`).Catalog().Clone()
	cat.Settings = map[string]catalog.Setting{"app.tenant": {Value: "acme"}, "app.region": {Value: "north"}, "app.user": {}}
	cat.RoleSettings = map[string]map[string]catalog.Setting{"anon": {"app.org": {Withheld: true}}}
	cat.SettingClaims = map[string]string{"app.org": "org", "app.user": "sub", "jwt.claims.*": "*"}
	cat.FixedSettings = map[string]bool{"app.region": true}
	wantEqual(t, Settings(cat).String(), `undecided  setting app.org, read by view public.place
           It is mapped and also has a default, so a token without its claim is refused. Remove the default if there are such tokens.
undecided  setting app.plan, read by view public.place
           Queries that read it are refused. Give the setup --setting app.plan=CLAIM.
undecided  setting app.tenant, read by policy "own" on public.notes and 1 other
           Queries that read it are refused. Give the setup --setting app.tenant=CLAIM, or --fixed-setting app.tenant if its default is meant for every subscriber.
`)
}
