package builtin

import (
	"slices"
	"strings"

	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
	"github.com/fanlight/fanlight/internal/sql/catalog"
	"github.com/fanlight/fanlight/internal/sql/sqlerr"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// digits says what decides the last digits of a function's results on a database.
// Each node compares that database's samples with its own, since its processor may not be the reader's.
type digits struct {
	// math names the functions of libm that it calls.
	math []string
	// samples are of the distances that it computes. built, if set, computes it as the build that gave the last of them.
	samples []*distanceSample
	built   func(fusing) evalFunc
	// sure, if set, reports whether a call has the same result whatever those digits are.
	sure func(args []value.Value) bool
}

// calling marks a function that calls some of libm's.
func (f *Func) calling(functions ...string) *Func {
	f.digits.math = functions
	return f
}

// measured declares a distance that has a sample.
func (r *registry) measured(declaration string, sample *distanceSample, built func(fusing) evalFunc) *Func {
	f := r.def(declaration, built(fusesNeither))
	f.digits.samples, f.digits.built = []*distanceSample{sample}, built
	return f
}

// AsBuilt gives f with the last digits of a database. It fails if this node cannot match them, unless the operator
// has accepted that. Most functions come back as they are.
func (f *Func) AsBuilt(db *catalog.Catalog) (*Func, error) {
	if name, ofVectors := strings.CutPrefix(f.Name, "vector."); ofVectors {
		return f.summingAs(name, db), nil
	}
	way, matches := f.digits.compare(db)
	built := *f
	switch {
	case !matches && !db.Accepts(catalog.Math):
		_, name, ofExtension := strings.Cut(f.Name, ".")
		if !ofExtension {
			name = f.Name
		}
		refusal := sqlerr.New(sqlerr.FeatureNotSupported, "%s is not supported, since this node cannot confirm that it computes the database's last digits. "+
			"Run nodes on the database's kind of processor and C library, or allow other digits with: %s", name, catalog.Math.Remedy())
		if f.digits.sure == nil {
			return nil, refusal
		}
		built.Name, built.Eval = f.Name+" where sure", func(args []value.Value) (value.Value, error) {
			result, err := f.Eval(args)
			if err == nil && !f.digits.sure(args) {
				return value.Null, refusal
			}
			return result, err
		}
	case way != fusesNeither && f.digits.built != nil:
		built.Name, built.Eval = f.Name+" that "+string(way), f.digits.built(way)
	default:
		return f, nil
	}
	return &built, nil
}

// compare takes a catalog without samples to match. That is the stand-in's, or one that no reader has described.
func (d *digits) compare(db *catalog.Catalog) (way fusing, matches bool) {
	matches = !slices.ContainsFunc(d.math, func(function string) bool {
		theirs := db.Sample(libm.SampleName(function))
		return theirs != "" && theirs != libm.Digest(function)
	})
	for _, sample := range d.samples {
		var found bool
		way, found = sample.wayOf(db.Sample(sample.Name))
		matches = matches && found
	}
	return way, matches
}
