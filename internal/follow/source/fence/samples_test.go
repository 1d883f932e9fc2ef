package fence

import (
	"maps"
	"strings"
	"testing"

	"github.com/fanlight/fanlight/internal/follow/source/setup"
	"github.com/fanlight/fanlight/internal/lab/pgtest"
	"github.com/fanlight/fanlight/internal/lab/testkit"
	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
	"github.com/fanlight/fanlight/internal/sql/catalog"
)

func (r *rig) accept(libraries ...string) {
	accepted, err := catalog.ParseLibraries(libraries)
	check(r.t, err)
	_, err = setup.Install(r.t.Context(), r.url, setup.Options{KeepPassword: true, Accepted: accepted})
	check(r.t, err)
}

// glibc picks its code by the processor. The server here picks that of one without fused products.
func TestMathIsRefusedIfTheServerRoundsOtherwise(t *testing.T) {
	t.Setenv("GLIBC_TUNABLES", "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2,-AVX")
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), true)
	var sines []float64
	check(t, r.owner.QueryRow(t.Context(), "SELECT array_agg(sin(n / 7919::float8)) FROM generate_series(0, 20000) n").Scan(&sines))
	differs := false
	for n, theirs := range sines {
		differs = differs || theirs != libm.Sin(float64(n)/7919)
	}
	if !differs {
		testkit.Lacks(t, "glibc on an x86-64 processor with fused products")
	}
	resting := []string{"SELECT sin(yr) FROM visits", "SELECT yr FROM visits WHERE exp(yr::float8) > 1"}
	r.wantServed(false, resting...)
	r.wantServed(true, "SELECT sqrt(yr), exp(yr::numeric), power(2, yr), point(yr, 1) <-> point(0, 0) FROM visits")
	r.accept("math")
	r.wantServed(true, resting...)
	r.accept()
	r.wantServed(false, resting...)
}

func TestATakeoverKeepsTheSamplesOfTheSameServer(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), true)
	for _, function := range libm.Sampled() {
		if theirs := r.account.catalog.Samples[libm.SampleName(function)]; theirs != libm.Digest(function) && (r.account.catalog.Release > 15 || !strings.HasPrefix(function, "erf")) {
			t.Errorf("the server's digest of %s is %s, and this process's %s", function, theirs, libm.Digest(function))
		}
	}
	for _, restarted := range []bool{false, true} {
		old := r.account.catalog.Clone()
		old.Samples = maps.Clone(old.Samples)
		old.Samples["math.sin"] = "another"
		mathByServer.Delete(old.Stamp.Server)
		old.Stamp.LoadedMicros--
		if restarted {
			old.Stamp.Server.StartedMicros--
		}
		r.start(old)
		r.tick()
		r.wantServed(restarted, "SELECT sin(yr) FROM visits")
	}
}

func TestDistancesThatNodesMayNotSampleAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.Start(t, "autovacuum=off"), true)
	const miles = "SELECT point(yr, 1) <@> point(0, 0) FROM visits"
	r.exec("CREATE EXTENSION earthdistance CASCADE")
	r.wantServed(true, miles, "SELECT earth_distance(ll_to_earth(yr, 1), ll_to_earth(0, 0)) FROM visits")
	r.exec("REVOKE EXECUTE ON FUNCTION geo_distance FROM PUBLIC; GRANT EXECUTE ON FUNCTION geo_distance TO authenticated")
	r.findings()
	r.audit()
	r.wantServed(false, miles)
	r.exec("GRANT EXECUTE ON FUNCTION geo_distance TO pg_read_all_data")
	r.wantServed(true, miles)
}

// PostGIS looks up its system of coordinates in a table, which is read only by a new session.
func TestEarthDistancesAreSampledAndALockDoesNotLoseThem(t *testing.T) {
	t.Parallel()
	r := newRig(t, pgtest.StartWithExtensions(t), true)
	const metres = "SELECT st_distance(st_point(yr, 1)::geography, st_point(0, 0)::geography) FROM visits"
	r.exec("CREATE EXTENSION IF NOT EXISTS postgis")
	r.wantServed(true, metres)
	earlier, conn := r.account.catalog.Samples, r.connect()
	defer conn.Close(t.Context())
	_, err := conn.Exec(t.Context(), "SET lock_timeout = 100")
	check(t, err)
	r.exec("BEGIN; LOCK spatial_ref_sys")
	defer r.exec("ROLLBACK")
	samples := map[string]string{}
	check(t, sampleDistances(t.Context(), conn, earlier, samples))
	if got := samples["postgis.spheroid"]; got == "" || got != earlier["postgis.spheroid"] {
		t.Errorf("the sample was %q, and is %q", earlier["postgis.spheroid"], got)
	}
}

// Aurora fails some functions as not supported. So do their namesakes here.
func TestFilesThatAServiceDoesNotSupportReadingAreUnread(t *testing.T) {
	r := parallelRig(t)
	const fails = " LANGUAGE plpgsql AS 'BEGIN RAISE feature_not_supported; END'"
	r.exec("ALTER FUNCTION pg_read_file(text) RENAME TO read_before; CREATE FUNCTION pg_catalog.pg_read_file(text) RETURNS text"+fails,
		"ALTER FUNCTION pg_stat_file(text, bool) RENAME TO stat_before",
		"CREATE FUNCTION pg_catalog.pg_stat_file(text, bool, OUT modification timestamptz, OUT change timestamptz)"+fails)
	var read string
	check(t, r.owner.QueryRow(t.Context(), "SELECT concat(fanlight.listed_words(), fanlight.configured_at())").Scan(&read))
	if read != "(,)" {
		t.Errorf("read %s", read)
	}
}
