package builtin

import (
	"math"

	"github.com/fanlight/fanlight/internal/sql/builtin/libm"
	"github.com/fanlight/fanlight/internal/sql/value"
)

// defineDegrees declares trigonometry in degrees. Like PostgreSQL, it scales each part of a quadrant
// so that 30, 45, 60 and 90 degrees are exact.
func defineDegrees(r *registry) {
	calls := map[string][]string{"sind": {"sin", "cos"}, "cosd": {"sin", "cos"}, "asind": {"asin", "acos"}, "acosd": {"asin", "acos"}, "atand": {"atan"}}
	for name, f := range map[string]func(float64) float64{
		"sind": func(x float64) float64 {
			angle, sineSign, _ := inFirstQuadrant(x)
			return sineSign * sineOfAcute(angle)
		},
		"cosd": func(x float64) float64 {
			angle, _, cosineSign := inFirstQuadrant(x)
			return cosineSign * cosineOfAcute(angle)
		},
		"asind": func(x float64) float64 { return math.Copysign(acuteOfSine(math.Abs(x)), x) },
		"acosd": func(x float64) float64 {
			switch {
			case x < 0:
				return 90 + acuteOfSine(-x)
			case x <= 0.5:
				return 90 - acuteOfSine(x)
			}
			return acuteOfLargeCosine(x)
		},
		"atand": func(x float64) float64 { return libm.Functions["atan"](x) / (math.Pi / 4) * 45 },
	} {
		r.def(name+"(float8) float8", inDomain(f)).calling(calls[name]...)
	}
	r.total("atan2d(float8, float8) float8", func(a []value.Value) value.Value {
		return makeFloat(value.KindFloat8, libm.Atan2(a[0].Float(), a[1].Float())/(math.Pi/4)*45)
	}).calling("atan2")
}

func inFirstQuadrant(degrees float64) (angle, sineSign, cosineSign float64) {
	angle, sineSign, cosineSign = math.Mod(degrees, 360), 1, 1
	if angle < 0 {
		angle, sineSign = -angle, -sineSign
	}
	if angle > 180 {
		angle, sineSign = 360-angle, -sineSign
	}
	if angle > 90 {
		angle, cosineSign = 180-angle, -1
	}
	return angle, sineSign, cosineSign
}

func sineOfAcute(angle float64) float64 {
	if angle > 30 {
		return cosineOfAcute(90 - angle)
	}
	return libm.Sin(radians(angle)) / libm.Sin(radians(30)) / 2
}

func cosineOfAcute(angle float64) float64 {
	if angle > 60 {
		return sineOfAcute(90 - angle)
	}
	return 1 - (1-libm.Cos(radians(angle)))/(1-libm.Cos(radians(60)))/2
}

// The conversions below keep a product from being fused with a sum.

func acuteOfSine(sine float64) float64 {
	if sine > 0.5 {
		return 90 - acuteOfLargeCosine(sine)
	}
	return float64(libm.Asin(sine) / libm.Asin(0.5) * 30)
}

func acuteOfLargeCosine(cosine float64) float64 {
	acos := libm.Functions["acos"]
	return float64(acos(cosine) / acos(0.5) * 60)
}
