package value

import (
	"regexp"
	"slices"
	"strings"
)

const wktNumber = `(-?(?:\d+(?:\.\d+)?|\.\d+)(?:[eE][-+]?\d+)?)`

var (
	wktSRID  = regexp.MustCompile(`^(?i:SRID)=(\d{1,5});`)
	wktWord  = regexp.MustCompile(`^[A-Za-z]+`)
	wktPoint = regexp.MustCompile(`^` + wktNumber + `[ \t\r\n]+` + wktNumber)
)

// wktReader reads nothing more once it has failed.
type wktReader struct {
	rest   string
	failed bool
}

func readWKT(text string) (Figure, bool) {
	r, srid := wktReader{rest: text}, 0
	if prefix := wktSRID.FindStringSubmatch(text); prefix != nil {
		r.rest, srid = text[len(prefix[0]):], countOr(prefix[1], 0)
	}
	f := r.figure(true)
	f.SRID = srid
	return f, !r.failed && r.next() == ""
}

func (r *wktReader) next() string {
	r.rest = strings.TrimLeft(r.rest, " \t\r\n")
	return r.rest
}

func (r *wktReader) takes(sign string) (found bool) {
	r.rest, found = strings.CutPrefix(r.next(), sign)
	return found && !r.failed
}

func (r *wktReader) expect(sign string) { r.failed = !r.takes(sign) }

func (r *wktReader) word() string {
	word := wktWord.FindString(r.next())
	r.rest = r.rest[len(word):]
	return strings.ToLower(word)
}

func (r *wktReader) figure(whole bool) Figure {
	shape, then := Shape(slices.Index(shapes, r.word())), r.word()
	r.failed = r.failed || !shape.fits(AnyShape, whole) || then != "" && then != "empty"
	if r.failed || then == "empty" {
		return Figure{Shape: shape}
	}
	return r.body(shape)
}

func (r *wktReader) body(shape Shape) Figure {
	f := Figure{Shape: shape}
	r.expect("(")
	for more := !r.failed; more; more = r.takes(",") {
		switch {
		case shape < ShapePolygon:
			f.Points = append(f.Points, r.point())
		case shape == ShapeCollection:
			f.Parts = append(f.Parts, r.figure(false))
		case shape == ShapePoints && !strings.HasPrefix(r.next(), "("):
			f.Parts = append(f.Parts, Figure{Shape: ShapePoint, Points: []Point{r.point()}})
		default:
			f.Parts = append(f.Parts, r.body(shape.part()))
		}
	}
	r.expect(")")
	return f
}

func (r *wktReader) point() Point {
	both := wktPoint.FindStringSubmatch(r.next())
	if both == nil {
		r.failed = true
		return Point{}
	}
	p, err := ParsePoint(both[1] + "," + both[2])
	r.rest, r.failed = r.rest[len(both[0]):], r.failed || err != nil
	return p
}
